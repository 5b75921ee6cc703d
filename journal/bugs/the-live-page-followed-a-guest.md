# The live page followed a guest

**Seen.** The page's test on three hosts of one machine failed in 4 of 18 runs, as the page had no proof for an isolation on host 1.

**Cause.** `inject` and `stop` take whichever host of the folder answers, and the page's feed connected in the same way. If a guest was listening before host 0, the page read that guest's log as its own, and was sent no stores for its islands.
I first looked for a race in how stores are sent. Printing each segment's type showed whole segments of host 1, where there should have been glances.

**Mend.** The page connects to host 0 alone. A test has host 0 listen a second late: it failed 4 of 4 times before, and passed 12 of 12 after.
