# A slow backup had segments that were thinned later

A model that tested the operator's tools found it. It listed a store under `--disk-budget`, and copied those files half a minute later. The resume had lost every isolation, and was `held`.

Thinning strips a checkpoint from a segment once a later one is confirmed. The copy had the stripped segments, and not the later checkpoint.
A segment that is rewritten in the store now names the newest segment of the host that rewrote it. It counts only if that one does. At a log's end, the resume is refused. Further back, it is as if the segment were lost.

It costs about 35 bytes for each thinned segment. The test is `test_a_segment_that_was_thinned_after_its_stores_copy_ends_does_not_count`.
