# Allowances that hide a flaw

**In 0.5.0** [four of these were narrowed by recorded facts, and the verdict shows the rest](../allowances.md). What follows is how it stood before.

A model that reviewed 0.4.0 listed allowances of the judge that nobody had tried to take back. For each I wrote a flaw that it hides, and then judged the stock controller without it.
**They are open.** So is [one of `hold`](a-slow-disk-excused-a-hold-for-good.md).

## In virtual runs

The flaws are in `tests/judge/test_hidden_flaws.py`. Each is found without the allowance's cause, and is an expected failure with it.
`experiments/stricter_judges.py` has the stricter judges and the draws. Seeds begin at 0, but at 4600000 for `usual` and 4700000 for `wide`.

| allowance | flaw | stricter judge | sound runs that it newly breaks |
|---|---|---|---|
| `range` is about reported estimates. | `follows_a_liar` | `sent_range` | 55 of 300 `usual` and `wide` |
| So is `agreement`, and the reports are eased. | `twitches` | `sent_agreement` | none of 600 `usual` and `wide`, 150 `noisy` and 89 kept cases |
| A mended node may report its own readings for 60 rounds. | `keeps_a_broken_reading` | `own_readings` | 8 of 200 `one_mended` |
| A live neighbor has 20 more rounds to hear of an isolation. | `hands_nothing_back` | no such rounds | 4 of 12 on a row of three, in which one end skips 10 rounds around the lie |
| A holding node has 20 rounds to commit once its disk recovers. | `commits_late` | `commit_at_once` | 4 of 600 `holding` |
| An isolation may take two syncs. | `waits_for_a_second_sync` | `one_sync` | 1 of 300 `usual` and `wide` |
| `faulty` beside a compromised node is not laid to lateness. | `blames_a_delay_beside_liars` | `faulty` | 48 of 100 `outvoted` |
| `agreement` covers 64 nodes, | `never_steers_65` | `size` | 1 of 24 `crowded`; none of 114 others, with up to 96 nodes or no fault |
| 8 hops, | `never_steers_9_hops` | `span` | 29 of 60 `long` |
| resting loads, | `never_steers_under_moving_loads` | `stir` | 16 of 300 `usual` and `wide` |
| and a compromised minority. | `never_steers_beside_half` | `minority` | 25 of 100 `half_lying` |

This shows that today's controller needs these allowances, and not that every controller must. I removed each whole, and tried no bound in between.

I had expected the sent estimates to break `agreement`, and they never did. That judge is still not in. The manual says that promises are judged on what `report` returns, so a policy may keep anything in its messages.

**The bounds of measured faults.** A real delay of up to 5 rounds leaves no fault, so `stale` misses a policy that blames it (`blames_a_delay_too_small_to_measure`). In a quiet island `agreement` still breaks.
A lower bound needs records that do not exist. For the other side, I ran 150 fuzzed seeds at 15% loss, and judged them as live runs in which that loss was not measured. None broke anew.

## In live runs with strict time

**A policy's start of up to 10 rounds counts with its crash.** So a start of 7 rounds gains it 7 more to agree: `test_a_start_of_7_rounds_gains_a_policy_no_time_to_agree`.
I ended each crash as the user's code starts, in one line of `gathering/hits.py`, and that flaw was found. Sound policies with starts of up to 8 rounds broke nothing in 6 runs, nor in 24 more whose 96 crashes I shortened in the table.
But the start then counts as missed rounds. A sound policy that restarts twice in 200 rounds was no longer real time, in both of two runs, which would fail a gate that passes today. So it is not in.

**Slow code can lose a lie in its own full socket,** and `caught` does not ask for it: `test_a_policy_that_sleeps_cannot_hide_a_lie_behind_its_socket`.
`run.json` counts each node's overruns, so I looked for a rule in those. But it does not date them. I ran a second world, whose node is slow once in round 10, and is stopped in the middle of round 36.
Both have one overrun, the same full socket, no fault, no rows for rounds 37 to 42, and a row for round 36 that is 0.7 s late. The second also has a late row for round 10, which a wait for a core would give too.
A rule needs the round of each overrun, which is a change of format.

## Where the records cannot tell

- **Rounding.** Estimates that are 0.0049999 and 0.0050001 apart leave equal rows. By where they lie between two steps, both are `held` or both `broken`. Exact records give each its own verdict. The tests end `tests/judge/test_rounded_rows.py`.
- **A brief lie in a folder of 0.3.0.** One that a real network lost, with no lost heartbeat, leaves the tables of one that the controller threw away. Both are `broken`. The tests end `tests/judge/test_arrivals.py`.

## Tests that had been changed

- The test of a judge's memory leaves out the interpreter's caches. It still fails for a planted leak of 400 bytes a segment, and for one of a path a segment. Run alone, it also passes with its old measure.
- [The test of a launcher's growth](the-growth-test-counted-a-backups-connections.md) still fails for a planted leak of a descriptor at each lost host.
- The test of a replacement for host 0 cuts a host off both ways. With the old cut in one direction it passed three times of three. That cut can let the order in, and then tests nothing.
- The limit of 20 controllers that wake together is the product's own, and [8 was measured against it](../shifts.md). I ran nothing for that.
