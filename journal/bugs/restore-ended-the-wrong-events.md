# Restore ended the wrong events

A model that tested grids found three cases. The rule is that a `restore` ends each event that names its node or line, and has no `until`.

| case | cause | now |
|---|---|---|
| With `--rounds`, it ended a trip whose `until` lay after the new end. | That `until` was dropped. | An event that can be restored keeps it. |
| It did nothing to an event with a `period`. | Each burst had an `until`. | The bursts end there, for the nodes that it names. |
| It healed a neighbor's cut. | It ended all cuts on its node's links. | Only a cut that names its node ends. |

A saved scenario lists the bursts, so a `restore` that has nothing else to do is left out of it. Else that file would be refused. Folders up to format 5 are judged by the old rule for cuts, as they ran by it.

The tests are in tests/scenario/test_restore.py.
