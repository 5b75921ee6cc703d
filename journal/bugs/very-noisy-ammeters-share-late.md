# With very noisy ammeters, true shares took over 200 rounds to meet

The wide fuzzer found it, with no event. An error inside the noise counted for so little that the true share wandered by only 0.0017, which at a `current_noise` of 0.02 is a gain of 0.014 a round.

**Open.** It is mended but for that noise. Noise may now move a share by a third of the error that has lasted, so the gain is high while there is something to close. Neighbors redo the move, so the message carries that `discount`.
Of 100 noisy islands, 6 failed and now none or one does. At 0.02, 200 samples leave a deviation of 0.0014 at best, and some of many shares stray too far. A part of 0.45, or a slower running mean, failed 2 and 3 of the 100.
Narrower bands and twice the fixed gain had been tried before, for no gain.

The tests are `test_noisy_ammeters_on_a_feeder` and `test_very_noisy_ammeters_at_a_small_droop`. The expected failure is `test_very_noisy_ammeters_with_no_gain_error`.
