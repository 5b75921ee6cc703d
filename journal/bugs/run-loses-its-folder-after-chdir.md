# After `os.chdir`, a `Run` said that it had no tables

Known since the first release. A run that was made with a relative `out` looked for its files in the new working directory.

**Fix.** It remembers where its folder is. `run.folder` stays as it was given.

**Test.** `tests/cli/test_api.py::test_a_run_finds_its_folder_from_another_working_directory`.
