# `gather --island` repeated the verdict of an older release

A model that tested upgrades read this in the code. A folder without tables keeps the verdict that its hosts gave. After an upgrade, `gather --island` added an island that today's rules call `broken`, and exited with the old `held`.

**Mend.** If another build made the run, the islands that are there are judged again. The kept verdict stands only if they break the same promises, and raise no new doubt. Otherwise the new one is given, which is inconclusive at best while islands are absent.

**Cost.** Such a gathering judges those islands once or twice more.

**Test.** `test_an_added_island_is_judged_by_todays_rules`.
