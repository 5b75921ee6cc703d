# A screening program was judged by news that it never got

Found by a model that tested 8f5c3ec1. `caught` broke if its node was off while a neighbor lied, or if the lies were malformed datagrams.

**Cause.** The protocol has neither others' isolations nor malformed datagrams.

**Fix.** gridsieve, which reads the datagrams, isolates the sender of a malformed one. It also marks a neighbor `suspect` that over `f` others have isolated, and stops listing it after 20 more rounds. In those rounds the program may still use its values.

**What failed.** The first mend did not ask the clause of such a node. A second model showed that it then used a liar's values for 900 rounds, with `caught` held. My two worlds had shown only that the program cannot know, while its node does.

**Test.** `test_the_sender_of_what_no_program_is_shown_is_isolated`, `test_its_node_leaves_out_a_liar_that_others_isolated_while_it_was_off` and the two after it.

**Other ways, none of them built.** Not listing it at once would keep the lies from a program that is slower than its neighbors, but in time. Isolating it on others' word would pass a program without a defence. A new field would break programs that read numbers in a stream, as the example does.
