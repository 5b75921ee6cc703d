# Many hosts: every request can be repeated

A host may be paused, cut off or lose power at any moment, host 0 too, and no other may stall. The design
avoids having a recovery protocol at all. One machine is the case of one host, on the same code.

- **The start is a few meetings,** at which each host brings some numbers and gets everybody's: ports, then
  readiness, then the slowdown. All compute the same terms from them and save those. Rejoining is reading the
  terms back and binding the same ports.
- **Only guests ask.** A broken connection is mended by asking again, since host 0 can take anything twice.
- **Logs are mirrored as they grow.** Gathering only at the end was simpler, but with `--spread` one lost
  machine would leave a hole in every island from round 0. Rows lie at offsets given by their rounds, so
  host 0 fills blanks and never overwrites. Stores do not move until the end.
- **Clocks only move forward,** to any later time heard. Following host 0 would drag the fleet along when host
  0 is the one that was frozen, and a wall clock can be set.
- **Samples go straight to the controller's socket.** A relay on each host would need half the datagrams, but
  it is one more process whose lateness every controller inherits. This was reasoned, not measured.
- **No plant runs on host 0** under `--spread`, or losing it would make controllers elsewhere hold.

**The secret.** Anything derived from the scenario or the host list is no secret, so some setup is
unavoidable. A file in the home folder, made on first use, needs none where homes are shared. TLS would
have needed certificates, because Python has pre-shared keys only from 3.13.

**ssh and lifetimes.** "Nothing outlives the launcher" and "nothing depends on host 0" conflict when host 0
starts the others. A part ends when its standard input closes. A killed launcher closes it, and a machine that
falls silent does not.

## The first trial on separate machines

96 controllers spread over three virtual machines, 6,000 rounds, 5% loss and 5 ms on every machine, six liars.
In turn: a partition, a paused machine, a clock set forward, a disk at 20 operations a second, a power loss of a
plant's host, and one of host 0. No honest node was isolated, no isolation was lost, no plant row was missing,
and the stepped clock and the slow disk cost single rounds at most.

It found one error, in the controller: a node back from being cut off from its plant reported `ok` for a round
while its only neighbors were still joining. It also showed that a power loss took 2.2 s of host 0's own rows,
so logs are now synced every second and not every two.
