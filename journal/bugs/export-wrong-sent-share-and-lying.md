# `export` gave a share that was not sent, and called a driven converter a liar

A model that tested the tools had a plug-in record each message. At a limit the table said 0.028 where 0.609 was sent: it took the plant's reading,
and the message holds the asked share. `lying` was true throughout a `drive`, whose true messages are recorded as claims to mark the attack.

`export/readings.py` now works out what the message held, from `asked_share` and `sample_age`. The claims of a `drive` are no lies. No table says
whether a plug-in attack that only drives changed its message, so that still counts as lying. The tests are
`test_the_readings_are_those_that_a_neighbor_received` and `test_a_driven_converter_does_not_lie` in `tests/tools/report/test_export.py`.
