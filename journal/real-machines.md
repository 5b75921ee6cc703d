# A verdict every time on real machines

[one-log-per-host.md](one-log-per-host.md) has the design. This is every run that put it to the test afterwards, and what had to change.

## Method

Rented virtual machines with 8 AMD EPYC cores and 32 GB, joined by user-space tunnels with an MTU of 1,500. Unless a row says otherwise: 8 hosts,
`--spread`, 63 islands of 16 (1,008 controllers) and the automatic slowdown. Each island has a load step and one liar; the liars
start one after another throughout the run, with `constant`, `offset`, `ramp`, `random` and `two_faced` in turn. A run's number is its seed.

The faults came from outside the machines. A *power loss* kills every process and drops unsynced writes. An *empty disk* is the same, with the
folder removed before the restart. A *destroyed* machine never answers again. *Loss* is 5% each way, with a 20 ms round trip and jitter.
A *slow disk* does 200 operations a second. No machine was rebooted on its own disk, and none was started by ssh: neither was available.

## Rehearsals

| run | commit | faults | verdict | cause |
|---|---|---|---|---|
| 10 | 75ca37e | nine, of every kind but a destroyed host | **broken**: durable | the keyring |
| 11 | 75ca37e | the same | inconclusive | the rejoin |
| 18 | 75ca37e | ten in 7 minutes; meant for 30, and stopped for the fixes | inconclusive | the rejoin |
| 19 | 75ca37e | none; 192 controllers on 2-core machines | stopped after 588 rounds, as it chose a slowdown of 4.9; verdict not kept | |
| 29 | 75ca37e | none; 64 controllers, `--watch` | held | |
| 30 | d72f8b1, nearly | twelve, six of them power losses | inconclusive | steal time |
| 31 | the same | the same | held | |
| 40, 41 | the same | none | inconclusive; held | steal time |
| 50, 51 | eb2da0c, nearly | nine, and in 50 a destroyed host | held; held | |
| 60, 61 | the same | none | held; held | |
| 70 | the same | none; 10,000 controllers on 16 hosts, slowdown 9.8 | held | |
| 80, 81 | the same | host 0, or host 1, destroyed as the liars began | held; held | |
| 90 | bf4e770 | seventeen, overlapping, with pauses of 7 s | held | |

"Nearly" is that commit before a rebase. No run isolated an honest node.

**The keyring: a real loss of an isolation.** One controller came back from a power loss and trusted a liar, though its store held the
isolation whole. The launcher filled the shared tables of public keys while the workers started, on the belief that nobody checks a signature before
the first round. But a controller checks its stored records as it loads them. Against a table of zeros the record failed, and was dropped.
Only islands late in the list were hit, so no small test saw it. Workers now wait for the tables. The first guess, a write lost in the power loss, was wrong.

**The rejoin.** 126 controllers caught up at once on a machine that was already busy, and some had no row for 34 rounds. A wider allowance would also
have excused slow code. Instead they now start in turn, 6 rounds apart on each core and within 100 in all. The launcher logs each turn before it
comes, and a `restart` ends there. That costs a rejoining controller 45 rounds on average.

**Steal time.** Run 40 had no fault and was inconclusive. `/proc/stat` showed why: the hypervisor took 41% of one machine's time, up to 230 ms of one core at once;
the other fifteen lost 0 to 25%. The monitor ran on another core, or seemed to wait for one, which is just what slow code looks like. So the earlier
gap "at 86% load" was probably not overload either. The kernel's count is now a witness: a core that lost half of 10 rounds. A steady 40% excuses nothing.

**The slowdown counted a third of the load.** The workers took 26% of the cores, while the machines were 30 to 80% busy with the tunnels, the
kernel's network and steal time. Between machines, the warm-up now counts all that. It chooses 1 or about 1.4 here, where it always chose 1.
The two changes went in together, so what each gains alone is not known. Before them, 2 of 4 runs were inconclusive; after them, 0 of 8.

**Also mended.** With six of eight logs uncollected, `hold`, `stale` and `durable` were called wholly judged. A controller without records now leaves `judged`.
Such a run still exits with 0, since a lost host counts as a crash, and it names the hosts. `inject` now works on any host, which passes the event to host 0 to be numbered.
The independent check found two verdicts on one neighbor in one round, of which `gather` now keeps the last. Its three other complaints were its own mistakes.

## The counted runs

Ten groups of 8 machines ran side by side. Each five shared one random draw of kinds, times and places, with every kind once. Each run shuffled its
own list of hosts, so host 0 was hit as often as any. So the 30 faulted runs have six schedules, not thirty. The destroyed hosts were drawn too, except that
run 122's host 0 was chosen in place of three drawn ones, as there were no spare machines.

| runs | commit | rounds | faults |
|---|---|---|---|
| 110 to 119 | 0ff383d | 11,000 | nine; and a host destroyed in 118 and 119, and in 111, where it was replaced |
| 130 to 139 | 0ff383d | 3,000 | none |
| 140 | 0ff383d | 1,500 | none; 10,000 controllers on 80 hosts |
| 120 to 129 | 12e4172 | 10,000 | nine; and in 122 host 0 destroyed and replaced |
| 150 to 159 | 12e4172 | 1,100 | none: they started out of step, so the planned fault was not sent |
| 160 to 169 | 12e4172 | 5,500 | nine, and a partition over the end; and a host destroyed in 160 to 162 |
| 173 to 179 | 12e4172 | 1,100 | as the liars began, one every 2 rounds: a pause (173, 174) or a power loss |
| 183 to 189 | 12e4172 | 1,500 | the same liars, and two hosts destroyed; from 185 on under loss; 183 with `--watch` and `inject` on another host |

The build called 12e4172 was made before a rebase: it is 1892cea with that one change. Runs 150 to 159 and 173 to 189 had `--slowdown 1.5`.

| run | verdict | slowdown | rounds to isolation: median, most | `agreement` judged | rounds missed | CPU, µs | checker's findings |
|---|---|---|---|---|---|---|---|
| 110 | held | 1.4 | 1, 62 | 76% | 0.02% | 180 | none |
| 111 | **inconclusive** | 1.4 | 1, 24 | 73% | 0.02% | 174 | yes |
| 112 | **broken** | 1.3 | 1, 3 | 76% | 0.05% | 189 | yes |
| 113 | held | 1.4 | 1, 22 | 76% | 0.02% | 167 | none |
| 114 | held | 1.3 | 1, 2 | 75% | 0.03% | 172 | none |
| 115 | held | 1.4 | 1, 2 | 75% | 0.01% | 166 | none |
| 116 | held | 1.3 | 1, 3 | 73% | 0.02% | 161 | none |
| 117 | **inconclusive** | 1.3 | 1, 9 | 31% | 0.48% | 187 | yes |
| 118 | held | 1.3 | 1, 46 | 73% | 0.03% | 186 | none |
| 119 | held | 1.4 | 1, 8 | 74% | 0.02% | 174 | none |
| 130 | held | 1.3 | 1, 2 | 81% | 0.05% | 178 | none |
| 131 | held | 1.4 | 1, 2 | 81% | 0.05% | 209 | none |
| 132 | held | 1.3 | 1, 3 | 81% | 0.07% | 197 | none |
| 133 | held | 1.3 | 1, 7 | 68% | 0.59% | 186 | none |
| 134 | held | 1.4 | 1, 1 | 81% | 0.02% | 184 | none |
| 135 | held | 1.3 | 1, 1 | 81% | 0.04% | 170 | none |
| 136 | held | 1.3 | 1, 2 | 81% | 0.03% | 176 | none |
| 137 | held | 1.3 | 1, 3 | 80% | 0.10% | 191 | none |
| 138 | held | 1.3 | 1, 3 | 81% | 0.03% | 186 | none |
| 139 | held | 1.3 | 1, 2 | 81% | 0.04% | 182 | none |
| 140 | held | 1.4 | 1, 3 | 61% | 0.22% | 197 | none |
| 120 | held | 1.4 | 1, 2 | 71% | 0.07% | 183 | none |
| 121 | held | 1.3 | 1, 2 | 67% | 0.02% | 168 | none |
| 122 | held | 1.3 | 1, 76 | 66% | 0.03% | 186 | none |
| 123 | held | 1.4 | 1, 6 | 71% | 0.03% | 181 | none |
| 124 | held | 1.4 | 1, 3 | 71% | 0.02% | 182 | none |
| 125 | held | 1.3 | 1, 59 | 69% | 0.02% | 175 | none |
| 126 | held | 1.4 | 1, 34 | 70% | 0.01% | 179 | none |
| 127 | held | 1.4 | 1, 3 | 70% | 0.03% | 175 | none |
| 128 | held | 1.4 | 1, 2 | 66% | 0.01% | 182 | none |
| 129 | held | 1.3 | 1, 11 | 69% | 0.02% | 181 | none |
| 150 | held | 1.5 | 1, 12 | 5% | 0.01% | 178 | none |
| 151 | held | 1.5 | 1, 3 | 28% | 0.01% | 180 | none |
| 152 | held | 1.5 | 1, 5 | 0% | 0.01% | 190 | none |
| 153 | held | 1.5 | 1, 4 | 0% | 0.00% | 177 | none |
| 154 | held | 1.5 | 1, 1 | 2% | 0.01% | 190 | none |
| 155 | held | 1.5 | 1, 10 | 27% | 0.01% | 176 | none |
| 156 | held | 1.5 | 1, 3 | 25% | 0.02% | 190 | none |
| 157 | held | 1.5 | 1, 2 | 20% | 0.01% | 176 | none |
| 158 | held | 1.5 | 1, 13 | 1% | 0.00% | 195 | none |
| 159 | held | 1.5 | 1, 11 | 8% | 0.00% | 190 | none |
| 160 | held | 1.3 | 1, 33 | 48% | 0.03% | 172 | none |
| 161 | held | 1.3 | 1, 35 | 48% | 0.01% | 166 | none |
| 162 | held | 1.4 | 1, 2 | 49% | 0.01% | 190 | yes |
| 163 | held | 1.4 | 1, 2 | 52% | 0.01% | 169 | none |
| 164 | held | 1.3 | 1, 8 | 51% | 0.03% | 184 | none |
| 165 | held | 1.3 | 1, 78 | 46% | 0.03% | 177 | none |
| 166 | held | 1.3 | 1, 2 | 45% | 0.02% | 166 | none |
| 167 | held | 1.3 | 1, 63 | 46% | 0.06% | 173 | none |
| 168 | held | 1.3 | 1, 19 | 46% | 0.01% | 177 | none |
| 169 | held | 1.5 | 1, 18 | 48% | 0.20% | 187 | none |
| 173 | held | 1.5 | 1, 2 | 15% | 0.04% | 187 | none |
| 174 | held | 1.5 | 1, 3 | 28% | 0.05% | 201 | none |
| 175 | held | 1.5 | 1, 1 | 30% | 0.01% | 179 | none |
| 176 | held | 1.5 | 1, 1 | 36% | 0.00% | 168 | none |
| 177 | held | 1.5 | 1, 2 | 25% | 0.04% | 188 | none |
| 178 | held | 1.5 | 1, 1 | 19% | 0.01% | 190 | none |
| 179 | held | 1.5 | 1, 2 | 34% | 0.07% | 197 | none |
| 183 | held | 1.5 | 1, 2 | 48% | 0.01% | 183 | none |
| 184 | held | 1.5 | 1, 1 | 48% | 0.02% | 191 | none |
| 185 | held | 1.5 | 2, 3 | 49% | 0.05% | 184 | none |
| 186 | held | 1.5 | 2, 3 | 46% | 0.00% | 169 | none |
| 187 | held | 1.5 | 2, 3 | 47% | 0.01% | 179 | none |
| 188 | held | 1.5 | 2, 4 | 48% | 0.00% | 183 | none |
| 189 | held | 1.5 | 2, 4 | 49% | 0.00% | 177 | none |

**The first ten faulted runs failed three times,** so that campaign was stopped, the kinds were mended, and twenty fresh seeds were run.

- **112: a verdict before its lie.** Two controllers, late after a pause, fixed their round as 2131 and 2132, and then read a lie sent in 2133. They rightly accused
  the liar, but by the records it was still honest. With a quicker disk that would have been a false isolation. A round now hears only what was read before it was over.
  No test on one machine reproduces it: the stall must fall between two system calls, and an attempt through a slow policy passed on the old code too.
- **111: a gap of 12 rounds on a fresh replacement.** Most likely all its controllers were dropping, at once, the datagrams that had queued during the start.
  They now do that before they report ready, and the host allows 0.3 s instead of 0.1. Run 122, the only replacement since, held.
- **117: one sample was 11 rounds old.** The network had stalled for about 10 rounds, which makes only 4 heartbeats overdue, and the rule wanted 6. The threshold
  had been copied from the other witnesses. Derived, it is 3.

**162: the checker was wrong.** Host 0 lost its disk, and 26 s later its backup was destroyed, so its first 1,552 rounds are gone. The next
53 survived. The judge leaves them out, as the verdicts that they follow from are lost. The checker judges them, and finds `hold` and `caught` broken there.
It read the lost `trusted` rows as `stale`. Removing a log's first ten segments on one machine gave the same finding on `hold`, and none once the checker was mended.
A `lost` fault now lasts from a log's first hole until the next restart, and a host fetches its old log back after an empty disk.

**187 counts one liar as uncaught.** Three neighbors isolated it within 2 rounds. The fourth's host was destroyed, and its log ends 2 rounds after the lie.
`caught` held. That liar began 24 rounds before the host died, and so is not among those below.

**A failure at the moment of attack.** 158 liars with a neighbor in reach began within 20 rounds of a host's last heartbeat, or of its pause: 117 on a clean network (median 1, worst 2),
and 41 under loss (median 2, worst 4). In 183, 184 and 186 the fault came too late for any.

**133** had no ordered fault, but 16 measured ones, and so `agreement` was judged in 68% against the virtual engine's 81%. That misses the aim of 3 points.
Nine times, samples to or from one host grew 11 to 18 rounds old, and each time ended the quiet of the islands that it touched. Its 6 to 10 round syncs ended none.
Only the first had a `silence`; the others had a weaker witness: three overdue heartbeats, or a stall of 5 rounds.

## Thirty minutes

Run 58, at eb2da0c before a rebase, with `--slowdown 1.5`: 120,000 rounds and 25 faults, of which ten were power losses, one with an empty disk. The last came after 23 minutes.
Host 0's folder was on a disk whose unsynced writes a power loss does not drop. It held, with rounds to isolation of 1 (median) and 3 (worst), and 0.01% of rounds missed.
The 134 other processes of a host held 2,138 MB, or up to 2,246 after a restart, and did not grow. A launcher grew from 57 to at most 94 MB, probably by its index of the segments.

**Its first verdict lacked 8 minutes of one host.** Collecting took over 60 s. Host 7, done early, was asked nothing more and gave up. It held the only copy
of the log that host 6 had lost with its disk. Three more hosts were called "still running", since the deadline passed during a long fetch and nobody asked again.
`gather --hosts` then found everything, and the run held again, with `durable` judged in 99.5% instead of 96%. The checker, given one island at a time because it cannot load
120 million rows, found nothing in that second folder; its comparisons with the summary were not run, and it ran out of memory on the first. The collector now keeps asking every host.
That mend is tested on one machine only.

## After the campaign

[witnessed-gaps.md](witnessed-gaps.md) made the rule for a gap stricter. Two more things changed.

**A replacement waits for its backups.** It had asked only those that had already greeted it, and for one second, so on a busy machine its plant
resumed from nominal. Now it passes over only a backup that cannot be reached.

**The launcher's memory.** Its index took 8 MB for an hour of one log, and now takes 1. That was not all of the 37 MB: each copy of a whole log in batches of 4 MB
left a launcher up to 21 MB larger, so a batch is now 1 MB. That last change was not measured. On one machine with 160 controllers, a launcher went from 105.0 to 105.2 MB in 5 minutes.

| run | commit | faults | verdict |
|---|---|---|---|
| 200 | 4db8a72 | six pauses, two empty disks (one under loss), an even partition | **inconclusive**: a race in the new witness, since mended |
| 201 | 1408533 | 15 pauses, seven power losses, three partitions | held |

The empty disks lost 22 and 24 rounds of rows, or 0.3 s. The checker was not run on these two.

Eight runs then followed at 85ca371, side by side. The four faulted ones had 4,000 rounds and one schedule, each with its own order of hosts: an even partition, a power loss,
a pause, a slow disk, an empty disk, another under loss, a clock step, and a partition over the end. No host was destroyed. The others had 3,000 rounds.

| run | verdict | slowdown | rounds to isolation: median, most | rows lost with an empty disk: clean, under loss | `agreement` judged, below virtual | CPU, µs | checker's findings |
|---|---|---|---|---|---|---|---|
| 300 | held | 1.3 | 1, 61 | 9, 21 rounds | | 147 | none |
| 301 | held | 1.3 | 1, 3 | 3, 22 | | 155 | none |
| 302 | **none in time** | 1 | | | | | |
| 303 | held | 1.3 | 1, 24 | 4, 41 | | 168 | none |
| 330 | held | 1.3 | 1, 2 | | 0.2 points | 137 | none |
| 331 | held | 1.3 | 1, 5 | | **3.6** | 166 | none |
| 332 | held | 1.4 | 1, 8 | | 0.8 | 157 | none |
| 333 | held | 1.3 | 1, 1 | | 2.1 | 156 | none |

**302** ended sooner than the others, so one host started again about 2 s before the end. Host 0 was still collecting 55 s later, when the machines were given back.
The likely cause, reproduced on one machine: a host whose first round lay past the end waited for all of `--wait` for workers that would never run.
Host 0 then gave its verdict late, and that host exited with 3. Such a host now ends at once. That has been tried on one machine only.

**331** had no measured fault but slow syncs, and the 3.6 points follow from the promises. A sync of over 10 rounds counts as a `disk` event, and any such event ends
its island's quiet. On one machine, a second of slow syncs under 32 controllers took `agreement` from 80.0 to 57.6% judged. A virtual run with the same syncs as `disk` events gave 57.6% too.
So the judge stays as it is. About 30 such syncs cost 3.6 points, and one stall of a disk that 126 controllers share can make as many.

## Random failures near the start and the end

About 300 runs on one machine, of 8 controllers on two or three hosts, had kills, empty disks, pauses, cuts, and reboots faked by another boot id and a torn log.
Two thirds of the faults were drawn near the first or the last round. No verdict was falsely broken, and three things were mended, each with a test.

- **A replacement that came after the end** took the run for somebody else's, and host 0 took it for still running. The verdict came a whole `--wait` late.
  Host 0 now tells a host that it is waiting for it, and that host joins and ends. This is a second way into run 302's delay.
- **Two replacements that met first** began a roll call of their own. Host 0 then heard of the run and rejoined, and the other was turned away.
  Now nobody gets a new run's nonce until every host has come without one.
- **Host 0, killed while it judged,** was advised to remove its folder. It is now pointed to `gather`.

Left as they are: a failure before round 0 ends the start, and a run whose end no host saw is inconclusive. A host that comes back after host 0 has finished waits for `--wait` and exits with 3.

The checker had two mistakes of its own. It took a row inside a measured outage for the next life's, and so for a lost isolation. And it averaged the islands' shares of missed rounds, which was NaN for a lost island.
It now also reads one island at a time, so it checks 30 minutes whole, in 102 s.

## On small machines

The hosts had 4 cores, half as many as before, and these runs took 53 core-hours. Runs 402 and 410 to 416 are of `8219328`. The others are of `c021cb2`, from 453 on with the longer warm-up below.
Runs 402 to 442 had `--slowdown 2.8`, so that faults could be timed; the others chose their own. The runs without a fault had 3,000 rounds, and the short faulted ones 1,071 to 2,286.
In those, 42 liars began 3 rounds apart around one host's failure, and the other 21 throughout. Two trials with 192 controllers on three hosts came first, and held.

The number after a fault is the host's index. *Even* is a partition into halves, and *alone* cuts one host off. From 411 to 430, and from 470 on, the last of three or four faults lay over the end of the run.
The hosts that were destroyed in 402, 410, 417 and 424 were replaced.

| run | faults | verdict | slowdown | rounds to isolation: median, most | `agreement` judged | rounds missed | CPU, µs | seconds from the end to the verdict |
|---|---|---|---|---|---|---|---|---|
| 400 | none | **inconclusive** | 1.6 | 1, 14 | 80% | 3.12% | 156 | 6 |
| 402 | 25, in 30 minutes | held | 2.8 | 1, 1 | 89% | 0.00% | 166 | 147 |
| 410 | pause 0, destroyed 0 | held | 2.8 | 1, 3 | 64% | 0.14% | 190 | 12 |
| 411 | power 0, alone 2, loss, power 4 | **inconclusive** | 2.8 | 1, 2 | 30% | 0.23% | 197 | 5 |
| 412 | empty 0, pause 4, loss, even | held | 2.8 | 1, 9 | 26% | 0.21% | 199 | 10 |
| 413 | pause 4, even, one-way, power 6 | held | 2.8 | 1, 5 | 12% | 0.22% | 190 | 7 |
| 414 | power 0, empty 0, disk 4, empty 1 | held | 2.8 | 1, 6 | 26% | 0.15% | 187 | 5 |
| 415 | empty 0, power 7, clock 1, empty 3 | **inconclusive** | 2.8 | 1, 1 | 27% | 0.22% | 191 | 5 |
| 416 | pause 0, pause 3, alone 5, alone 5 | held | 2.8 | 1, 9 | 10% | 0.22% | 200 | 11 |
| 417 | destroyed under loss 0 | held | 2.8 | 1, 3 | 71% | 0.09% | 186 | 7 |
| 418 | empty 0, clock 0, empty 4, power 0 | held | 2.8 | 1, 2 | 25% | 0.12% | 196 | 4 |
| 419 | pause 0, loss, disk 0, power 3 | held | 2.8 | 1, 10 | 42% | 0.23% | 193 | 6 |
| 420 | power 7, even, one-way, even | held | 2.8 | 1, 1 | 12% | 0.10% | 191 | 9 |
| 421 | empty 6, power 0, loss, empty 0 | held | 2.8 | 1, 3 | 26% | 0.13% | 189 | 9 |
| 422 | pause 7, empty 6, alone 0, power 0 | held | 2.8 | 1, 12 | 16% | 0.15% | 192 | 5 |
| 423 | power 7, power 7, one-way, power 2 | held | 2.8 | 1, 3 | 21% | 0.19% | 192 | 6 |
| 424 | destroyed under loss 5 | held | 2.8 | 1, 4 | 71% | 0.05% | 177 | 7 |
| 425 | pause 5, loss, disk 1, empty 5 | held | 2.8 | 1, 3 | 42% | 0.10% | 184 | 5 |
| 426 | power 5, clock 4, loss, power 0 | held | 2.8 | 1, 2 | 38% | 0.08% | 190 | 7 |
| 427 | empty 0, even, pause 0, power 0 | held | 2.8 | 1, 2 | 16% | 0.07% | 179 | 6 |
| 428 | pause 4, empty 1, even, even | held | 2.8 | 1, 5 | 19% | 0.07% | 179 | 10 |
| 429 | power 0, power 0, loss, power 3 | held | 2.8 | 1, 2 | 27% | 0.01% | 181 | 7 |
| 430 | empty 4, disk 6, alone 0, power 7 | held | 2.8 | 1, 4 | 24% | 0.00% | 174 | 5 |
| 440 | destroyed under loss 3, destroyed under loss 5 | held | 2.8 | 1, 3 | 31% | 0.04% | 186 | 26 |
| 441 | power 6, destroyed 3, destroyed 7 | held | 2.8 | 1, 1 | 21% | 0.01% | 192 | 26 |
| 442 | destroyed under loss 1, destroyed under loss 5 | held | 2.8 | 1, 3 | 32% | 0.10% | 182 | 26 |
| 450 | none | **inconclusive** | 2.0 | 1, 9 | 81% | 0.43% | 170 | 7 |
| 451 | none | **inconclusive** | 1.6 | 1, 16 | 80% | 3.46% | 166 | 8 |
| 452 | none | held | 2.6 | 1, 2 | 81% | 0.08% | 177 | 8 |
| 453 | none | held | 3.7 | 1, 1 | 81% | 0.00% | 168 | 7 |
| 454 | none | held | 3.8 | 1, 1 | 81% | 0.00% | 163 | 6 |
| 455 | none | held | 3.7 | 1, 1 | 81% | 0.00% | 171 | 6 |
| 456 | none | held | 3.7 | 1, 1 | 81% | 0.00% | 161 | 4 |
| 457 | none | held | 3.7 | 1, 1 | 80% | 0.00% | 158 | 5 |
| 458 | none | held | 3.6 | 1, 1 | 81% | 0.00% | 154 | 6 |
| 459 | none | held | 3.5 | 1, 1 | 80% | 0.00% | 152 | 6 |
| 460 | none | held | 3.3 | 1, 1 | 81% | 0.00% | 143 | 6 |
| 461 | none | held | 3.6 | 1, 1 | 81% | 0.00% | 150 | 5 |
| 462 | none | held | 3.4 | 1, 1 | 80% | 0.00% | 148 | 6 |
| 470 | empty 0, loss, power 2 | held | 3.7 | 1, 2 | 24% | 0.00% | 183 | 4 |
| 471 | pause 3, even, empty 2 | held | 3.8 | 1, 1 | 12% | 0.01% | 180 | 5 |
| 472 | power 1, disk 1, power 0 | held | 3.5 | 1, 5 | 23% | 0.00% | 192 | 4 |
| 473 | destroyed 5, pause 0, partition | held | 4.6 | 1, 1 | 20% | 0.01% | 206 | 27 |

The checker found nothing in the 38 runs that held. In the other five it found the same missing rows as the judge, and in 400 and 451 also some rounds in which a node was not `ok`.
No run had a false isolation or a false alarm.

**400, 450 and 451: the automatic slowdown was too small.** The network's cost shows only in how busy the whole machine is during the warm-up. Its rounds were 10 ms, so
4 cores could show 40 ms of work at most, where a round needs about 75. On 8 cores that would just fit. Between hosts, a warm-up now allows 1 ms for each worker, in place of 0.25.
The choice went from 1.6 to 2.6, to 3.3 to 4.6. In the 14 runs since, the first 30 rounds lacked one row in all, where they had lacked thousands a run. What it now chooses on 8 cores is not measured.
The ten runs without a fault equal the virtual engine's `judged` for every promise, to 0.1 point.

**411 and 415: one slow machine, at the start.** It ran half of its controllers' first rounds, and one of them had a gap of 11. Steal time was under 2%, so nothing accounts for that, and the verdict is right to stay open.
In four of those seven runs the machine had said that it needed 3.5 to 4.6, though not in 415. These two were not run again, and only 470 to 473 had both faults and the mended choice.
So twenty faulted runs in a row with the automatic slowdown have not been shown on this source.

**The end.** In 17 runs a host started again between 5 s before the end and 2 s after it, and the verdict came at most 9 s after the end. A host that stays away costs the 20 s for which host 0 waits.

**Rows lost with a destroyed host,** from its log's end to the last heartbeat that any other host had: 0.08 to 0.32 s for five hosts on a clean network, and 0.20 to 0.45 s for six under loss.
At this slowdown a log has half the bytes a second that it had on 8 cores.

**A failure at the moment of attack.** 399 liars began within 20 rounds of one. 368 were isolated by every neighbor in reach: median 1 round, p99 3, worst 9. Thirty had no neighbor in reach.
The last, in 424, counts as uncaught like the one in 187: three neighbors isolated it in the next round, and the fourth's log ends there.

**Thirty minutes.** Run 402 had 64,286 rounds. Host 0 lost its disk twice, and its folder was on a disk whose unsynced writes a power loss does not drop. The first verdict had every log without a hole, and judged `durable` in 98.8%.
Memory is not quite flat. A launcher's resident size went from 105 MB to 114 to 121 on the hosts that never restarted, and was at most 128 on any. It grew by about 0.2 MB a minute, and otherwise in steps of 2 to 4 MB that were not traced.
The rest of a host's anonymous memory and page tables went from about 655 to 680 MB, or 700 after a restart: by 8 MB in the first five minutes and by 3 in the last.
