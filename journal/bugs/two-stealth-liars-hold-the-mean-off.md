# Two `stealth` liars of 16 held the mean voltage at 1.012

A model that tested the controller found it. The liars sat one bus apart at the high end of a feeder, and signed voltages 0.1 too low. That put five buses in dispute, and cut the feeder's end off from the bulk.
Four of them then counted as the median, 0.045 under the truth.

The board now asks which lies are the fewest. A node at odds with several far ends is blamed if one of those is at odds with no other and is borne out by an undisputed node.
Its voltage is rebuilt from its far ends, and those whom only blamed nodes dispute count again. Both count half, since more liars could have staged the same disputes.

Dropping disputed voltages that lie outside the limits would also have passed, but only against a lie as gross as this one. The test is the kept case of this name.
It is no bound: liars side by side on the wires still leave two explanations of the same size.
