# `export` lost the line currents of an older folder with PV

A model that tested the upgrade found this, which [making PV a constant power](pv-was-a-fixed-current.md) had caused. Line currents come from stepping the plant again, and today's plant no longer gave the readings of a folder of 0.4.0.

The first mend gave the PV the current that the run had recorded. That failed with dynamics, where the current moves within a round. It also missed a twin: a battery's limit had changed too, so its last rounds were null.

What the old plant obeyed is recorded, though: both limits, in the `equipment` table. Such an island is now stepped twice, with today's rules and with plain converters under those limits. A round takes its currents from whichever gives its readings.
The folder's format cannot choose between them, since an old log that is gathered today gets today's. The cost is that second plant.

Of six small folders of 0.4.0 with PV, a battery or both, four had null currents, and now none has. One of six new ones has a null round, before and after.

The test is `test_a_folder_whose_pv_was_a_fixed_current_exports_its_line_currents`, on three folders that 0.4.0 wrote.

## As a battery runs out or fills up

That null round is **open**. It needs dynamics, PV and a battery. The recorded setpoints are rounded, so the first replay's charge is a little off, which shows in the round in which the charge sets the limit. The second replay has the battery's recorded limits, but the wrong PV.

I tried a third replay, with plain batteries beside today's PV. Of 200 drawn runs with small batteries, 27 had a null round before, and 1 after. In that one the battery fills up, and 6 of its 30 seeds still had a null, for a cause that I did not find. A third plant for half a mend is not in.

The xfail is `test_no_line_current_is_lost_as_a_battery_runs_out_beside_pv`.
