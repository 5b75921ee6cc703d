# A detector that caught a man in the middle broke `stale`

Found by a model that tested detectors, after the judge had stopped counting a tap that nobody believed as an attack. The baseline `trust` left the link out at once, and was blamed for keeping that mark.

**Cause.** The rule on kept marks counted the calm rounds from before the tap.

**Fix.** A tap starts that count anew on its own link.

**Test.** `test_a_detector_may_keep_his_link_left_out`.
