# Delay or random loss at one port was laid to the controllers

Models that tested runs on several hosts left it as a known issue. Heartbeats have a port of their own. If the network delayed one controller's datagrams, or lost many but never 11 in a row, no fault was measured, and a sound run could be `broken`.

The traces that show a blocked port had all that was needed. A link's datagrams now get the heartbeats' own bounds: over 20 of 100 lost, or over 5 rounds late.

Lateness had been left out since slow code at either end also makes a datagram old, and must excuse nothing. So the delay is not taken from the datagram's age. It has surely left once its sender begins the next one, and it has surely not come in a round in which its receiver reads only others. Only the time between those two counts.
So a receiver that has read nothing from another host meanwhile proves no delay.

The tests are `test_a_lossy_way_to_one_port_is_measured` and the two after it, and on real sockets `test_so_is_loss_or_delay_at_that_port_alone`. An older test had a datagram held for 20 rounds between two nodes that ran every round, called that a slow receiver, and asked for no fault. It is replaced by one in which both ends really are slow.

## A stated delay and a real one

A model that tested this added 55 ms of real delay to a link with 50 ms of scheduled delay, and the sound run was still `broken`. A bound of one round less mended that case, but took a slow way's jitter for a `silence`, and was undone.

**Cause.** A link connects if its delay is at most 5 rounds. The scenario and the real network were each allowed those 5, so a link with 10 counted as connecting, and its messages were too old to be heard.

**Fix.** The two share the 5 rounds. The sender's trace of a datagram now has its link's stated delay, beside its size. Older traces read as a delay of 0, so stored runs keep their verdicts.
The network always keeps one round, since the traces do not say whether a sender or its receiver came first within a round. So slow code still excuses nothing, and a link with no stated delay is measured as before.

The tests are `test_a_stated_delay_and_a_real_one_add_up` and, on real sockets, `test_so_is_a_delay_that_is_too_long_only_with_the_stated_one`.
