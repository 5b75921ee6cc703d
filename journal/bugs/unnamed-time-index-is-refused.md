# A time series as pandas saves it was refused

Found by a model that tested the reading of tables. The message quoted a row of data as the header. A title `Date,...` above the
header, and `%Z` in a format, were refused too.

**Cause.** The index has no heading, and a header was judged by its time column alone.

**Fix.** Failing a usual heading, the index holds the times; if it merely counts, `step_s` or `time_unit` must say so. A header
must also name a bus. Zone names are resolved by the profile's `timezone`.

**Test.** `test_a_time_series_as_pandas_saves_it` in `tests/scenario/test_misread_tables.py`.
