# From Python, a folder with a colon in its name was damaged

A model that tested the Python API opened the sound folder `run-08:00`. The verdict was inconclusive, and the good report was replaced by that of a damaged run. `run` and `sweep.run` misjudged such folders too.

PyArrow takes a relative path with a colon in its first part for a URI. An earlier fix made such paths absolute where the command line reads its arguments, which Python callers never pass.

Paths now become absolute where they are handed to PyArrow, for nearly all in `runfolder.tables.reader`. The command line's special case is gone.
The test is `test_python_may_name_a_folder_with_a_colon_too`.
