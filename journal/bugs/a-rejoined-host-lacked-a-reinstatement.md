# True isolations broke `stale` when a replaced host rejoined without a reinstatement

Found by a model that tested the hosts under faults, in 1 of 37 directed runs. Hosts 0 and 2 had confirmed a reinstatement. Before its round, host 0 lost its disk and host 2 was killed.
Host 0 rejoined through host 1, which lacked the event, so its liar went on lying until host 2 was back. `events` said that the liar had been reinstated on time, and four true isolations were called false.

**Cause.** An event whose round is in no log of its host is dated to that round. The check for a host that rejoins without an event looked only at those that an earlier start had logged as obeyed.

**Fix.** It now looks at every injected event that began before the host came back. The run is then inconclusive from the rejoin on.
That alone left the verdict `broken`: a failure of the simulator does not strike out a false isolation. The check now sets `unlisted_round`, as does a conflict of two injected events.

**Not chosen.** Dating the event to when the new start obeyed it would give a verdict in this run. But a host's last rounds die with its disk, so it may have obeyed there too, and a hit has only one start.

**Test.** `test_so_is_one_that_lacks_an_event_that_began_while_it_was_away` in `tests/runfolder/test_gather_injected.py`.

## The host still runs without the event (open)

`test_a_host_that_lost_its_disk_gets_a_confirmed_event_back` is expected to fail where the host reaches only one that missed the event. It then hears just what it would if nothing had been injected, and the silent host were lost for good. In that world it must run, so it cannot wait in this one.
Confirming an event only on all disks would mend it, and would let one lost host bar every `inject`.
