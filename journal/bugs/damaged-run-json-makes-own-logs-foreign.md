# With `run.json` damaged, `gather` took a run's own logs for another's

A model that tested the operator's tools found it, in a run with an injected event.

Without `run.json`, the folder's scenario had to equal that of round 0, but it is rewritten as it was run. Now a live run is known by its keys. And a name in `run.json` counts only if its two copies there agree, or, where there is one, if the manifest does not show damage.

The test is `test_a_folder_knows_its_logs_without_run_json_though_its_scenario_was_rewritten`. It costs nothing.
