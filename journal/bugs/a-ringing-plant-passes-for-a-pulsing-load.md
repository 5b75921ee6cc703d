# A user's plant that keeps ringing passes for one with a pulsing load

**Mended in part.** The built-in plant, put behind the interface for users' plants, showed it. A drive behind an inductive line rings between 0.54 and 1.46. `safe` is `broken` either way, but behind the interface `agreement` was `not_exercised`, and the cause was `weak_lines`.

**Cause.** A user's plant may have loads that the scenario does not state. The judge takes all current that the stated lines and loads do not account for as such a load, round by round, and gave those values to its load flow.

**Mend.** The load flow now gets only what has lasted for over 3 rounds, which is the time that the cause `step` covers. The ringing has that cause now, which is right at least in that no controller could have helped.

**What is left.** `agreement` is still `not_exercised`, so a gate that asks for it fails, but it is not `broken`. Any series of voltages is also that of a plant with no dynamics and a load that pulses just so, and that world must not break the promise.
Bounding the ringing's current by the stated capacitors and inductors was weighed and not built, since a real load that pulses near their resonance would then break `agreement` falsely. It needs a way for a plant to tell its own loads.

**Tests.** `test_its_lines_are_not_called_weak_for_that`, and the expected failure in `test_a_grid_that_keeps_ringing_breaks_agreement`.
