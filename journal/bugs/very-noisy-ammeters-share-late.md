# With very noisy ammeters, true shares take over 200 rounds to meet

**Open.** The wide fuzzer found it, at a `current_noise` of 0.02, and at 0.01 where `current_error` is 0 and the tolerance thus 0.01. It breaks `agreement` with no event.

An error inside the noise counts for so little that the true share wanders by only 0.0017. At 0.02 that is a gain of 0.014 a round, and less for groups of converters behind lines that outweigh the droop.
I made up for the lag and the lines in that gain, and narrowed the band from 4 to 3 deviations. Of 88 such islands 15 still fail. A band of 2.5 fails 20, twice the gain 14, and discounting the voltage's error as well 15.

Making up for the lines also raised the wander, which broke the narrower tolerance: 25 of 32 noisy islands with no `current_error` failed, against 17 by that clause before. The wander allowed now follows from that error, and 10 fail.

The untried design raises the gain while a running mean of the error is beyond its own noise. Neighbors redo the move, so that mean needs a word in the message.
The expected failure is `test_very_noisy_ammeters_at_a_small_droop`.
