# A folder of format 1 without its claims seemed whole

A model that tested upgrades removed `claims.parquet` from a folder of 0.1.0. `verify` passed it, and `export` labelled no row as a lie, where there were 350.

Every release wrote that table, but the judge took it for optional and the archive threw away its read errors. Later formats have a manifest, which hid both mistakes.

The judge now requires the table, and `export` refuses a folder in which it cannot be read. I first mended only the judge, since `export` borrows its cases, but it drops their damage.
The test is `test_a_folder_of_format_1_needs_its_claims`.
