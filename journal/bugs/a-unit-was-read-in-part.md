# A unit was read in part

A model that tested users' tables found that `Ramp (kW/10min)` and `Ramp (kW min-1)` were read as kW/s. An earlier one had found `万kW` and `Tsd. kW` read as kW.

**Cause.** `kW/10min` was rewritten as a mean over ten minutes, which is right for a load only. And the reader took a known unit wherever it stood, whatever came before it.

**Fix.** A ramp keeps its time, and is refused if that time is unknown. A word directly before a unit in its brackets makes the unit unknown, unless it is a known qualifier. Outside brackets a word is usually a name, so only known words for numbers count there.

**What was tried.** Refusing such a heading even where the scenario names its key. That leaves no way to say that it is right as it is, so it keeps its note.

A later tester, also a model, noted that `Max ramp (kW/s)` was ignored, which leaves a genset without a ramp. An unread ramp is refused now.

**Tests.** `tests/scenario/test_nothing_dropped.py`.
