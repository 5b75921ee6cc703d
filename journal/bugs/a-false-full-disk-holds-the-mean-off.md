# One liar that claims a full disk and a high voltage holds the mean off

Found by a model that tested the controller. Behind a plain bus, the liar held the mean of 24 converters 0.0166 off, where 0.0142 is allowed.

**Cause.** The lean for a bus near a limit (0.005) and the shift for a frozen converter (0.009) added up.

**Fix.** The greater of the two bounds their sum. That mends 20 of 20 seeds, and changed the outcome of none of 400 honest runs with full disks.

**Open.** The shift alone leaves almost nothing for the false voltage that Ohm's law lets the same reading carry. On a ring of three, that breaks the tolerance of 0.01 on 9 of 20 seeds. The tester saw up to 0.0116.
Taking off the shift whatever the far ends do not bear out of a frozen node's voltage mended 8 of the 9. But honest voltmeters differ too: of those 400 runs it newly broke 2, whose shares then stayed 0.0205 apart, and mended none. It is not in.

**Tests.** "a false full disk, on a spur" in `tests/attacks/test_attack_sites.py`. The expected failure is "a false full disk, witnessed".

A shift of at most 0.008 took the ring's failures from 12 to 8 of 20 seeds. That is no mend, and would suit fewer honest full disks, so it is not in.
