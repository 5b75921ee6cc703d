# Beside converters at a limit, voltmeter steps parted the share estimates

A model that tested the controller found it, with steps of 0.5 V at 48 V. At a limit one such step is 0.2 of a share.

A node's input was the aim, clipped to near its own share, so the flip took its estimate along. A limited node's share says nothing of the others', any more than a frozen one's does, and now it too takes the aim as its input.
The test is `test_stepped_voltmeters_beside_converters_at_a_limit`. Where most nodes are limited, the flips still move the median itself.
