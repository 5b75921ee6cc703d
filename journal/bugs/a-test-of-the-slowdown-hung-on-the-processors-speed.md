# A test of the chosen slowdown could fail on a fast and quiet machine

A model that read the tests for chance failures found it. It was never seen to fail.

`test_hosts_on_one_machine_leave_room_for_each_other` asks for a slowdown over 1.3. Its policy burned 48% of the core, and the rest had to come from the product's own work and from other programs. On a nearly quiet core it got 1.4, the lowest value that passes, and on a busy one 1.5 to 1.9. Idle time is read in steps of 5% of the warm-up, which is one step of the slowdown.

The policy now burns 72% for both hosts, which takes 1.44 on any processor. Each host still needs under half of the core, and the limit is the same. Twelve runs chose 1.7 to 2.0. Release a099cb5 chose 1 in four of four, so the test still shows the bug. No cost.
