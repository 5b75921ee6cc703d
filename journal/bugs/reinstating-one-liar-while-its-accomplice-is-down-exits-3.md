# Reinstating one liar while its accomplice is down makes a sound run inconclusive

A model that tested live runs found it. One hijack names two nodes, and both lie. One of them is crashed, and a `reinstate` of the other is injected. The run exits with 3, since an event that nobody ordered "never sent a false value".

The hijack goes on for the remaining node as a new event. The judge joins the two for its figures, but asks of each that it happened.

A hijack of a node that is down throughout now [tests nothing](hijack-that-never-happened-exits-0.md), which mends this too. The test is `test_a_hijack_that_goes_on_as_a_new_event_while_its_node_is_down_has_happened`.
