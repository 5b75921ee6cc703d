# `export` left a broken sensor's readings blank, which gave its label away

A model that tested the tools found the `sent_sensed_*` columns null wherever the estimates were, although neighbors received readings in those
rounds.

Filling in the plant's readings would have been wrong too: a controller that doubts a sample sends the last that it believed, and no table says which
those were. So for nodes with a `sensor` event, `export` runs the controller's own check over the plant's rows. Where that disagrees with the recorded
status, or no event is the cause, the cells stay null. It costs a Python loop over those nodes' rounds. The test is
`test_the_readings_are_those_that_a_neighbor_received` in `tests/tools/report/test_export.py`.
