# A real cut that spared the heartbeats broke `agreement`

A model that tested 0.4.0 with `--spread` closed one controller's UDP port in a firewall. The node heard nobody and stayed `joining`, and the verdict was `broken`, with no word of the network. A path that dropped datagrams of over 576 bytes broke `durable` and `caught` too.

Only the monitors' heartbeats witnessed the network. They are short and have a port of their own.

Now the engine traces what leaves for another host, and since when each node has listened. Gathering matches that with the traces of what arrived, and over 10 losses in a row are a `silence`. [The design](../measuring-lost-datagrams.md) has the options and the cost.

The tests are in `tests/engine/live/test_live_black_holes.py`. The one with real processes is `test_a_firewall_that_lacks_one_controllers_port_is_a_silence`.
Logs of 0.4.0 lack the new traces, so their verdicts stay as they were.
