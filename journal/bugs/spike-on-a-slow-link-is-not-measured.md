# A spike that a link's own delay took over 10 rounds was no measured fault

A model that tested live runs gave a leaf's link a delay of 5 rounds, and spikes of 6. The leaf held, as `hold` demands, and `agreement` broke.

The weather adds the two delays. The list of long spikes looked at `spike_ms` alone.

It now adds the steady delay of a link that connects. A slower link is already judged as not connecting, and its spikes would only end the quiet.
The test is `test_a_spike_is_long_if_a_connecting_links_own_delay_makes_it_so` in `tests/judge/test_whole_verdicts.py`. Stored runs keep the `faults.parquet` that they have.
