# `gather NEW DIR` ended in a traceback while the run in `DIR` thinned its logs

A model that tested 0.4.0 saw it in 5 of 24 gatherings. Frames were read at offsets from before their file was replaced.

Now each read checks that the frame's length and checksum are still those that were indexed, and else finds the segment in the new file. A lock on the part would have held up the run.
The test is `test_a_log_is_gathered_though_it_is_thinned_meanwhile`.
