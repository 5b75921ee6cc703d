# `check` gave an all-clear to an island in which no node could use any other

Found by a model that tested `check`. With 100 ms on every link, it reported four pieces for the whole run, and closed with "Every island stays inside the promises' assumptions."

**Cause.** The closing line left out pieces on purpose, since cuts are meant to split islands. It also knew nothing of the conditions that stand inside `agreement`
(an island that is never quiet, or has a node down), nor of a policy that makes no promises, and it named at most six islands.

**Fix.** One function lists each reason why an island lacks a promise. The closing lines name every island under each reason, and the all-clear is what is left when there is none.
Tarnvale, which is cut and crashed on purpose, no longer gets it.

**Test.** `tests/tools/check/test_check_promises.py`.
