# After a rejoin, a run ignored its budget of disk

Found by the model that ran the scripts of earlier bugs. One of them gave no answer, as "thinning has left more rows than the first gather had". That had been put down to the script. I too first made its run longer, and then guessed that each resume got a budget of its own. Four resumes on one machine did thin. But in the script's folder, the island of the host that had rejoined had no thinned round in 13,000, and the other had lost 12,000.

**Cause.** A host's judge begins with its launcher, and reads the old log at once. The launcher hands each finding to the island's cell, and dropped it if there was no cell yet. The judge gives no order to thin while its last one is not in the log, so it never gave another. A broken promise that it found then was not announced before the verdict. A fresh judge on a copy of the same folder ordered the thinning at once, which showed where to look.

**Fix.** The launcher reads the judge's news only once it has a cell, or has started without one.

**What I did not do.** An order could lapse when its island gets a new epoch. That would not bring back a dropped announcement.

**Test.** tests/engine/live/test_early_findings.py. The script now passes unchanged.
