# The controller under a replaying malware isolated its honest neighbors

A model that tested the fixes found it, before any release. The first proof of a replay asked only that a quote be the receiver's own words of another round.
An honest neighbor that has not yet caught a replayer quotes just that, so the hijacked controller signed isolations of it. I had seen this case, and wrongly took it for harmless.

My second form asked that the sender also repeat a message of its own. But an honest neighbor at rest does, if its sensors read in steps and have no noise.

A node now acts on such a quote only on a sign that no honest neighbor of a replayer gives:

| sign | why an honest sender never gives it |
|---|---|
| The message does not fit the gate that it issues, or does not go on from the last. | Both follow from its code. |
| It repeats a message, and the voltmeter has noise and no steps. | Such a sensor never reads the same twice. |
| It repeats a message that was heard just once, and whose estimates were moving. | Without noise, a node repeats itself at rest, or in a cycle again and again. Only the first turn of a cycle that is exact to the bit could pass for this, and no run had one. |
| Another neighbor quotes that very round truly, and the node said those words only once. | A replayer sends the same to all. |

I first left the third sign out, and a tester showed replays that then got away. In 600 replays, with and without noise, the second form accused an honest node once and this one never.
The tests are `test_a_replayers_own_controller_isolates_no_neighbor_*`.
