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

## Seven liars under `stealth`

This is **open** too, and 0.4.0 has it. Of the first 98 drawn rings of 16 with seven such liars, 10 broke `agreement`, and in each of those the liars stood side by side. The shares part, and the voltages agree.
In the worst of three that I repeated, the share estimates are over 20 times their limit apart on two seeds of three. Four such liars of nine broke nothing on three seeds. I did not trace it, and tried no change of the law.
The xfail is the site "seven stealthy liars in a row".
