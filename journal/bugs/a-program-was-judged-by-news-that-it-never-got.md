# A screening program was judged by news that it never got

Found by a model that tested 8f5c3ec1. `caught` broke if its node was off while a neighbor lied, or if the lies were malformed datagrams.

**Cause.** The protocol has neither others' isolations nor malformed datagrams.

**Fix.** gridsieve, which reads the datagrams, isolates the sender of a malformed one. The clause on others' isolations is not asked of such a node. That is an exception, and no mend: the node does go on using the liar's values until it is lied to itself.

**Test.** `test_the_sender_of_what_no_program_is_shown_is_isolated`. `test_a_program_cannot_tell_whether_a_neighbor_lied_while_it_was_off` runs two worlds, in which the program gets the same bytes.

**Other ways, none of them built.** Marking the liar `suspect` while still listing it would record something untrue. Not listing it would keep later lies from the program, which `caught` asks it to isolate. Isolating it on others' word would pass a program without a defence. A new field would break programs that read numbers in a stream, as the example does.
