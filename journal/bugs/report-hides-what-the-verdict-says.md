# A report was green over a failed gate, and showed zeros for a damaged run

A model that tested the pages in Chromium checked reports against their verdicts and tables.

A failed gate was not on the page; it is now the headline, also of the live page. A damaged folder showed 0 incidents and an isolated liar as not
noticed; it now gets no figures. The first screen showed the first violation of `safe`, whose cause cleared the controllers; the gravest incident now
stands beside it. The extremes did not say that they leave out start-up, or a current's sign. Spans outside the assumptions ended a round late.

The verdict keeps only the fleet's earliest violations, so the worst island could have none listed, and "summary.json has them all" was false. Such an
island is now judged again for its first ones, which costs its share of the judge's time. Each has a test in `tests/tools/report/test_report_truth.py`.
