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

## Sound times that passed for spans

A model that tested this found `08:00 01-13` refused, and `Mar 8 03:00 -0400` beside `-0500`. 0.4.0 read both. Comparing the two releases on 1,840 ways to write four hours showed `Jan 13 2026 - 08:00` and `08:00 - 20260113` too.

**Cause.** Any two numbers with a dash at the end were taken for a span. And a time without a year was looked up in 1900, when no zone changed its clocks.

**Fix.** A span follows no other clock, and a bare number before a clock begins none. Dates without a year may fit a zone in any year from 2000 to 2027.

The opposite mistake showed on the way: `06:00-07:00 13.01.2026` was still read as an offset, in silence, since only the end of the text was searched. It is now refused.

A tester, a model, then lost the day rows of `8:00-20:00` beside `20:00-08:00`, and of `08:00:00-20:00`. In the first, the rows that are no ISO times were dropped, and the one end left fitted a zone. A zone must now explain two offsets. In the second the form decided, which it now does only where the rows do not fit together as spans. A start may also have a fraction of a second. The tests are `test_so_are_two_spans_a_day` and `test_spans_in_a_form_that_is_not_read_are_not_taken_for_offsets`.

That mend refused `08:00-05:00` beside `09:00-0500`, with a date or without, as the same tester showed. 0.4.0 read them. The ends were counted as texts, so one offset passed for two ends, and no zone explained two. They are now counted without their colons and last zeros.
Of 32 tables in one, two or three spellings, each is now read or refused as in 0.4.0. The tests are `test_one_offset_may_be_spelled_in_two_ways` and the next.

**Open.** Clock times with no date at all, whose negative offset changes, need a `time_format`. No zone can be checked without a date. Taking rows that share an end for offsets would read them, but also overlapping spans of two buses, and that in silence. So the refusal stays.

**Tests.** `test_a_date_or_an_offset_after_a_clock_ends_no_span`, whose last case is expected to fail, and the two after it.
