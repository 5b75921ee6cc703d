# A battery excused the controller that cycled it

A model that tested 0.4.0 from outside found this. A share swung by 0.9 for good beside an empty battery, and `agreement` held.

**Cause.** Each swing put a little charge into the battery, which opened its ceiling. Every move of a limit counted as a moving load.

**Fix.** While the scenario leaves the island alone, a limit counts only as far as it leaves its range of the last 200 rounds. The first emptying is so a stir, and the cycle is none. The same holds for a full battery and for MPPT.

**Test.** The row `cycles` of `tests/judge/test_flaws_beside_nuisances.py`.

I first thought of a ceiling that may only fall until the next event. That would fail a sound controller on the second evening of a slow profile.
A relay that the controller's own sag opens again and again is treated alike (the row `trips a relay`). Its moves count in full if the bus would sag even at nominal mean voltage, or the controllers were in no state to hold that.
On a user's plant that row breaks `agreement` only by its shares. The mean voltage's tolerance is still widened there, probably by the capacitors' current after each step.
