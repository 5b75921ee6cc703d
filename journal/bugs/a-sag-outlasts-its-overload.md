# A sag outlasts its overload

**Open.** The wide soak and the fuzzer found it, as `safe` broken with no cause. A trip or a step overloads the island, and the voltage sinks. When the overload ends, a bus stays under its limit for over 20 rounds more.

The filter lets a setpoint rise only by the room under its converter's limit, times the droop and its lines' resistance. At a droop of 0.01 and a share of 0.9, that is 0.001 a round.
If all rose together no share would change, but a node cannot know that the others will. Narrow `[limits]`, slow converters and nodes that hold show it at larger droops too.

I let a node rise by 0.002 or 0.005 a round while the mean sags and its own share has room. Both pass the case below. On 30 small islands with a trip, one failure went, and 11 stayed unsafe.
But one was then outside its limits for 127 or 64 rounds, where it had been for 27. So it is not kept.

The expected failure is `test_a_sag_ends_soon_after_its_overload_at_a_small_droop`.
