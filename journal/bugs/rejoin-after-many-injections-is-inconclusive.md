# A host that rejoined after a thousand injections missed its first rounds

A model that tested the hosts found it. The launcher fixed the first round and then replayed every injected event, and each worker read them all within that round.

The events that are known at a rejoin are now posted before the workers are forked, and each worker reads them before it says that it is ready. Only then is the first round fixed.

The test is `test_a_host_rejoins_only_once_it_has_read_the_injected_events`. Such a host is back that much later, and its restart says so.
