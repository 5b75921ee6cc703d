# An emptied store of format 1 broke `durable`

A model that tested upgrades emptied a store in a folder of 0.1.0, and `verify` said `broken`.

**Cause.** A store without one sound page counted as damage only if its host had failed. Any other is vouched for by the manifest, but format 1 has none.

**Mend.** Without digests, such a store is damage too. One that is cut short after its first pages already showed that by its own count of records.

**Test.** `test_an_emptied_store_of_format_1_is_damage`.
