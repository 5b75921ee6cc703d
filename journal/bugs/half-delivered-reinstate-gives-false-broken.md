# A reinstatement that had reached only some hosts broke `caught` and `agreement`

A model that tested the hosts stopped orders to one host while datagrams flowed. Its controllers learned of a reinstatement from their neighbors, 440 rounds before their launcher did.

The judge dates an order by the last node that had it, and saw a quiet island with an isolated liar until then. But the order acts from the first, and its node has no new key until its own host has it.

In between, that node's links now have a `silence`, as those of a half-delivered `cut` do, and nobody need leave it out. Dating the order by the first node would call the liar honest while its malware still runs.
The tests are `test_a_reinstatement_that_only_some_nodes_have_parts_its_node_from_the_rest` and `test_a_liar_need_not_be_left_out_while_its_reinstatement_spreads`.
