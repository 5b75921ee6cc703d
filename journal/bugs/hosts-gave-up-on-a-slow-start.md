# Hosts gave up on one whose start was still getting further

We saw this while mending [the roll call on one machine](a-slow-start-failed-its-roll-call.md). Host 0 waited `--wait` for the others at each stage of the start, however well they were doing. The run then failed with 3.

Each host now counts how often one of its waits has seen progress. Host 0 asks the others for that count every second, and they ask for its own. A wait fails only once no count has changed for its time. Waiting for any host that answers would be simpler, but one whose launcher hangs still answers.

The tests are `test_all_hosts_wait_for_one_whose_processes_keep_answering` and the next.
