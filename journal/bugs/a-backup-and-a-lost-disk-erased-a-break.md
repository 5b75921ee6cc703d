# A backup and a lost disk erased a break

A model that tested failing hosts showed it, and [the ledger's design](../the-ledger.md#limits) had it as a limit. Two of three hosts confirmed an order and a break. One came back on a backup, and the other on an empty disk. The run was `held`.

Once all voters answered, half of the disks were enough, and a backup has its disk's identity.
A voter now also says which copy of its disk it has. That changes with the database's inode, with its folder's generation, if a file's times show that it was put back in place, or if the machine's memory has seen a later write. Half of the voters must be originals, unless none is, as when a whole run is moved or put back.
My first form held each log to that too. A model that tested it moved two neighbors of five, and their logs were given up whole. So before a log is given up, copies count for it. The ledger, which has the orders and breaks, keeps the rule.
It also stopped a run that was put back whole, if its hosts joined one after another. The first made itself a voter, and so an original beside two copies. The voters now change only if the new ones could decide.

Two of three hosts that are moved by a copy at the same time are now refused, although nothing may be lost. After a reboot, an image of a whole disk still cannot be told from the disk. Nor can files that are written over in place without their old times.
The tests are `test_a_disk_tells_that_it_was_put_back_from_a_backup`, `test_a_quorum`, and the simulation's climate `backup`.
