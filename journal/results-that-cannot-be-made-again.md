# Results that cannot be made again

The manual said that a verdict and a report can always be made again, and three places replaced or removed them without looking.
Thinning, damage and absent islands had each made that false. Models that tested 0.4.0 lost a result in four ways, mostly with status 0.

| option | outcome |
|---|---|
| Keep every file that is replaced | Not built. Each `report --island` would leave a page of over a megabyte in a sound folder. |
| Let each caller say whether rows are gone | Not enough. A `Run` that was opened before the damage has a verdict that knows of none. |
| Make the running judge's verdict a sealed record, and have `verify` give it | Not built. `verify` is worth having because it trusts no earlier verdict. |
| One function asks the folder, at the moment of replacing | Chosen: `runfolder/results.py`. |

It checks the manifest only if an existing file is about to get other content, so a run's first verdict and report cost nothing more.

Keeping the old file was not enough for a thinned run: `gather` would still have turned a gate that passed into an inconclusive one.
So the saved verdict stays in force if a fresh one agrees with it on each promise and has judged fewer rounds.
The first version overlooked the gate there, so an old pass could have stood against a fresh failure. A fresh gate must now agree, or be inconclusive.
That is safe only if the saved one is of the same records. A gathering therefore withdraws it whenever `run.json` changes in more than which tables were made.

A report ends with a digest of its verdict. Without it, each `report --island` of a thinned run would have kept one more page.

`verify` and `gate` still call a bound on a thinned figure inconclusive, as they judge from the rows alone.
