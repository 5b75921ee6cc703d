# The running judge timed an isolation that `verify` did not

Found by judging new fuzzer seeds both as they ran and whole. At 8800155 with `--hardware --channels`, the running judge had one more isolation, of 0 rounds.

**Cause.** Whether a restarted node had yet given a verdict was worked out from the new rounds' rows alone. So in a chunk's history it seemed never to have. If a lie began just at the seam, an old mark passed for a new one.

**Fix.** The chunker keeps that history, as it keeps that of the marks.

**Test.** `test_a_chunks_history_knows_what_a_restarted_node_has_said`.
