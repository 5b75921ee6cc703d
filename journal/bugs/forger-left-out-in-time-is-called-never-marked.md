# A forger that was left out all through its forgery "was never marked"

A model that tested the fixes to the judge found it, with a plug-in that marks `suspect` for a while. The mark came before the forgery was far enough off to be due, and lapsed after its end. `caught` was `broken`.

The fix that counts an older isolation only while it lasts caused it. It was applied to marks that are meant to lapse, and for good.

Now a mark that was given since the forgery's first lie meets the duty. An older one must last until the forgery ends. The liar's fate follows the same rule.
The tests are `test_a_forger_may_be_left_out_before_it_is_far_off` and the one before it, in `tests/judge/test_duties.py`.
