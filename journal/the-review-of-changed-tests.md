# The review of changed tests

The work on 0.5.0 changed or removed many tests. A model that wrote none of it read each such change from 769293bb to 0cbc578a, and the whole change to the judge. The classes are model-labelled:

**a**: deleted with the code that it tested. **b**: replaced by one as strict. **c**: an intended change of behaviour. **d**: weakened.

## Weakened, and restored

Each passes in its restored form, so none hid a bug.

| test | what had been lost |
|---|---|
| `test_false_readings_follow_the_shape` | Its tolerance had grown tenfold, for the converter's lag. It now works that lag out, and has 10⁻⁵ again. |
| `test_a_faulty_node_sent_the_reading_that_its_neighbor_got` | It had 6 seeds for the 20 that showed the bug. |
| `test_a_detector_may_need_a_round_from_long_before_the_lie` | It had 700 rounds for 6,300. |
| `test_a_limit_that_comes_much_later_does_not_shrink_the_lie_before_that` | It was removed, but tests a result and not the old trials. |
| `test_but_a_script_may_generate_its_module_at_each_start` | The same. Only a policy's generated module was still tested. |
| `test_also_if_an_earlier_islands_plug_in_has_overwritten_its_file` | It was removed under another name, although it guards [a mistake of the new design](one-fixed-copy.md#what-i-got-wrong). |
| `test_the_mark_has_a_module_that_no_import_statement_names` | `runpy` had taken the place of a module loaded by its spec. It has both. |

## The others

| tests | class | reason |
|---|---|---|
| The 29 with `LONG_OUTAGE`, and those listed beside them | c | The marks are just those of [the list](held-means-that-it-ran.md#tests-and-scripts-that-are-to-get-their-0-back). Two of them freeze a run on one machine. Each takes 3 for an outage of any length, so none now notices a slower restart. |
| `test_of_host_0_and_its_replacement_only_one_decides` | c | It was an expected failure. Only one machine now decides, but the old host 0 still says `held` of a run that `gather` on its replacement settles as `broken`. |
| The harmless liars, the ends of a spoof that are no replay, and the suspect of `explain` | b | They keep the former attack, as `second_controller.py`, with the same limits. |
| What a `spoof` sends, who names it, its row in a sweep and in `check`, and its false voltage in `test_watch_fleet.py` | c | [A false share now looks like a load](consistent-lies.md). |
| `every-kind` of the second checker | c | Its spoof now ends. The former scenario stays as an expected failure with a known issue, and would also fail as expected if the two checkers disagreed on it. |
| Stealth's trials: their count, their haste, the roll call beside them, and copies of a program | a | Nodes [try nothing now](rehearsing-stealth.md). An injected lie against a slow detector that counts its calls has a new test. |
| `test_plug_in_reads.py`, the tests of `Writes` and `Reads`, and of files that only one host or worker has | a | [The fixed copy](one-fixed-copy.md) has their results, in `test_plug_in_edits.py` and `test_sweep_cluster.py`. |
| Edits that ended a run or a sweep, and workers that refused another version | b | The new tests ask that only the first version was seen. |
| The counts of a file's loads in a sweep and a search | c | Each run loads it for itself. |
| The case `event.share` of a varied table | b | Both shares give one checksum under `screened`, so it could never pass. Under `average` they differ, in either order. |
| Expected failures that became tests of a note or of status 3: a hang before a loss, work left to a server, rounding, a lie behind a full socket, a lost lie in an old folder, a break after a stop, and six hidden flaws | c | [Two worlds leave the same records](allowances.md), or the promise allows it. The verdict says so, and is no sharper. |
| `Load (furlongs)` | c | Its expected failure contradicted a passing test. It is still read as a name, so its known issue is back. |
| The sag beside a frozen converter | b | It stays an expected failure, by its incidents, since the judge now gives it a cause. |
| Spoiled records of `range` and `stale`, and lost islands | b | The judge allows less. |
| Sizes, spans, splits, repeating loads, a relay's wait, a plant's own loads, columns, words and an interval's bound | c | Each follows its feature. |
| A worker's import beside a thread: 60 s for 1 s | b | It was an expected failure, and the limit only ends a hang. |
| `.ci/run`, `conftest.py`, `machine_share.py`, `test_live_waiting.py` | b | Tests without a clock run in both environments, and each other in one. They are dealt out by name, and no name has a path or a version in it. No retry or limit changed. |

## Where the judge now excuses more

| excuse | what it costs |
|---|---|
| A cause by [the best case](true-causes.md), and `step` as a `spoof` or a `restore` begins or ends | `safe` still breaks, but the fuzzer passes such a run. That hides the sag above from it. |
| `section_minority` and `watchers`, and no low voltage or broken meter in a dead section | These come with splits. `watchers` can also apply to an island that is whole. |
| `untold_load`, `lost_lie`, and a machine without the votes | They turn `broken` into inconclusive, and never into `held`. |
| A load that a user's plant may have kept to itself also lifts the strict limit of `safe`, and some of `stale` | No doubt is given for those two. An inferred load lifted them before. |
| A `spoof`'s messages outside its lying rounds carry no plain lie | Nothing is due for them. |
| A hijack that only withholds messages counts as tested | Such a run can be `held`. |
| A restart on an older commit that rounds to a write that was out | It passes. |

## The second review: the switch to the ledger

Another model that wrote none of it read the changes to the tests and to the judge from f1b457b2 on. About 170 tests had lost their names by then. Of the unit tests that were rewritten whole, for joining and for orders, it compared only the names and some assertions.

### Weakened or dropped, and restored

| test | what it showed |
|---|---|
| No tables are taken from a folder without its manifest. | It was handed over and never ported, and **hid a loss**. `gather --hosts --island` sealed such a folder anew, which emptied its other tables. Mended. |
| A segment that rots holds up no other. | It went with the backups, and **hid a bug**. One damaged segment in a store ended the fetching of all later ones, and `gather` with it. Mended. |
| Two tests of `test_same_files.py` | New waits kept them out of the second after a plug-in's first write. With their old timing, a case that had been an expected failure still failed, and one that had passed failed too. The first is an expected failure again. |
| The advice of `gather` as printed, no fetch without room, hosts that gather in turn, a stand-in beside a gathered folder, two parts of one run, and an hour's segments in a megabyte | They were dropped, although their code is still there. All pass. |
| The check of energy in `tests/together` | It skipped the rounds with a tripped line. It now takes those lines as open. |

### The others

| tests | class | reason |
|---|---|---|
| Backups, relays, votes for a stand-in, the order of offers, and dates of stores | a | Those that old logs still need are in `tests/legacy`. |
| Those that had `LONG_OUTAGE` | b | They ask for status 0 again, and the mark is gone. |
| `test_between_hosts.py` waits for 20 confirmed rounds, where it waited for 20 by the clock. | b | It was run with the old timing too. The only failure that came of that was a new bound of 20 rounds. |
| One host of two gives no verdict and obeys no stop. Two of three that leave, or lose their disks, end the run without one. | c | That is the price of a majority. Several tests got a third host or a `--store` for it, so two hosts on their own disks are tested less. |
| In strict time, a host that is frozen over a stop runs until its thaw. | c | A new case in time that waits has the old limits. |
| Higher loads and ohms in `test_spoiled_safe.py` and `test_whole_verdicts.py` | b | The causes now need a proof. The old values of the two limits' tests stay as cases that must have no cause, and so does the old line. |
| `test_best_case.py` no longer switches the best case off. | a | `overload` cannot be given without it now. |
| `no-majority-lifts-a-sagging-feeder` is an expected failure. | c | The controller is as before. The judge took its cause away, and a new test pins the rest of that verdict. |
| `unaccounted` may be 2·10⁻⁵ of the energy, and not 0. | c | Without dynamics it was 0 by its definition. The check against the lines' true losses is as it was. |
| A sweep's count of workers leaves out a shell. | b | It still asks for exactly two. |

### Where the judge excuses more

| excuse | what it costs |
|---|---|
| `misled`, beside two false watchers | It is the controller's own rule for being outvoted. It needs more liars than the assumptions allow, and the node's own word. It is wider than two worlds: it holds even if honest watchers outnumber the liars, and its test shows only that both worlds give a mark. Such marks are no longer false alarms in the 10 rounds after the assumptions are back. |
| The cause `step` for a trip | It let a lie pass `safe`. [That is mended](protection.md#the-judge). |
| The cause `held` for the trip of a liar's own converter | A lie in messages alone can trip that one and pass, while the voltage stays inside its limits. |
| An island may be away for 2 s in each takeover, and not in all together. | A run that is resumed often can be `held` with up to half of its rounds unrecorded. A load that steps in such a gap counts as run. [The first is mended](held-means-that-it-ran.md#how-much-takeovers-may-take). |

### Planted bugs

Each was run against the test files of its own code, and not the whole suite.

| code | planted | survived | has a test now |
|---|---|---|---|
| launcher and cells | 6 | 3 | 2 |
| restoring | 6 | 2 | 2 |
| orders | 6 | 1 | 1 |
| gathering | 7 | 4 | 4 |
| protection and its causes | 8 | 5 | 5 |

No test noticed a cell that starts its rounds before its first checkpoint is synced. One does now.
