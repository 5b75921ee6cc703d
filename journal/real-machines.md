# A verdict every time on real machines

[one-log-per-host.md](one-log-per-host.md) has the design. This is every run that put it to the test afterwards, and what had to change.

## Method

Rented virtual machines with 8 AMD EPYC cores and 32 GB, joined by user-space tunnels with an MTU of 1,500. Unless a row says otherwise: 8 hosts,
`--spread`, 63 islands of 16 (1,008 controllers) and the automatic slowdown. Each island has a load step and one liar; the liars
start one after another throughout the run, with `constant`, `offset`, `ramp`, `random` and `two_faced` in turn. A run's number is its seed.

The faults came from outside the machines. A *power loss* kills every process and drops unsynced writes. An *empty disk* is the same, with the
folder removed before the restart. A *destroyed* machine never answers again. *Loss* is 5% each way, with a 20 ms round trip and jitter.
A *slow disk* does 200 operations a second. No machine was rebooted on its own disk, and none was started by ssh: these machines offered neither.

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
