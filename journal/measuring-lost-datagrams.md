# Measuring the controllers' lost datagrams

Heartbeats stood for all traffic between two hosts. [A firewall or a narrow path](bugs/a-cut-that-spared-the-heartbeats-broke-agreement.md) could spare them, and the controllers got the blame. The cure had to be a measurement: "it heard nobody" would also excuse a controller that sends nothing.

| option | why not, or why |
|---|---|
| Probe each port at the start | It misses a rule that comes later. Not built. |
| Count gaps in `rounds.delivered` | This was my first plan, as it needs no new record. But it does not say what was sent, so weather and malware would have to be replayed. Datagrams between hosts also come in bunches: in the tester's run, links that passed traffic had their bit in only about one or two rounds of three. The loss of a few long ones cannot be seen in that. |
| Let each end log its quiet spells | A sender that crashes logs nothing, and would seem to have sent. Not built. |
| Trace what leaves, and match it with what arrived | Chosen. Receivers traced their side already, for lies. |

A datagram is lost only on the word of both ends. The sender's engine traced it after weather and malware. The receiver's engine listened from 5 rounds before until 20 after, with no restart, no gap of over 10 rounds, no full socket and no malware in the way. It arrived in none of the next 30 rounds. A missing record thus excuses nothing.

Over 10 losses in a row are a silence, as with heartbeats. Shorter datagrams do not end the row, since a narrow path passes those and loses the ones with evidence.

Two rules of the heartbeats are not carried over. Lateness is not, since slow code makes its own datagrams late. Nor is the loss of 20 in 100. So a delay or a random loss that hits one port alone is still not measured.

## Cost

Six controllers on two hosts logged 331,146 bytes in 1,200 rounds, against 257,480 in 0.4.0: 29% more. That is one run of each, on a machine too busy to compare CPU time. With 32 controllers of degree 6, a tester measured 63% more. Runs with no link between hosts write no new trace.
A loss is known 30 rounds late, so the running judge goes back to a checkpoint when such a silence begins, grows or ends.
