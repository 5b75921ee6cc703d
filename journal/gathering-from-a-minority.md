# What `gather` may say without the ledger's verdict

## The problem

`gather` read any disks, and took the missing ones for lost. So a host that was cut off, and ran its islands to their end on its own disk, could be gathered as `held`. Meanwhile the majority had fenced it, run those rounds again, and perhaps found a break.

## The rule

| option | outcome |
|---|---|
| `gather` fences the run. | It needs a majority too, and would end a run that somebody only wanted to look at. |
| An option by which the user says that the hosts are gone. | Whoever wants a status of 0 gives it. |
| Every owner's disk must be read. | I built this beside the next rule, and took it out. An island without its end is inconclusive anyway. |
| A host that left in good order counts as read. | It can be started again, and then votes. |
| **The disks that are missing must not be a majority of the voters.** | Chosen. A `--store` counts as the only voter. Once the ledger has every island's end, nothing is left to decide. |

A break that the ledger has is in any verdict, so it stands. Any other may lie in void rounds, and is named as a reason.
A folder notes the disks that it has seen, with the ledger's length then, so that gathering it again gives the same verdict.

**The cost.** If two hosts of three leave and their disks go, the third has every round and no verdict. Exactly half is enough, or the survivor of two could never be gathered. The other half can then go on only if the operator replaces the first.
