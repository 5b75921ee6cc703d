# The second check of failing hosts

Another model that had written none of the product took over [the first check](host-faults-from-outside.md) and its driver, [experiments/host_faults](../experiments/host_faults).
It reviewed the driver, widened it to where features meet, ran the scripts of all earlier bugs, and read the code against the documents of what it builds on.

## What the first driver could not see

| flaw | how it showed | now |
|---|---|---|
| **No cut reached the ledger.** Hosts had addresses on one loopback, and cuts went by address. A host called others from an unbound socket, so from 127.0.0.1. | Orders were confirmed in the middle of a "cut of all hosts". I first took it for a flaw in a probe of my own, and changed that probe's timing three times. | Each host has a network namespace, and a router drops the packets. Hosts also call from their own address again. |
| With `--spread`, any replay might differ after any fault. | By reading | It may differ only from a round that it names as lost, on that island. |
| A shown mark passed if the table had any mark of that pair in that round. | By reading | Only if the same feed has a later one in that round. |
| A host that had been frozen might give up with any error. | By reading | It must end as the others do. |
| After `gather`, orders were not checked. After two lost disks, rounds and false isolations were not. | By reading | They are. |
| A host that stayed after its notice was killed in silence. | By reading | That fails the run after 30 s. |

The first driver's history is one commit, so its own account of its changes had to stand for it. The others that it lists have good reasons.

## The promises

[The first list](host-faults-from-outside.md#the-promises-and-how-each-was-checked) still applies. These are new, or were not checked before:

| promise | check |
|---|---|
| The brief's four, and `caught` and `safe`, are judged truly across takeovers. | The second checker of `tests/outside` must agree with the verdict. It reads no relay, so its findings about tripped islands' grids are left out. |
| A power loss costs nothing that was shown or confirmed. | All checks, on ext4 images that are copied with the unsynced writes left behind. The host then has another boot id. |
| An S3 store that fails, throttles, hangs, is full or refuses a token costs only time. | All checks, behind a gateway for each host. It also fails writes that took effect, and carries out writes after it has failed them. |
| So does a shared folder that hangs. | All checks, through a FUSE server that is stopped. |
| A split that is ordered while its island has no owner still happens. | The checks of orders and events |
| A takeover neither closes a relay nor sets its timer back. | Each pair of rows in `protection`. An island that a trip blacks out without faults must break `safe`. |
| A liar that two neighbors have isolated is cut out on time, and no other node is. | `verdicts` against `protection` |
| A takeover moves no battery's charge, and calls on no reserve. | Each pair of rows in `equipment` |
| An isolation is back within 100 rounds of a lost disk. | `verdicts`. A user's program crashes on each kind of disk, and is replayed. |
| A thinned run resumes. | All checks, as far as its rounds are kept |

## Counts

Seeds 3006 to 3014 still ran on one loopback, and 3100 to 3174 in namespaces. They followed the code as it was mended, from 1bbcd7bb to 0d63d755.
Two or three runs at a time shared 4 cores with other scripts, on a machine whose load average was 100 to 800 on 32 cores. Two more runs were ended unjudged, to free the machine.

| | |
|---|---|
| Runs on the hosts' disks, in a folder, in MinIO, on one machine | 32, 20, 20, 10 |
| With `--spread`; thinned | 25; 6 |
| Runs that passed every check | 60 of 82 |
| Real partitions, of one host, one pair or half of the fleet; power losses; orders during a takeover | 38; 17; 44 |
| S3 requests that were failed on purpose | about 19,000 of 145,000 |
| Confirmed orders; those that never ran where that is promised | 458; 0 |
| Flawed islands; those that were not broken | 18; 0 |
| Sound islands that were wrongly broken | 2 |
| Lines of isolations in feeds; those that were lost | 2,538; 0 |
| Liars that were cut out; relays that tripped | 33; 69 |
| Replays that were identical; that ended with a thinned tape; that differ after a helper's lost rounds | 53; 7; 19 |
| Seconds from notice to exit: median, worst beside a store that answers | 1.9, 7.8 |

Of the 22 runs that failed a check, 15 showed a flaw of the product. In one, the verdict was true: a full disk left shares apart, which is a known issue.
Six were the checkers' own mistakes. The driver asked for an isolation at once after a lost disk, gave host 0 another `--out` without `--resume`, and restarted a host as the run ended. The second checker took a trip for a quiet round.
The driver now asks for that isolation within the promised 100 rounds, and leaves such findings of the second checker out. Nobody else has reviewed those two changes.

## Findings

| found | by | outcome |
|---|---|---|
| **Marks that four hosts had shown were lost.** A writer gave its log up, and ended it before a segment that its keepers had and that others had read. I first guessed that marks were shown ahead of the rounds that count. | Seed 3006, under overload | Mended |
| With `--spread`, one lost helper left a run inconclusive, as over 2 s of its records had not been delivered. | The same run | Mended |
| A brief hijack that a kill had put off ran while its liar was joining, so the run was inconclusive: 4 of 4. An earlier mend had been tested only by its arithmetic. | A review of 965b28b9, and hijacks of 3 rounds back to back | Mended, unless its reinstatement falls into the gap too |
| **A sound run was `broken`.** A kill fell just after a hijack's first lie. The hijack ran again later and was dated from then, so the true isolation counted as false. A change made during the check had brought this. | Seed 3143, and 1 of 6 runs with such brief hijacks | Mended |
| **Another sound run was `broken`.** A line that was opened late was dated by the launcher's estimate, one round after the plant had opened it. | Seed 3149 | Mended |
| **An island was given up for good, although its store had lost nothing.** S3 had only throttled some reads. A change made during the check had brought this too. | Seed 3141 | Mended: only a segment that stays absent counts as lost |
| A host that got notice while S3 was silent was still there after 30 s. | Seed 3117 | Mended |
| With `--spread`, time gave up waiting for a helper that was cut off for 22 s, and its event was not simulated. | Seed 3129; earlier forms in 3011 and 3124, and a like one in 3150 | Mended, and else a known issue |
| Host 0 was killed between the manifest and `summary.json`, after the others had left. Only `gather` gave that file. | Seed 3120 | Open |
| Four hosts that were cut into halves waited for over 4 minutes in silence. Their empty segments were still confirmed, so none gave up. | A script of an earlier bug | A known issue |
| An order that an outage held up until its island's end left the run inconclusive. | Seed 3161 | A known issue |
| After two lost disks, a break that the ledger has left the run inconclusive, and not `broken`. The verdict names it. | Seed 3168 | As the manual says |
| Tracebacks at a Ctrl-C during a takeover, and from a host that gave up in a partition. One failed read after the verdict ended host 0. | Seeds 3164, 3174, 3173 | The first is mended, and the others are a known issue. |

*Mended* means that a mend landed, and that the bug did not show in the few later runs.

## Liars on links at rest

Sixteen attacks ran on 20 seeds each, before and after [links came to rest](links-at-rest.md), with two liars among 12 controllers, at 5% and 20% loss.
They gave false leases, kept silent between lies, replayed whole messages, forged, spoofed and framed. The medians until isolation and cut-out were the same, and there was no false alarm.

I first reported that no liar gains, since a replay of one round broke `caught` in 3 of 20 seeds against 2. Over 300 seeds it was 35 against 10. That is mended.

## The scripts of earlier bugs

They ran on the commits of the day, and those that cut a network ran again once cuts worked.

| | pass unchanged | pass adapted | no answer |
|---|---|---|---|
| The 30 bugs that were open at a3b90305 | 28 | 2 | 0 |
| The 313 of earlier releases | 295 | 15 | 3 |

Seventeen of the unchanged ones failed on crowded cores, and passed in a second run. Sixteen had stopped in their set-up, and one rig's run had ended with status 3.
The adapted ones mostly needed one host of two to decide, or looked for words and files that are gone. One now accepts an inconclusive `agreement` on a rig whose load it does not report.
Two without an answer need 1,000 controllers. The third needs thinning to leave fewer rows than it now does.

## The documents of others

| of | mismatch | outcome |
|---|---|---|
| S3 | None in conditional writes, 409, 412 or retried writes. Nothing is listed. But without `ListBucket`, an absent key gives 403. | In the manual |
| obstore | Its `retry_timeout` bounds no single request, which could hang for as long as it takes to be fenced. It reads no `~/.aws`. | Mended; in the manual |
| ssh, with S3 | The other hosts got none of the `AWS_` variables, not even the endpoint. Hosts on loopback inherit them, which hid it. | Mended |
| NFS, by Linux's client | Opening each folder revalidates it, and the use of `link` is right. But a host that looked for the store before it was made would miss it for up to a minute. | Mended, and not run |
| Slurm 22.05 | Nothing requeued the manual's job at its time limit. One dead node ended it, `srun` got one core a task, and its status is the highest of all hosts. | The scripts are changed, and not run |
| FMI 3 | A step's `lastSuccessfulTime` was ignored, and part of an array could be read after a write. | [Mended](fmi-3.md) |
| Gymnasium, PettingZoo | Their own checkers pass. Copies without a seed played the same episodes, `render_mode` was missing, and nothing could be pickled. | Mended |

## Tests that were changed after they failed

| test | judgment |
|---|---|
| `tests/together` excused a crash or pause on a lost helper. | Too wide: it excused one from long before the loss too. It is removed. |
| `test_live_tables` | Stricter, as it now compares whole lists. |
| `test_a_disk_that_fills` | As strict. The limit now lies under the least size of a log's file, so the fault always strikes. |
| Tests of hosts, of the judge and of timing that were replaced during this check | As strict or stricter. Of the four old tests of the judge that I ran again, only cases fail that expected a cause without a proof. |
| `test_a_far_converter_supplies_an_island_of_converters_at_a_limit` | Weaker. It passes on a policy whose links never rest, and the stock controller has only an expected failure there. |

## Not tested

Real machines, NFS, Amazon's S3, Slurm, the live page, strict time under faults, and fleets of over 24 controllers. The kernel here has no NFS client and cannot delay packets.
