# A profile's spans of time were read as offsets from UTC

A tester, a model, wrote a profile's hours as `06:00-07:00`. Each end was taken for an offset from UTC, so the rows lay two hours apart. An overload fell off the run's end, and the status was 0.

**Cause.** A guard against this existed, but looked only at ISO dates.

**Fix.** The ends are taken off before any format is tried, if there are more of them than a zone has offsets. That needs spans of one length, or without gaps. Others are refused.

**What failed.** The first try took off any ends that varied, and so would have misread a table of three real zones. The second dropped the old guard, and a tester, a model, showed that `2026-03-02 06-07` was then misread.

**Test.** `test_a_span_of_time_is_read_as_its_start`. It replaces the case that asked for the refusal.

## Two spans a day

Another tester, a model, wrote `06:00-22:00` and `22:00-06:00` for each date. Two ends passed for a zone's two offsets, both rows fell on one instant, and the day's overload vanished.

**Fix.** Ends are no longer counted. If they differ, they are offsets only where one zone of the time zone database has each of them at its moment. That also settles a table of two rows. A start with seconds before an end without, as in `01:00:00-05:00`, is no span.

**Cost.** `01:00-05:00` beside `-04:00`, on a date on which no zone changes so, is read as spans if it fits, and otherwise needs a `time_format`. Two spans that are just a real zone's change of the clocks, on its date, are read as that.

**Tests.** `test_so_are_two_spans_a_day` and `test_two_rows_are_spans_unless_they_are_written_as_a_zones_times`.

A model that tested this found three regressions. An end of `00:00` was dropped as no offset. Many spans with seconds in their starts were read as offsets, so the form now decides only between two ends. And the very moment of a change of the clocks was refused with its old offset. The tests are the first above, and `test_four_rows_are_an_hour_apart_either_way`.
