# An actuator that swings keeps true shares apart

**Open.** A sine on a converter's setpoint moves its current, and the lines pass that to its neighbors within the round. To them it is a load that never rests. The judge sees no change of load, judges `agreement` from 200 rounds after the attack's start, and says `broken`.

Of 1,000 seeded runs on 12 nodes, each with one or two attacks of a random channel, shape and size, 8 broke a promise. All 8 were this, with amplitudes from 0.007 and at 1 to 30 Hz. In one of them the mean voltage failed first. None had a false isolation or alarm.

`attack walk --trials 200` finds worse. One actuator with a `scale` of -1.46 on the share parts the shares by 0.59, and takes an honest converter over its rating. Six such take a bus to 0.91. The judge names no cause for either.

No mark stops a converter, so the remedy is one that the controllers lack: to trip it. I added no excuse to the judge, and have not run two worlds to show that no law could do better.
The test is `test_shares_agree_beside_an_actuator_that_swings`.

Half and twice the share's gain, half the lift, no haste, and a slower offset each left "one actuator swings" broken on 8 of 8 seeds.
