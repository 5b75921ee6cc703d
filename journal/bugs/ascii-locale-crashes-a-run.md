# In an ASCII locale, a name with an accent ended the run in a traceback

Found by a model that tested the first release. It takes `PYTHONUTF8=0` too, as Python otherwise treats the C locale as UTF-8. The
run went to its end, and then could not write its stores.

**Cause.** Names become folder names, in the locale's encoding.

**Fix.** Such a run is refused before it starts, with the setting that mends it.

**Test.** `test_a_name_that_the_locale_cannot_give_a_folder_is_refused_before_the_run` in `tests/scenario/test_scenario_files.py`.
