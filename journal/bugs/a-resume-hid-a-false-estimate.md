# A resume hid a false estimate for 200 rounds

A model that tested from outside found it. After a kill and a resume, a flawed policy reported 1.2 while all healthy nodes sensed about 1.0, and `range` was `held`. With a kill every 2 s, it would never have been judged.

The plant's rows of the skipped rounds are missing, and `range` left out the 200 rounds after any such row, since an estimate might rest on it. But at a resume all controllers restart, and none knows those readings.

The excuse now ends once all nodes have been dead at once, unless one of them then has a sample of a missing round. Two of the tester's runs with sound controllers and many kills had no new failure, and had `range` judged in 97% of their rounds, where it was 58 and 61%.
My first form asked that all come back in one round, and the tester found a run in which one came 30 rounds late.
The excuse stays where some controller ran on through the gap.

The test is `test_they_excuse_no_estimate_once_all_have_restarted_and_sensed_anew`.
