# A healthy meter calls itself `faulty` after a load drop, beside a small steady `spoof`

**Open.** A model that tested the fixes found it. It came with the meters' check of their own voltmeter, in c7f7052, and breaks `agreement` on 2 of 3 seeds, live too.

A converter spoofs its voltage by 0.01, and a meter is at the end of its line. At a high current, the room that `line_error` gives hides that offset. When the load falls, the room shrinks and the two disagree.
The meter's bus truly moved while the liar's stayed, so `MeterCheck` blames the meter.

No mend was tried. One might ask whether the change in the meter's own line current explains its move. The check stays, since it cut the misses of a broken voltmeter from 392 to 89 in 567 runs, and those need no liar.
The expected failure is the fuzzer's case `healthy-meter-blames-itself-after-a-load-drop`.
