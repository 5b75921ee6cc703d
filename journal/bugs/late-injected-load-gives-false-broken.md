# An injected load that reached its plant late broke `agreement`

A model that tested the hosts injected a `load` during a partition. The plant took it 450 rounds late, and `events.parquet` said so. The verdict was `broken` in that very round.

The judge took loads, limits and lines from the scenario, so the stir was over long before the step. Only the other kinds of event went by their recorded rounds.

It now hands each late event to its schedule in the round in which the plant had it, as the plant did. Moving the event's `at` would have been wrong: a late load still gives way to one that was planned for later.
The tests are the first two in `tests/judge/test_late_events.py`.
