# A minority of liars keeps an island moving, and `agreement` breaks

**Open.** A model traced the attack search's failures with five liars or more. Of 76, these were 57. [A swinging actuator](an-actuator-that-swings.md) gave 9 more.

| case | failures | cause |
|---|---|---|
| a swinging mean | 32 | Liars side by side flip voltages that no healthy node witnesses. Their false bus near a limit also triples the lift, which parts the shares. |
| actuators that ramp | 23 | They are a load that never rests, and the board is old. |
| a driven tilt | 2 | The voltages tilt for over 200 rounds, and the offsets are old. This was read from one trace. |

For the first, the tester took the haste out, which left 14 of 60 runs broken for 28. Honest swells need that haste. No two worlds were run for any of the three.

**Tests.** The three of "a minority" in `tests/attacks/test_attack_sites.py`.

**Tried,** on 8 seeds of each: half and twice the share's gain, half the lift, no haste, and the offset eased half as fast. The ramps failed on all 8 under each. Only the slower offset helped the swinging mean, from 8 to 5, and it doubles the failures [on slow links](a-wide-island-agrees-late-when-news-is-slow.md).
The tilt failed on 1, on none with half the share's gain, and on all 8 without the haste. None is in.
