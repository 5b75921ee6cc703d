# Hosts on one machine chose a slowdown with no room, and the storm was inconclusive

A model that tested live runs found it, and suspected the kernel's sampled count of busy time. In fact hosts on loopback never read that count. Each set its own share of the work against all of the cores.

Every run on several hosts now measures the whole machine in its warm-up, by the kernel's exact idle time, and the warm-up leaves room for all hosts on loopback.
208 controllers on four such hosts and five cores chose 1.6 and 1.8 and missed under 0.1% of rounds, where they had chosen 1 and missed 0.7 and 1.2%. The storm of 1,000 was not run again.

The test is `test_hosts_on_one_machine_leave_room_for_each_other`.
