# A broken sensor was `trusted` after a long pause

**Mended.** A model found it with directed runs, while looking for marks that come and go. It broke `caught`.

A node's doubt of its sensors [runs out by the clock](self-doubts-needed-samples-to-run-out.md), after 130 rounds. With dynamics or a noisy voltmeter, a bias takes several samples to show again.
So after a longer pause the node joined at once, and was `trusted` for some rounds.

To keep the mark would blame a node that was mended during the pause. So such a node stays `joining` until it has had an unsound sample, or 40 sound ones. A mended one joins that much later.

Of 200 fresh directed runs, 12 failed. None does now, and none has a false alarm. The test is `test_a_pause_that_outlasts_a_doubt_leaves_no_wrong_mark`.
