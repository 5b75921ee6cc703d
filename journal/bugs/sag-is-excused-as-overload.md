# A sag that the controllers made was excused as `overload`

A model that tested the verdict found it. Four converters carried constant-power loads of 0.88 of their ratings. A policy that held the
grid at 0.917 got "No promise broke", and the same policy at a load of 0.80 broke `agreement`.

The judge took the demand from the plant's currents. Constant-power loads draw more as the voltage falls, so the further a controller
dragged a loaded grid down, the more it was excused. The outside checker made the same mistake, with the recorded voltages.

Both now take the demand from a load flow of the scenario's loads at nominal mean voltage. A second way to make a cause turned up while reading:
a swell takes current from a converter that cannot move, and leaves more to the free ones. So `overload` and `weak_lines` must also show
with the other converters where droop would have them at nominal mean voltage.

The tests are `test_currents_that_a_sag_has_raised_are_no_overload` and the one after it in `tests/judge/test_spoiled_safe.py`.
Four older tests made an overload by editing currents, which was the bug itself. They now raise the scenario's loads.
The cost is up to two load flows for each round in which something is outside its limits.
