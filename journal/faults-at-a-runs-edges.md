# What was suspected of runs on many hosts, and is no bug

Each of these was a known issue or a lead. None loses a record or gives a wrong verdict.

| what happens | why it stays |
|---|---|
| A host that fails before round 0 ends the start on all. | The roll call fixes the ports and the pace, and no round has run. Going on would judge a fleet that the user did not ask for. The same command starts it again. |
| A run whose end no host saw is inconclusive. | No log says whether the last rounds ran. Its records gather, and a promise that broke in them is still `broken`. |
| A host that returns after host 0 has finished waits for `--wait`, and exits with 3. | It cannot tell a host 0 that has gone from one that is cut off. It names its records, and `gather` adds them. |
| Host 0 was once still collecting 55 s after a host had restarted just before the end. | Two causes were [mended](real-machines.md) before 0.2.0. Ten more such restarts on one machine each ended within 1.5 s of the last round, and random faults over the end have not brought it back. |
| A run on three hosts once ran no round, and its folder was not kept. | [Hosts that start together](bugs/hosts-started-together-refuse-a-new-folder.md) would explain it. That is not proven, but no start has failed since in over 150 runs under random faults. |
| A watched run of 1,008 controllers once did not end within 50 s on a busy machine. | That run has 2,000 rounds and its pace follows the load, so a slowdown of 2.5 alone would take as long. It was not kept. A like run on 4 cores, with no browser, slowed 7.5 times and ended 8 s after its last round. |
| Two virtual runs of one scenario have one name. | Their records are the same bits. The name covers profiles, plug-ins and the version, and [a mix of their logs](bugs/gather-takes-another-runs-stores.md) is refused. |
| Another process can take a run's lock, or its socket's name. | Tried, with the same user. A held lock refuses the run with status 2, and nothing is written. A taken name ends it before round 0, with status 3. Each end of the socket checks the other's user, so no order can be given or taken that way. |
| A host lost 75 rounds from long before its disk was destroyed (seed 9900119 of a tester's load script). | It had had no TCP for 250 rounds, so its disk had the only copy, and that was destroyed 0.24 s after the cut healed. The newest segments go first. The same faults repeat it (2 of 2), and with 1 or 2 s after the heal only its last moments are lost. The verdict names the rounds, and is inconclusive. |
| A store is not checked if a lost log may cover a wipe. | Those rounds are named as `gone`, so its island is inconclusive anyway. |
| In a shared folder, a guest's `gather --hosts` waits for host 0's. | They gather it in turn. Three that began together ended in 2 s, with one verdict. |
| A lost host whose stores 0.2.0's `gather --hosts` fetched is listed as restarted. | That release logged them just as for a host that came back too late, so nothing can tell the two apart. The status and the stores are the same. |
