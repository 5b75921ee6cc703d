# A reloaded class ran with its old code on the virtual engine

Found by a model that tested the connectors. The live engine ran the new code, so the two differed.

**Cause.** An importable class was pickled by name, so its file never changed, and files were cached for the life of the process.

**Fix.** A plug-in's file, and the local modules that it brings in, last for one call of the API. A class's file also carries what the user's own
modules hold, and sets whatever differs after the import: globals, class attributes and functions' code. So both engines get what is in memory.

**What failed.** I first pickled the user's modules by value. A model that tested that fix broke it within minutes, in silence: a copied Enum is not
the one that an unpickled model holds, `__init_subclass__` registers each copy again, `globals()` is nearly empty, and what a module does at import
is never done. A copied Struct had also lost its constants and options. Importing, and touching only what differs, has none of that; and where the
user's own class is there and unchanged, it runs itself. Dropping the cache alone would have left `module.LIMIT = 2` unseen by live runs.
**Cost.** A file that loads a model does so once for each call, and a module's globals are pickled at each `build`.

A second tester saw a module get its flag `loaded` without the C library that the flag stood for. [What cannot be pickled](one-unpicklable-global-drops-all-changes.md) has its own file.

**Test.** `tests/firmware/test_plug_in_code.py`: `test_an_imported_class_runs_as_it_is_in_memory`, `test_a_file_is_run_afresh_with_what_it_imports`.
For the failed attempt: `test_an_imported_class_is_its_modules_own_and_no_copy`, `test_a_cells_struct_keeps_its_constants_and_options`.
