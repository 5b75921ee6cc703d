# `stop` did not reach a run that had begun before an upgrade

A model that checked the deadlines of orders gave today's `stop` to a run of 0.4.0, and the reverse. Each said that the run had ended, and it ran on. No release has this.

The deadline had been wrapped around the order, as a message that 0.4.0 does not know. It is now a field of the order, which 0.4.0 ignores, and only an order with a deadline gets a receipt.
A run of 0.4.0 that takes over 5 s to answer may still obey, though the command says that it will not.

The test is `test_a_run_and_a_command_of_0_4_0_each_understand_todays`.
