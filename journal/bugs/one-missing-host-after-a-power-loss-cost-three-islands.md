# One missing host after a power loss cost three islands

A model that tested failing hosts found it. Six hosts lost their power, and the five voters came back. The three logs that the sixth had kept were given up, with all their rounds.

A host that has rebooted counts only if every voter answers, and that rule held for each log's three keepers too.
Before a log is given up, after twice `--wait`, its silent keeper is now taken for lost, if the other two have both rebooted on their own disks. That is the same word as an empty replacement gives.

It is not done beside a keeper that has run on. There, one old image and one long cut would be enough to end a log before a confirmed segment. The test is the simulation's climate `blackout`.
