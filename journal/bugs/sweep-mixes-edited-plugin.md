# A sweep mixed two versions of a plug-in in one table

Found by a model that tested the connectors. An edit after the last job was queued went unseen. So did any edit of a file that the plug-in imports,
also on resuming, which was known.

**Cause.** Inputs were checked when a job was queued, not when it had run, and imports were no inputs.

**Fix.** A run counts only if the inputs are unchanged after its end. The local files that import statements reach are inputs, found without running
them, so imports inside functions count. A Dask worker compares their digests, and forgets a sweep's modules before the next.

**Rejected.** Running copies of the files locally would change `__file__`, by which plug-ins find their data. Data that a plug-in opens by itself is
still not watched.

**What failed.** A model that tested the fix stopped a sweep with an import from a zip, and with a guarded relative import. It mixed two versions through
an import inside a cell's method, and broke a pandas that lay outside `site-packages` by having half of it forgotten. Each has a test beside the others.

**Test.** `tests/firmware/test_plug_in_code.py`: `test_a_run_during_which_the_plug_in_was_edited_is_not_kept`,
`test_a_sweep_does_not_resume_after_a_change_in_what_its_plug_in_imports`.
