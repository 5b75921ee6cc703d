# A sweep's figures gave wrong reasons, and one colour two meanings

A model that tested the pages in Chromium read "none isolated" where there was no liar or no verdict, and "no step settled" with no step. Each panel
had one fixed reason. The ROC curves dealt colours afresh, tooltips gave the nudged x, and a time summed over islands did not say so.

The reason now follows from the means, and a policy keeps its colour. The tests are in `tests/tools/sweep/test_sweep_words.py`.
