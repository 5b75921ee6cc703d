# A stranger's manifest made `verify` read any file, or never end

A model that tested the records found it, with lines for `../pin` and `/dev/zero`. Listed names were joined to the folder unchecked.

A line must now name a record inside the folder, or the manifest is damaged. Looking for the same mistake found it in `scenario.toml`, whose `[[series]]` could name any file as its table.

The tests are `test_a_manifest_that_names_a_file_outside_is_damaged` and `test_a_folders_scenario_names_no_table_outside_it`.
