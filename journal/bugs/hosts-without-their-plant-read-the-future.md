# Hosts without their plant read messages of later rounds, and sound runs were `broken`

Models that tested 0.4.0 found three false verdicts with `--spread`, while the plant's host was dead or cut off from one other. A true isolation was called false, and an ordinary reinstatement broke `durable` or `caught`. In each, a node had acted one round before the event that it reacted to.

A plant keeps its controllers in one round. Without it, hosts could be two rounds apart, so a controller in round 416 read a lie of round 417.

The first idea was to mend the judge. But four of its checks and `explain` compare rounds in this way, a margin would excuse real faults, and no record says in which round an order's carrier was sent.
So the engine now keeps the order true. A host that is losing a mate says so in its heartbeats, from half of its patience on, so that all know before it goes on alone. While any says so, each host begins a round only once its mates have ended the last.

The cost: heartbeats within a cell are 8 bytes longer, and a cell that has lost a host needs a heartbeat's way in each round. A whole cell runs as before. Stored runs keep their rows, and so their verdicts.

The test is `test_without_their_plant_no_controller_reads_a_message_of_a_later_round`, in the seeded simulation of a cell. The old code failed 14 of its 18 cases.
