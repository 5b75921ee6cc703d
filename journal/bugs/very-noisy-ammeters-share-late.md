# With very noisy ammeters, true shares took over 200 rounds to meet

The wide fuzzer found it, with no event, and it was that draw's commonest failure. It had four causes.

- An error inside the noise counted for so little that it closed too slowly. Noise may now move a share by a third of the error that has lasted.
- The ammeter alone cannot do much better: at a noise of 0.02, 200 samples leave 0.0014. Where the droop line has less noise, a node now steers by both, in `control/gauge.py`.
  The droop line shows each change at once, and the ammeter slowly gives its offset.
- The law discounts three deviations, and the noise reaches four. Each sample beyond three kicked the share with the full gain. Such an error now counts as three.
- The lift kept its full gain beside the discounted one, so what little nodes differ on the mean parted their shares. A small error of the mean is now discounted too.

| islands of the wide draw with no event | failed before | with the droop line | and the lift discounted |
|---|---|---|---|
| noise 0.02, no gain error, exact voltmeters: of 23 | 18 | 0 | 1 |
| the same with the usual voltmeters: of 23 | 22 | 10 | 7 |

The third mend then took two sets of 19 noisy islands from 4 failures to none. Other parts than a third of the lasting error, and a slower running mean, gained nothing.
The cost is that the last 0.005 of the mean's error closes slowly on such a data sheet.

**Open** where the ammeters have no gain error, so that the tolerance is 0.01, and a small droop or a load step leaves the droop line of little use. At a droop of 0.01 the spread fell from 0.017 to 0.013.

The tests are those on noisy ammeters in `test_control_rest.py`. The expected failure is `test_very_noisy_ammeters_with_no_gain_error_at_a_small_droop`.
