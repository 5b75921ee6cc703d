# `held` means that the scenario ran

Models that tested runs on several hosts got `held` for an overload that fell into a host's outage, and for a day's scenario of which 0.02% was judged. They also got `held` and `broken` for one run.
An island's time is its host's wall clock, so an outage skips rounds of the grid. Until a run can go on from where it was, such a run has to be inconclusive.

## What an outage may take

The old rule looked only at an outage that lasted into the last 20 rounds. [The manual](../docs/verify.md#a-host-that-stays-away) has the new one.

| question | choice | why not the other |
|---|---|---|
| Is the limit of 2 s for each outage, or for all? | For all together. | A host that fails every 2 s would leave most of a run untested. |
| Does a load step count if it began in a short outage and outlasted it? | No. | The step itself is what tests the controllers, and they restart into its result. |
| Does another event count if an outage took only a part of it? | Yes; a hijack needs 50 rounds, or its liar's isolation. | With `--spread`, a host's failure is a real crash of some controllers, and most long events would meet one. |
| May an outage take one burst of an attack that has lied before? | No, though it could before. | In a folder, a burst cannot be told from an event of its own. |
| Is a crash of the last round unsimulated, if its signal came after the end? | No. | My first form said so, and made a run without any fault inconclusive. An event now needs a measured fault to be blamed on one. |
| Is a host away that left as the stop was given? | Not in an open-ended run. | A scheduler signals all hosts at once. Host 0 runs 50 more rounds, and a slow cell would count as away for all its lag. |

**Cost.** A killed host is back after 1.8 to 3 s in the tests, so nearly every restart of a plant's host now gives status 3.

## How much takeovers may take

On the ledger, the judge at first let each takeover skip 2 s, up to half of the run. It also never asked how long an epoch lasted, although `agreement` is not due in its first 200 rounds. So a made-up run that was resumed every 200 rounds was `held` without one such round.

| question | choice | why not the other |
|---|---|---|
| May all gaps together pass 2 s? | Up to a tenth of the rounds. | With 2 s in all, an hour's soak fails at about its tenth kill. With the 5% that holds for missing rows, so would a run of 30 s with ten kills. |
| When was too little judged? | If `agreement` was due in under a tenth of the rounds, and takeovers took over 1,000 from it. | Without the second condition, a trial of 300 rounds with one resume would be inconclusive. |

## One machine decides

Votes go by a host's index. So an old host 0 with one other host, and its replacement with the third, each had two of three.

| rule | outcome |
|---|---|
| `held` needs the end of every log. | No run that loses a host is `held`, even if that host had no plant. And two machines can still say `broken`. |
| A vote names a machine, and is kept on the voter's disk. | Right, but it needs a disk's identity and a way to admit a new one. That belongs to the ledger. |
| **A host 0 on a new disk has no vote, and `broken` needs votes too.** | Chosen. A host also gives its vote for a verdict to only one stand-in. |

With exactly half of the hosts, the first host 0 may still say `broken`, since no other can then have over half. So a run on two hosts keeps its status 1.
The cost is that a machine without the votes gives 3 for a break that it has proved. It names that break, and `gather` settles it.

One case stays. Hosts leave, and give host 0 their votes. It is then cut off and replaced, and they rejoin the replacement, which so has the end of every log. The old machine hears just what it would if they had left for good.

## Tests and scripts that are to get their 0 back

These tests have the mark `LONG_OUTAGE`. Where they ask for status 0, they take 3 if every reason is an island's outage, or an event or an isolation that it took. Delete the mark and its fixture to undo that.
I found them by running the tests once with the limit of 2 s, and once with 0.9 s, since a restart's length depends on the machine.

| file | tests |
|---|---|
| `tests/engine/cluster/test_between_hosts.py` | `test_a_confirmed_event_outlasts_host_0`, `test_a_replacement_for_host_0_displaces_no_event_that_it_has_not_heard_of`, `test_events_are_injected_while_host_0_is_away`, `test_a_host_that_is_frozen_over_a_stop_does_not_lengthen_the_run`, `test_a_host_that_has_left_rejoins_while_it_is_cut_off` |
| `tests/engine/cluster/test_deputy.py` | `test_if_nothing_broke_it_names_the_command_that_gives_host_0_up` |
| `tests/engine/cluster/test_many_hosts.py` | `test_a_host_rejoins_with_its_isolations` |
| `tests/engine/cluster/test_rejoining.py` | `test_a_second_run_of_the_scenario_does_not_join_the_first`, `test_a_replacement_for_host_0_that_got_no_answer_can_try_again`, `test_a_host_rejoins_after_a_gather`, `test_a_host_rejoins_although_a_file_that_names_its_run_is_damaged`, `test_a_replacement_may_have_another_address_than_its_name_had`, `test_a_host_that_wakes_after_it_was_replaced_at_another_address_is_told`, `test_a_judged_host_0_waits_for_a_host_that_it_cannot_reach`, `test_a_verdict_from_before_its_last_start_does_not_bar_host_0` |
| `tests/engine/cluster/test_same_files.py` | `test_the_log_of_an_earlier_run_bars_no_rejoin` |
| `tests/engine/live/test_live_cells.py` | `test_a_host_that_was_behind_rejoins_as_far_behind`, `test_it_goes_on_without_a_frozen_host_which_dates_no_verdict_before_its_lie`, `test_host_0_on_an_empty_disk_runs_its_rounds_though_the_others_have_ended`, `test_a_lagging_host_that_restarts_after_a_stop_runs_until_its_event_has_begun` |
| `tests/engine/live/test_live_custom_plant.py` | `test_a_replacement_with_an_empty_disk_has_the_batterys_charge`, `test_the_start_up_of_a_plant_that_starts_afresh_does_not_break_safe` |
| `tests/engine/live/test_live_one_machine.py` | `test_faults_from_outside_are_measured_and_the_promises_hold` |
| `tests/engine/live/test_live_signals.py` | `test_a_late_signal_counts_from_after_the_round_that_its_node_has_skipped_to` |
| `tests/engine/live/test_live_stalls.py` | `test_a_replacement_waits_for_a_slow_backup_and_resumes_its_plant`, `test_two_replacements_that_meet_first_do_not_begin_a_run_of_their_own`, `test_a_host_rejoins_only_once_it_has_read_the_injected_events` |
| `tests/engine/live/test_live_two_worlds.py` | `test_a_host_that_rejoins_awaits_the_orders_of_hosts_that_are_slow_to_answer`, `test_a_battery_is_not_refilled_in_silence_by_the_loss_of_a_disk` |

These changed in other ways:

| test | change |
|---|---|
| `Command.ends_soundly` in `live_rigs.py` | It works out the status by the new rule. |
| `test_if_nothing_broke_it_names_the_command_that_gives_host_0_up`, `test_a_host_rejoins_with_its_isolations` | They asked for `held` in the summary, and now pass over the same reasons. |
| `test_a_host_that_never_comes_back_is_lost_and_leaves_its_hijack_untested`, `test_a_hijack_due_on_a_lost_node_tests_nothing_and_makes_no_isolation_false` | There is a second reason. |
| `test_an_event_that_came_when_it_was_over_tests_and_excuses_nothing`, `test_an_old_mark_is_not_taken_for_one_of_a_fault_that_nobody_has_sampled` | Inconclusive, in place of `held`. |
| `test_no_gate_passes_if_an_event_was_due_on_a_lost_host` | 3, in place of 4. |
| `tests/judge/test_judge_lost_islands.py` | It tests the rule itself, on records that are made up. |

Of the testers' scripts for earlier bugs, I ran the 67 that have several hosts or concern live runs. These four ask for status 0 after an outage of over 2 s, and now get 3:

- `failed-rejoin-of-host-0-seals-its-folder`
- `gather-no-tables-keeps-held-although-the-late-hosts-log-is-broken`, in its setup, where host 0 has only half of the votes too
- `no-tables-names-a-dead-host-as-the-keeper-of-the-logs`, in its setup
- `rejoin-on-a-small-disk-is-admitted-and-ends-the-run`, also in its control

Copies of the last three that take 3 there pass. Status 0 is also asked for by the checker of the load script for many hosts.
