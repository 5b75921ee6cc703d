# A rig as the plant

Only libmodbus on loopback has been tried, with the resistive ring of `examples/firmware/bench.c` behind it. Reading all registers
and writing the setpoints took 0.47 ms at the median and 0.79 at the 99th percentile (1,000 exchanges, pymodbus 3.17).

**Read, then write.** Writing first would steer in every round, but the reading would come before the converter had moved, and a
healthy sensor would miss its droop line. So controllers steer in every second round, a reading waits for half a round after the
last write, and the lag's bound is worked out for half a round.

**The controller must know the limits.** It steers only when it sees its own last setpoint, digit for digit. A clip in the driver
alone would leave it waiting for good. So the limits are in its drawings. For the same reason the driver reports the setpoint
that was asked for whenever the register holds its rounding, and that rounding joins the voltage's resolution.

**Putting setpoints back.** The plant's process ends by SIGKILL, and the launcher may. So a third process, in a session of its own,
waits for the plant's process to end, writes the old setpoints and reads them back. It connects only then, as many devices take one client.

**A lost connection.** The last readings stand for 10 rounds, since a shorter gap is no fault. After that there are no rows.
At first the wait for a silent rig counted as load, and the run slowed itself 17 times. A rig's plant now reports no lag.
An answer that takes over 5 rounds counts as lost, so a starved plant process can be mistaken for a slow rig.

With 1 A steps and 5% loss, one live run each (seeds 1 to 6, a load average near 50 on 32 cores): `constant`, `offset`, `two_faced`,
`garbage` and `forge` were isolated in 1, 1, 3, 3 and 2 rounds, and `stealth` went unnoticed. All held, with no false alarm.

## Before the first write

Every register is read once, and a voltage or setpoint that is implausible refuses the run: it shows a wrong address, type or scale.
Each round then reads before it writes, which is why controllers steer in every second round.

## Under faults

`python tests/firmware/rig_campaign.py 7000 100` makes 100 runs through a gateway that falls silent, delays requests by up to 9 s and loses units, with signals at random moments.
Fifteen seconds after each, the rig was as it had been found, or else the status was 3 and each setpoint that was off had been printed.

## Requests, and putting the setpoints back

Neighboring registers share a request. If the rig refuses that with Modbus exception 1, 2 or 3, gridsieve asks for fewer at a time. It writes with function 16, or with function 6 if the rig has only that.
A setpoint of two words needs function 16, so that a converter never gets half of a value. A request that is answered with "busy" is repeated for `timeout_s`.

To time its writes, the run gives each setpoint the value that it has.

However the run ends, a separate process puts back the setpoints that it found, and reads them back. It tries for 10 seconds, and each converter at least once.
It prints those that it could not put back, and then the status is not 0. After a write that had no answer, it holds the setpoints there for 10 more seconds, as a gateway may yet deliver that write.
