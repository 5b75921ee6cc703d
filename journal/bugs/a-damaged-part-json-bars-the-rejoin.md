# A host could not rejoin if its `part.json` or `run.json` was damaged

A model that tested the operator's tools found it. With a wholly empty disk the same host would have rejoined.

Either file was taken for the only word on the folder's run. The logs name the run too, and now stand in. The other hosts tell the rest, as after a reboot.

The test is `test_a_host_rejoins_although_a_file_that_names_its_run_is_damaged`. It costs nothing. Damage that leaves `part.json` valid is not seen as such.
