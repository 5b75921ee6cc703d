# On a rig that shows its setpoints late, a swing passed for a moving load

A model that tested 0.4.0 from outside found this. Its mock rig obeyed at once, and showed each setpoint 50 ms late. Firmware that parted the shares by 0.2 got `agreement: held`, and passed its gate.

**Cause.** A share that the setpoints do not explain counts as a moving load. The judge used only the setpoints that were read back, which were not those in force.

**Fix.** A share is also explained by any setpoint that the controllers gave within the rig's timeout, up to 50 rounds.

**Test.** `test_a_swing_is_no_stir_though_the_rig_shows_its_setpoints_late` in `tests/judge/test_rig_readings.py`.
