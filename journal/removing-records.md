# Removing records

Testers, who were models, found four ways in which a command destroyed what a run had confirmed. Each place that deleted had its own guess of whether that was safe: a host that has run no round is still starting, a folder without `records/` is new, a folder with a manifest has its verdict.

`runfolder/removal.py` now has all three removals, and each rests on a fact.

| what goes | when | the fact |
|---|---|---|
| What a first start has made | It was refused, or never got into its run | A list of the folder's files from before the start. The ledger's `refusal`, or the host's own disk, which has not voted. |
| Tables and tapes of an earlier gathering | A new draft is whole and synced | Its manifest |
| The logs and the ledger | The tables match the manifest | The ledger's verdict has been saved in that same step |

## Who may refuse a start

A host with other files, or without room, should stop a run at once, as the user is still watching. Later it must stop only itself.

| option | why not |
|---|---|
| No refusal for all: the host leaves, and the others take its islands | A typo in one host's files would cost a machine for the whole run, unnoticed. If all lack room, each would leave a ledger behind that refuses the next try. |
| Each host ignores a refusal once it has run a round | Spares and slow hosts would still obey it, and delete the votes and copies that the others' rounds rest on. |
| The refusing host first looks for rounds in the store | That is a race. |
| **Two notes, of which a ledger takes only one** | Chosen. It costs one entry, and no host waits for another. |

A host that finds its lack only after another has warmed up loses that race, and leaves alone. Limits are checked before any process is started, so that is rare.

My first version let a host that joins later skip the note. It could then have run rounds before a slow founder refused.
