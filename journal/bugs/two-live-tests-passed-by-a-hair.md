# Two live tests passed by a hair, and could fail on a fast and quiet machine

A model that looked for chance failures found both by reading what passing runs had measured. Neither was seen to fail, and repeating them under load showed nothing, since load helps both.

`test_hosts_on_one_machine_leave_room_for_each_other` asks for a slowdown over 1.3. Its policy burned 48% of the core, and the rest had to come from the product's own work and from other programs. On a nearly quiet core it got 1.4, the lowest value that passes, and on a busy one 1.5 to 1.9. Idle time is read in steps of 5% of the warm-up, which is one step of the slowdown. The policy now burns 72% for both hosts, which takes 1.44 on any processor. Each host still needs under half of the core. Twelve runs chose 1.7 to 2.0.

`test_slow_code_does_not_pass_for_the_thaw_after_a_freeze` needs a gap of over 10 rounds. Four controllers burned 4 rounds each, but one starts late, and the other three had gaps of 10 to 12. In one of six runs, only one gap was long enough. Each now burns 6 rounds, and the three gaps were 16 or 17 in six runs.

The product is the same. Each test still fails at a099cb5, in four runs of four.
A model that reviewed the change saw that the first had become less strict, so its limit is now 1.44. The second would have missed a witness that forgave five rounds too many, so it now burns by the clock until 11 rounds are missed.
