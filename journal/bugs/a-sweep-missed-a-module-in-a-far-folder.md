# A sweep mixed two versions of a module in a far folder

Seen by the model that [mended the near folders](a-sweep-missed-files-beside-its-plug-in.md). A function put a folder on the path and imported from it. After an edit there, the sweep went on, or resumed.

**Cause.** The files to watch were found by reading the source, which cannot tell a folder that comes from an option or the environment.

**Fix.** Each run notes the file and digest of every local module as it imports it, also through `importlib`. `finished.jsonl` keeps them. A run counts only if they agree with the other runs' and with the files as they are, also behind a link that was moved.

**Cost.** A plug-in that writes another module to one path in each run, and imports it, ends the sweep. Pointing the environment at another folder is not noticed, as no change of the environment is.

**Test.** In `tests/firmware/test_plug_in_sweeps.py`, `test_a_sweep_does_not_resume_after_a_change_in_a_far_module` and the two after it.
