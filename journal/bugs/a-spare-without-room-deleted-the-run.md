# A spare host without room made every host delete its records

A model that tested failing hosts found it. Four hosts ran three islands. An owner was killed, and the spare's disk had no room for its island. All hosts exited with 2 and removed their ledgers, logs and stores, with a break that had been shown.

**Cause.** A host may refuse a run's start for all, as when its files differ. Whether the run was still starting was inferred from whether that one host had run a round, which a spare never has.

**Fix.** The ledger decides. A host enters the note `under way` before its first round, unless the ledger has that or `refusal`, and no ledger gets both. [Removing records](../removing-records.md) has the design.

**Cost.** One more entry at the start of a run on many hosts.

**Test.** `test_a_spare_without_room_for_a_takeover_hands_it_on_and_stays`.
