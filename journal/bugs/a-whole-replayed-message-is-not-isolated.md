# A replay of whole messages is only `suspect`

A model that reviewed the controller found it; the first release isolated it. An old message under new dates follows from itself.

**Open.** There was no new attempt. Checking a neighbor's quote of this node would catch it, but that proof would rest on the receiver's memory.

The expected failure is `test_a_whole_replayed_message_is_isolated`.
