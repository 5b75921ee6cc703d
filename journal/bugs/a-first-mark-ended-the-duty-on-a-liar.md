# A first mark ended the duty to leave a liar out

A model that tested 0.4.0 from outside found this. A neighbor that restarted during a forgery could trust the forger for good. One with a full disk could suspect a plain liar for a round, and then trust it.

**Cause.** A forgery made one duty, for the neighbor's first life. And any wait ended at the first mark, although only an isolation is for good.

**Fix.** Forgeries get a duty for each life, by the code that plain lies use. A mark short of an isolation only stops the clock (`Wait.stays`).

**Test.** The rows `forgets a forger`, `trusts a forger again` and `trusts on a full disk` of `tests/judge/test_flaws_beside_nuisances.py`.

A neighbor that lives for 10 rounds at a time is now overdue 4 rounds sooner. The clock counts its connected rounds, as for a plain lie, and no longer the messages that arrived.

My first fix counted every round of a forgery in which the forger was trusted. A model that tested it showed a false `broken`: with `every = 60`, a detector left out each forged message, and trusted only the true ones.
The clock now counts the forged messages that were trusted. The test is `test_a_forger_may_be_trusted_between_its_forgeries_but_not_with_them` in `tests/judge/test_fair_verdicts.py`.
