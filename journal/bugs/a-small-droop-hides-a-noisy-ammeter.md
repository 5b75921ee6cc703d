# A noisy ammeter is marked late at the smallest droop

**Open.** The wide fuzzer found it, once in 1,000 runs. At a droop of 0.01, an ammeter's noise of 0.16 moves the miss of the droop line by 0.0016.
A voltmeter with a noise of 0.001 and an error of 0.005 may miss it by 0.009, and noise leaves the mean as it was.

I tried two tests on 45 simulated samples, outside the controller, each at 6 deviations:

| test | found, at a `voltage_noise` of 0.001 | of 0.002 |
|---|---|---|
| the variance of the miss | 81% | 0.2% |
| its slope against the ammeter's reading | 99.9% | 28% |

The second would only move the limit to a noisier voltmeter, and was not built.

The xfail is `test_a_noisy_ammeter_is_marked_in_time_at_the_smallest_droop`.
