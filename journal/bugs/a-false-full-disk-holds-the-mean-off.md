# One liar that claims a full disk and a high voltage holds the mean off

**Open.** Found by a model that tested the controller. Behind a plain bus, the liar holds the mean of 24 converters 0.0166 off, where 0.0142 is allowed. With witnesses on both lines, on a ring of three, it gets up to 0.0116 for 0.01.

**Cause.** The lean for a bus near a limit (0.005) and the shift for a frozen converter (0.009) add up. The shift alone also leaves nothing for the false voltage that Ohm's law lets the same reading carry.

**Tests.** The two of "a false full disk" in `tests/attacks/test_attack_sites.py`.
