# `00:01.5` was read as 60.5 s, and `disabled = on` as in service

Found by a model that tested 8f5c3ec1. The first is a spreadsheet's format for fractions of a second.

**Cause.** A clock without seconds could have a fraction. `on` was always taken for the equipment's state.

**Fix.** Such a time is offered only as minutes and seconds, and a heading such as `min:s` raises the same doubt as `mm:ss`. Under a negative heading, `on` and `off` have two readings and are refused.

**Test.** tests/scenario/test_two_readings.py.

A later model found that my mend also took `2026-03-14 20:00.00` for twenty minutes past midnight. Minutes and seconds are now read only where they stand alone: `test_but_a_time_of_a_day_has_hours`.
