# A routine backup of a destroyed host turned a sound run `broken` for good

A model that tested the hosts found it. The copy was from round 150 and the host's log went to round 500, but `gather` and the judge took its stores for the last ones.

The cause and the fix are those of [a copy of a running run](copy-of-a-running-run-is-called-broken.md). I first meant to have `gather` turn such stores down, but they may hold the only evidence of an early isolation.

The test is `test_an_earlier_copy_of_a_store_breaks_nothing`.
