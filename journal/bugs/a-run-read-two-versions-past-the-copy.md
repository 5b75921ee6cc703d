# A run read two versions of a file past its copy

Models that tested edits during a run mixed two versions by four routes: `numpy.loadtxt`, SQLite after one look through Python, a program's `--config=FILE`, and a solver's answer that was left from the last run.

**Cause.** NumPy had kept Python's own `open`. One read from the copy ended the watch on the original. Only whole words counted as paths. And another process's write looked like an edit.

**Fix.** `open` is replaced wherever it is kept, and an audit hook hears of `os.open`. Paths within words are watched, with the modules that they import. [A changed original that has been read](../programs-run-in-place.md) ends the run, and so does an answer.

**Test.** `test_libraries_that_have_kept_pythons_open_read_the_copy_too`, `test_or_if_it_is_read_past_the_copy` and those around it.
