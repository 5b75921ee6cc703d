# A green JUnit file outlived a refused command

Found by a model that tested the clients and connectors afresh. A wrong `--set` or option gave 2, and left the last job's file.

**Cause.** Options were parsed before anything looked at the file.

**Fix.** An earlier JUnit file is made red first, also after bad usage. So none outlives a killed job either.

**What failed.** I first removed the file. A model that tested the fix mounted it by itself, as a container does, and no job ran again.

**Test.** `tests/firmware/test_gate.py::test_no_green_file_outlives_a_refused_command`.
