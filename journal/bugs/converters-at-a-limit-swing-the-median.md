# An island swung for good where meters and converters at a limit were the majority

The wide fuzzer found it, in seed 8810078, and again with no event. The mean voltage swung by up to 0.015, and the share estimates parted.

Their asked shares set the median, and answered a common move of the voltage with another lag than the true shares did. [The entry on lags](../lag-out-of-the-loops.md) has the loop and the mend.
At first their estimates then had the voltmeter's noise in them, as each is kept near its node's own share. That bound now allows for the noise.

The test is `test_converters_at_a_limit_set_the_median`.
