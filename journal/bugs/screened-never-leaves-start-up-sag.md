# A loaded island never left its start-up sag

A model that tested the controller found it: four converters at a droop of 0.1 and a load of 0.9 stayed at a voltage of 0.9 and a share of 1.0.

The filter forbade any rise above a share of 0.98. When all are that loaded, shedding relieves nobody, and with constant-power loads the sag itself raises every current.
A converter may now keep up with the estimated share, as far as its own bus's sag explains the current. Both must hold, so no message can overload a converter whose bus is inside its limits. [With wide limits the sag remains](a-sag-inside-wide-limits.md).

Out of the sag, the same island then swung by 1.5% with a period of 120 rounds. I had not expected that. The aim is a median of old readings, so all converters were off it alike, and
steering to it only moved the voltage, which moved all the shares again. A share's error now counts only as far as a neighbor's newest share shows it.
My first form looked only at the neighbors whose estimates were in use, and accomplices then held each other's converters apart from the rest. It now takes all, and is off unless all steer.

The test is `test_a_start_up_sag_that_overloads_every_converter`. One cost is reasoned and not measured: a sag no longer relieves the converters of as much resistive load.
