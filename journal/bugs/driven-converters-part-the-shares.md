# Driven converters part the true shares, or keep a bus outside its limits

The search found it. The filter gives up equal shares to save a bus, by more than the mean may yield.

**Open.** Both kept cases passed under some of the gains that I tried, and not under the final ones. There was no attempt aimed at them.

The expected failure is each kept case `three-driven-converters-*`.
