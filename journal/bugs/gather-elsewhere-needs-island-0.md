# `gather NEW_DIR DIR` failed if the first island of a virtual run had not begun

A model that tested the records found it. Only the first island logs the scenario, and islands start largest first.

The scenario now comes from the logs, or else from the first folder of the run that has it undamaged. Logging it with every island would have copied a fleet's profiles once for each.

The test is `test_a_new_folder_takes_the_scenario_from_a_part_if_no_log_has_it`.
