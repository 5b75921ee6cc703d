# A way to the plant that jitters, or takes just under 2.5 rounds, gives a false `broken`

**Open.** No fix was tried. A model that tested the hosts found it, with `--spread --slowdown 1` and 20 to 50 ms for each datagram, or a steady 22 to 24 ms. `agreement` is broken with no measured fault, where the run should hold or be inconclusive.

The witness of [a slow way](slow-network-between-hosts-breaks-agreement.md) starts afresh at any one heartbeat that takes 2.5 rounds or less, and agreement began to fail at about 2.2.
A fix would log the mean delay of each stretch, against a lower limit. That limit must first be measured on busy machines, where a monitor reads late, or sound runs become inconclusive.
The default slowdown allows for the delay that is measured at the start.

The strict xfail is `test_every_delay_that_can_break_agreement_is_logged`.
