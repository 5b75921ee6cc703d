# Healthy nodes were `faulty` while their plant was away

A model that tested runs on two hosts found two cases, each with three false alarms and `stale` broken.

- A voltmeter was mended just before the plant's host failed. The node went on flagging its fault for 440 rounds.
- A meter restarted with an order on its disk, and flagged a fault that it never had.

A node dated its doubts of itself by its newest sample. With no samples that date stood still, and before the first it equalled the date that stands for "never failed".
While its samples are late, a node now goes by the clock. So one whose sensor is still broken becomes `stale` when its doubt runs out, and `faulty` again with the next sample.

The tests are `test_a_mended_sensors_doubt_runs_out_although_no_samples_come` and `test_a_meter_that_has_had_no_sample_doubts_no_sensor`.
