# A refused host 0 left its `scenario.toml` behind, now and then

Found by a model that ran the tests of rejoining on shared cores, where one failed once. The next run with another scenario would have been refused that folder.

**Cause.** A refused command takes its files back only if nothing else is in the folder. A guest that host 0 had started could make its empty `host-1` there first.

**Fix.** Empty folders do not count.

**Test.** `tests/runfolder/test_cut_short.py::test_a_refusal_leaves_no_file_although_a_guest_has_made_its_folder` forces the order.
