# `export` lost the line currents of an older folder with PV

A model that tested the upgrade found this, which [making PV a constant power](pv-was-a-fixed-current.md) had caused. Line currents come from stepping the plant again, and today's plant no longer gave the readings of a folder of 0.4.0.

Without dynamics, the PV is now given the current that the run recorded. That needs neither the old rule nor the folder's version.
With dynamics the current moves within a round, and is not recorded so finely. Such an older folder's line currents stay null while the PV works, which is an expected failure.

The test is `test_a_folder_whose_pv_was_a_fixed_current_exports_its_line_currents`, on a folder that 8f5c3ec1 wrote.
