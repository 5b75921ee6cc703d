# `stealth` crashed a detector, or hardly lied to it

Found by a model that tested the connectors. Against the manual's own detector it lied 15 to 30 times less than would have passed, so that detector looked far too strong. One that read its line currents raised `IndexError`.

**Cause.** The attack finds its limit by trying lies on a copy of the policy. That copy had no sample, and the messages had none of the policy's fields, so it rejected even the truth.

**Fix.** The copy sees a grid at rest, and a second copy at the sender's site prepares each message.

**Cost.** Results of `stealth` against a plug-in detector change. A detector that rejects a grid at rest still gets no lie.

**What failed.** The first mend left the board empty, so a `prepare` that divides by its median ended the run. A model that tested the fix found that.

**Test.** `tests/attacks/test_stealth_on_a_detector.py`.
