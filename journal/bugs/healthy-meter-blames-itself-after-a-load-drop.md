# A healthy meter called itself `faulty` after a load drop, beside a small steady `spoof`

A model that tested the fixes found it. It came with the meters' check of their own voltmeter, in c7f7052, and broke `agreement` on 2 of 3 seeds, live too.

A converter spoofs its voltage by 0.01, and a meter is at the end of its line. At a high current, the room that `line_error` gives hides that offset. When the load fell, the room shrank and the two disagreed.
The meter's bus had truly moved while the liar's stayed, so the meter took the blame.

A move now counts only as far as the change in the line's own current does not explain it. The test is the fuzzer's case of this name.
A far end that [hides a move of its own bus](a-far-end-hides-a-sag-from-a-meter.md) can still mislead a meter.
