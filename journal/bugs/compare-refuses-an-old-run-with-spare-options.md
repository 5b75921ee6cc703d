# `compare` refused an old baseline run whose scenario had a plug-in's options

A model that tested upgrades found it. 0.2.0 had run the file with `--policy threshold`, and kept the plug-in's options in the folder.

Those are allowed in a run's own file, but `compare` checks the scenario again when it no longer knows where that came from. Now the options are left out when a folder's scenario is read, and of both twins. No built-in policy ever read them.

The test is `test_an_old_baseline_run_may_hold_a_plug_ins_options`. It costs nothing.
