# A mended ammeter on a slow converter is marked `faulty` again

**Open.** The fuzzer found it, on wide seed 110102070, in one of 10,000 runs. An ammeter had a bias for 60 rounds, and was trusted again after its repair. Some 230 rounds after that repair its node called itself `faulty`, and four neighbors followed.
The verdict counts those false alarms, and says `broken`. 0.4.0 does the same, in the same round.

**Cause.** The converter lags by 200 ms. While its setpoint moves, `Residual` knows the miss of the droop line only within an interval, here 0.0036 wide, where a step is 0.0012.
It took its usual mean while the bias lasted, and the repair fell inside that interval, so no step replaced the usual. Once the interval has narrowed, the distance from the usual passes for a creep.

On four converters with such a bias, and a load step just before its repair, 1 of 60 seeds shows it. So does 1 of 60 with the default noise, and none with a lag of 20 ms.
Three runs of `wide-soak` trusted a mended node 11 to 27 rounds late: the seeds 96300072, 96300410 and 96300636. All three have a droop of 0.01, where a second and longer mean watches the miss.
The second is a bias of 19 rounds, and four converters with such a bias show it in 7 of 12 seeds. The long mean flags the fault and starts anew, so its first samples are still false. It takes its usual 60 rounds later, before they have faded.
Their fading then passes for a new step, 103 rounds after the repair in the seed that I traced, and the doubt lasts 130 more. The other two are slow drifts, and were not traced.

**Tried.** With dynamics, `Residual._remember` keeps no mean that a transient has blurred. I let that guard act on every plant, and expected it to end the bug.
It mends the fuzzer's seed, but not the four converters. On 200 drawn sites like those, none had a false alarm either way. It mended 3 that failed otherwise, and newly left the mean voltage off in 1. It is not in.
A next attempt could take no usual mean while the interval is wider than a step. That would delay the mark on a true drift, by a time that was not measured.

**Test.** `test_a_mended_ammeter_on_a_slow_converter_is_not_blamed_again` and `test_an_ammeter_is_trusted_in_time_after_a_brief_bias_at_a_small_droop` are expected to fail.
