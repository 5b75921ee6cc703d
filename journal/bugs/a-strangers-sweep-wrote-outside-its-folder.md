# `export` of a stranger's sweep wrote and read outside its folder

Found by a model that tested 8f5c3ec1. A column `run` in `sweep.parquet` chose the folder that a part was written to, and a `sweep.json` that was a link had its target copied into the export.

**Cause.** The run's number went through a dictionary of the row, where a stored column of that name replaced it. The check for links knew only a run folder's files.

**Fix.** The number is the row's place, and never comes from the file. Both files pass the run folder's check for links. A table with a repeated column, a type or a command that no sweep writes is refused. The scenario that `replay` names may lie anywhere, as the user's own does, but is no pipe or device, and nothing of it is exported unless it gives the stored results.

**Test.** tests/tools/test_strangers_files.py.
