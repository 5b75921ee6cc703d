# A restart went on without rounds that were backed up, and the run was `held`

A model that tested several hosts found three forms. Each turned `broken` into `held`, without a note.

- A host came back on an empty disk before its backup did. Its batteries went from 8% to full.
- The same with `--spread`, beside a host 0 that was behind. It ran about 900 rounds again, and a false isolation that had been shown was gone.
- A host was replaced across a partition while it ran on with its backup. A confirmed trip and the break that it had shown were gone.

A fourth gave a false `broken`. The old machine carried out an injected hijack, its mates isolated the liar, and the tables had the isolation without the hijack. Such an isolation now proves nothing, as `test_a_start_that_ran_on_beside_its_replacement_may_have_had_a_liar` shows.

**Cause.** A start passed over a backup that did not answer, and logged nothing of what it had found. The gathering dropped all that an earlier start had logged from the next one's first round on.

**Mend.** A host on an empty disk waits for its first backup as for any silent host. Each segment says how far a backup had confirmed the log, which is also how far news was told. A start says how much of its log it had found. The gathering lists confirmed rounds that were run again, and rounds that a plant with memory has forgotten. Those islands are inconclusive.

**Why not every overlap.** A frozen machine that wakes after it was replaced logs a few rounds before it is told. No backup confirms those, nothing of them is shown, and the run is sound.

**Cost.** A replacement whose first backup is lost too starts a third of `--wait` later.

**Tests.** `test_a_battery_is_not_refilled_in_silence_by_the_loss_of_a_disk`, `test_a_log_says_how_far_a_backup_has_confirmed_it` and `test_backed_up_rounds_that_a_later_start_ran_again_give_no_all_clear`.
