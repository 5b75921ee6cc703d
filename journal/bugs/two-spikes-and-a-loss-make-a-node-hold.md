# Two spikes and a loss make a node hold

**Open.** A node's only link is 45 ms slow and loses 20%. A spike of 50 ms then makes its datagrams 11 rounds old, which is one too many to be timely.

One spike of 8 rounds is within the node's grace. In the kept case two such spikes lie one round apart, and that round's datagram is lost. So nothing timely comes for 18 rounds, and the node holds, as `hold` asks of it.
The judge counts a spike as a fault only by its own length, so it takes the link for connected, and finds `agreement` broken.

**What failed.** A liar on a perfect link can send the very same datagrams, and there the judge demands the hold: `test_short_spikes_and_losses_can_add_up_to_force_a_hold`. So I counted such spikes as a `long_spike`.
A model that reviewed this ruled it a new excuse. The promise counts from when a node last *heard* a neighbor, and only the judge's estimate counts from the message's date. It also showed a faulty controller that passed behind two spikes on a spare link. The change is not kept.

**Not built.** The node could count from a message's arrival, if the records had that arrival for the judge.

The expected failure is `test_a_node_rides_out_the_spikes_on_its_only_link`.
