# One offline converter kept all later ones from getting their setpoints back

Found by a model that tested the connectors. Unit 1 of five behind a gateway dropped off, and no write was sent to the other four.

**Cause.** One call wrote all blocks and raised at the first that failed. Each retry began there again.

**Fix.** Each setpoint is written and read back by itself in every pass, and the message names only those that are off. A refused write is still read
back, so a read-only rig is not said to lack anything.

**Cost.** A pass over a silent rig takes `timeout_s` for each converter, which can be over the 10 s.

**What failed.** At first I wrote only single registers. A model that tested the fix showed a device that takes only whole blocks, which then kept a
hijacker's setpoint. A block is now tried first, as the run wrote it.

**Test.** `tests/firmware/test_rig_loan.py`: `test_a_unit_that_is_offline_keeps_no_other_from_its_setpoint`,
`test_a_rig_that_refuses_every_write_lacks_no_setpoint`.
