# A setpoint that the records had rounded counted as a move

The fuzzer's seed 92000043 broke `durable` wrongly. A node on a full disk was `joining` for 331 rounds, and then `ok` at the very same setpoint.
The records keep the first exact and round the second, and the judge took the difference for a move without a commit.

It now compares two recorded setpoints as it does a recorded and a true one. The test is in `tests/tools/fuzz/test_fuzzed_scenarios.py`.
