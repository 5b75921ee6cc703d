# Brief cuts hid a detector that trusted a broken sensor again

A model that tested 0.4.0 from outside found this. With a cut in every 50 rounds, `caught` held although all neighbors trusted a biased ammeter for 1,000 rounds.

**Cause.** After the first mark, trust failed only once an unbroken streak of connected rounds passed 50. The first 50 rounds of a fault were free for the same reason.

**Fix.** The owed rounds add up over gaps, from the last mark on. Trust fails at once if the fault has shown ever since the mark. The clause has its own file, `promises/sensors.py`.

**Test.** The rows `relents` and `wavers` of `tests/judge/test_flaws_beside_nuisances.py`.

A restart of either node, or a round at a limit, gives the detector its 50 rounds again. I did not run two worlds to show that the subject's restart must.
My first version gave them after a reinstatement too. An expected failure of the stock controller then passed, which showed that I had judged less than before.
