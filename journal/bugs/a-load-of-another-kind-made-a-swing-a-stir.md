# A stated power that was a resistor made a swing a stir

Found by a model that tested a user's plant. The mean voltage swung by 3.5%, and `agreement` held.

**Cause.** What a bus drew beyond its stated loads was tried as one pure kind, the same at all buses. The difference of two kinds is none of them. On a rig no kind was tried, and the stated loads were worked out from a voltage that lagged.

**Fix.** `judge/responses.py` fits each window's load to the voltage, and on a user's plant to the capacitor's current, within what such loads can do. Only the rest is a stir. That replaces a search over 42 guesses.

**Test.** The last two cases of `tests/judge/test_own_swings.py`, and `test_what_resistors_draw_in_a_swing_is_no_stir`.

I first meant to allow any swing up to a multiple of the voltage's. But in an overload the voltage moves as far as the load, and the true step would have been lost.
