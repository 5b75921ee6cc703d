# A link that was down half of the time switched `caught` off

A model that tested the fixes to the judge saw it. A liar behind a link that was cut for 20 of every 40 rounds could go unmarked for good, and the run gave status 0. So could a dead sensor.
A pause in every 50 rounds did the same to the news that over `f` have isolated a liar.

The clock for later lies ran only on a link that had been up for most of 40 rounds, and had twice the time. That stood in for what no record shows: which lie got through.

The judge now works that out. A lie counts if the link stayed up while it was under way and the neighbor was there to read it. Enough of them make one sure: 1 on a perfect link, 13 at 20% loss.
The neighbor then has the usual 20 rounds, anew after each restart or reinstatement. The other two clocks add up across gaps likewise.

My first clock for the news counted every connected round. The controller then failed 6 of 1,400 directed runs, in the three that I read on links that were up for one round at a time, where nothing is promised. It now skips the 8 rounds that news needs.
With that, 1,500 directed runs with flapping cuts, pauses, crashes and orders broke nothing. The tests are `test_brief_connections_add_up` and the four after it in `tests/judge/test_duties.py`.
