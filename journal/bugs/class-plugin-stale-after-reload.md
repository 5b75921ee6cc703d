# A reloaded class ran with its old code on the virtual engine

Found by a model that tested the connectors. The live engine ran the new code, so the two differed.

**Cause.** An importable class was pickled by name, so its file never changed, and files were cached for the life of the process.

**Fix.** The user's own modules are pickled by value, so both engines get what is in memory at the call. A plug-in's file, and the local modules that
it brings in, last for one call of the API. Where a module cannot be pickled, as with a C library in it, it is imported by name, and a live run reads
its file.

**Wrong guess.** Dropping the cache alone would have left `module.LIMIT = 2` unseen by live runs. And dropping a plug-in's modules only at the next
call would have broken `importlib.reload` for a user who had imported one meanwhile. **Cost.** A file that loads a model does so once for each call.

**Test.** `tests/firmware/test_plug_in_code.py`: `test_an_imported_class_runs_as_it_is_in_memory`, `test_a_file_is_run_afresh_with_what_it_imports`.
