# A replacement was not followed if its name was an ssh alias

A model that tested 0.4.0 pointed an alias at a new machine. The other hosts kept the first answer of `ssh -G`, and sent to the old address to the end. Host 0 also handed that answer to each part that it started again, and did not show the part's refusal.

An alias is now looked up again when its host calls from a new address, and before its part is started again. A host whose own ssh does not know the alias keeps what host 0 told it. The first refusal of a restarted part is shown.

The test is `test_an_alias_is_looked_up_again_for_a_replacement`.
