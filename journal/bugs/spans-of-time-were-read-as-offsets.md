# A profile's spans of time were read as offsets from UTC

A tester, a model, wrote a profile's hours as `06:00-07:00`. Each end was taken for an offset from UTC, so the rows lay two hours apart. An overload fell off the run's end, and the status was 0.

**Cause.** A guard against this existed, but looked only at ISO dates.

**Fix.** The ends are taken off before any format is tried, if there are more of them than a zone has offsets. That needs spans of one length, or without gaps. Others are refused.

**What failed.** The first try took off any ends that varied, and so would have misread a table of three real zones. The second dropped the old guard, and a tester, a model, showed that `2026-03-02 06-07` was then misread.

**Test.** `test_a_span_of_time_is_read_as_its_start`. It replaces the case that asked for the refusal.
