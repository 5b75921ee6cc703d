# A trip that ran late was judged by its planned end

**Seen.** Seed 5016 of [the check of host faults](../host-faults-from-outside.md), one of 20 more runs after its last batch. A sound island broke `range`: "it recorded an asked share of 0.7146, but its converter was at no limit".

**Cause.** A `trip` was injected for rounds 957 to 972, and reached its owner in round 979. It ran until 994, and `events.parquet` said so. The judge's conditions of the plant moved a late event's beginning and kept its planned end, which was right while such an event was dropped.
So the judge saw no trip, beside a converter that flagged its limit. One machine is enough for that.

**Wrong guess.** The run had lost two disks under `--spread`, and I looked there first. The 15 violations began in the round that `inject` had printed as `begins`.

**Mend.** The conditions take both ends from the hit. The test holds an order back until its event is over. It fails without the mend for a `trip` and for a `limit`.
With the same delay, a `cut`, a `sensor` fault and two kinds of `hijack` gave no false break.

**Of the same kind.** The duty to catch a plain lie of a `spoof` ended in the event's planned round too. All rules now ask the hit when it lasts and when it lies.
A late hijack or sensor fault kept its planned beginning, in case its node had run on unlogged. It now begins in the first round in which its node may have run. For a helper, the other hosts' logs tell that.

**My first form was wrong.** It took the end of a killed owner's log for the end of its rounds. But rows and stores can be ahead of that, so a liar that was rightly isolated in the lost rounds seemed honest, and `stale` broke. The check of host faults found it in seed 3143.
