# As a cut healed, one host was a round ahead, and a sound run was `broken`

A model that tested the core ran two hosts with `--spread`, cut them apart for over 3 s about 11 times, and had a hijack and a reinstatement every 4 rounds. All 4 runs broke `stale` or `durable`, each time by a mark exactly one round before its event. Without the cuts the run was `held`. 0.4.0 has the false isolation too.

**Cause.** A host that hears a mate again waits for it before each new round. But it cannot take back a round that it has given out already, and it sent to the mate as soon as that was within two rounds. So a controller that was late in round R sent to a neighbor that had yet to run R-1.

**Fix.** A mate is shunned until it has reached every round that was given out without it. That position is read after the plants have been told to wait for the mate, and it includes the 0.3 of a round by which a plant leads. Until then the two hosts keep step by heartbeats, as they do when datagrams are lost.

**Cost.** The silence after a cut of over 3 s can last two or three rounds longer.

**Test.** `test_as_a_cut_heals_no_controller_reads_a_message_of_a_later_round` stalls two neighbors as the cut heals, in the seeded simulation of a cell. Without the fix, all its 12 cases fail. In a search with random stalls around each heal, a controller read a later round in 13 of 100 seeds before, and in none of 200 after.

**Why the tests had missed it.** The simulation's test of random faults allows a message to be up to 4 rounds early. A stricter look at 30 of its seeds found nothing either, since its stalls are rare and come one at a time.

**Wrong guess.** I first added the plant's lead in the comparison. That would also have shunned a host that restarts in the very round at which the others wait, though it runs no earlier one.
