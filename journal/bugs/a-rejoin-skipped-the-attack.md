# A host that rejoined skipped its islands' attack

In [a run of 10,000](../ten-thousand.md), a host that was behind the wall clock lost power in round 1,269 of 3,000, and was started 10 s later. It ran no more rounds, though other hosts ran for another 35 s. Its 27 islands never met their liars, and the verdict was `held`.

**Cause.** A host rejoined in the furthest round that its last start could have reached: where its log ended, plus 1.25 times the time since. That kept two starts from running the same rounds. But a dead host thus caught up faster than any that ran.

**Fix.** A host rejoins as far behind as its log last had it, so an outage lasts as long in the grid as it really did. It also begins after the last write of any of its stores, in case the log's end is lost.
An outage that really lasts past the end still leaves islands unjudged, and the verdict on those is inconclusive.

| other option | why not |
|---|---|
| Go on in the round where the log ends. | Time would wait for a crash, and an outage of any length would look like a restart within one round. |
| Count the outage at the cell's mean pace. | One Ctrl-Z earlier in the run would shorten every later outage. |

Two starts can now have run the same rounds, if the first caught up while it was cut off from its backups, and was then replaced. That is the known case of a replaced machine that runs on: its rows count only until its successor's first round.

The tests are in `tests/engine/live/test_live_past.py`.
