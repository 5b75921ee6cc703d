# A sweep called a brief attack undetected, though every neighbor isolated it

A model that tested the connectors found this, in 0.4.0 too. An alarm counted only while the attack lasted, so a lie of one round, which arrives in the next, was never detected.

An alarm, or a high score, now counts until the node's next attack, or for 200 rounds after the end. Those are the rounds in which its samples were already neither positive nor negative, so no rate of samples changes.
Counting without a limit would credit one attack with another's alarm.
The test is `test_an_attack_that_ends_before_its_lie_arrives_is_detected`.

A model that tested this saw a later sensor fault's mark credited to an attack that nobody had noticed. Such a fault now ends the wait too: `test_a_later_faults_mark_detects_no_attack`.
