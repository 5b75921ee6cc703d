# A hijack that told no lie made a sound run inconclusive

A model that ran short lies among faults met it in 38 of 1,062 runs. The liar was crashed or paused whenever it should have lied.

The judge took that for an event that never happened, though the scenario itself had ordered both. A hijack whose lies an earlier one already told did the same.

Such a hijack now tests nothing, and a note names it. A gate fails for it, as for an event that was due on a lost host. A running node that had three chances and
never lied still makes the run inconclusive, and so does [one that is down throughout](hijack-that-never-happened-exits-0.md). The tests are `test_a_hijack_of_a_node_that_is_down_throughout_never_happened` in `tests/judge/test_judge_folders.py`,
and those on gates in `tests/judge/test_stopped_runs.py`.
