# Moved and read-only folders could not be used, and a typo ended a run

Models that tested backups and kills found these.

| what happened | cause | fix |
|---|---|---|
| `gather` could not read hosts' folders on a read-only mount, and blamed their logs. | SQLite makes a write-ahead log beside a database that it only reads. The error was dropped. | A database without such a log is opened as immutable. One that cannot be read is named. |
| A renamed folder of three hosts could not be resumed. | A guest knew its part only by the old `--out` in its label. | A part inside `--out`, or of the run whose ledger is there, is that folder's. |
| `gather --island` with a mistyped name exited with 2, but had ended a resumable run. | The name was checked after the folder was sealed. | It is checked first. |
| `run --resume` refused the folder that it had made itself, after a kill or a full disk in its first moments. | It knew its folder only by `resume.json`, which came second. | It may take a folder that holds only what it would write itself. |
| After a notice, `run` advised `gather`, which ends a run that could go on. | The advice did not ask. | It is given only for a run that cannot go on. |

**Open.** With `--data` on each host's own disk, a guest cannot see that `--out` has moved. It sets its part aside, and moving the folder back mends that.

**Tests.** tests/engine/cluster/test_keeping_records.py.
