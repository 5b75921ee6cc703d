# With noisy or coarse ammeters, the share estimates of a quiet island parted

A model that tested the controller found it at `current_noise = 0.015`. The same with coarse steps stood as an expected failure.

A reading signed one raw sample, so noise was news and the median jumped. Each node's input was also clipped around its own raw sample.
Both now use a running mean whose weight follows from the data sheet, and which is the sample itself for the default sensors. It follows at once whatever is beyond the noise.

My first mean started at 0 and broke `range` in round 3. A mean with a long memory could also outlive the promise's window, so it is now kept inside what the last six samples span.

The tests are `test_noisy_ammeters` and `test_share_estimates_agree_with_coarse_steps_on_a_lossy_loop`.
