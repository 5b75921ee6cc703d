# In a live run, reinstating one of a liar's f + 1 accusers gave a false `broken` for `caught`

A model that tested live runs found it. The liar can run first in the order's round, so the accuser isolates it anew in that round, and its verdicts show no break. The judge took the isolation for an old one, and gave the island no time to hear of it.

An order now starts that age anew. The test is `test_even_if_that_is_the_same_one_in_the_round_of_its_order`.
