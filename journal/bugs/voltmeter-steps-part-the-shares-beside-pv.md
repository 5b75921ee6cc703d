# Beside converters at a limit, voltmeter steps parted the share estimates

A model that tested the controller found it, with steps of 0.5 V at 48 V. At a limit one such step is 0.2 of a share.

A node's input is the aim, clipped to near its own share, so the flip took its estimate along. At a limit, that clip now allows for one step of the voltmeter.

I first gave every limited node the aim itself as its input. Its estimate then ran ahead of the others' at each jump of the median: of 111 marginal runs, 18 had estimates apart, against 14.
The test is `test_stepped_voltmeters_beside_converters_at_a_limit`. Where most nodes are limited, the flips still move the median itself.
