# The report and the live page showed things that the records do not say

A model that tested the pages in Chromium found these. Each is mended, with a test in `tests/tools/report/test_report_truth.py` or `tests/tools/watch`.

| seen | cause | now |
|---|---|---|
| A zoomed chart drew an effect before its cause, and a liar's line vanished around its isolation. | Lines through the extremes of merged rounds. | [Bands](../bands-for-merged-rounds.md). |
| An island whose controller was killed from outside was "undisturbed". | The report read only the table of events. | Tiles, ring, timeline and list take the faults that the judge took, `--outside` included. The live page draws a node without rows as down. |
| Shares were 0.007 apart on a card and 0.73 on the island. | Both were true, of different rounds. | Each figure says which rounds it covers, in the terminal too. |
| "Every neighbor trusts it now", though all were down. With damaged verdicts, a liar's links were green. | No doubt on record was taken for trust. | Such a link is unknown. |
| 11 liars on the pages and 2 in the terminal. | Five places counted, some hijacks and some nodes. A tile also called a liar isolated that nobody could reach. | `tools/summary.py` counts nodes, for all of them. |
| The report stayed green after `verify` found damage, or took `--outside`. | `verify` never looked at it. | It is written again. A page from before the damage is kept, since it may be the last picture of what was lost. |
| The evidence opened on the oldest proof. Labels overlapped. The feed took no focus. A killed run's page gave no advice. | | The proofs since the reinstatement before that line come first. Both pages lay out events with one function. |

Who is hijacked is now worked out once for the live page and `explain` (`archive.hijacked_spans`). The judge keeps its own rule, which also knows of late orders.
