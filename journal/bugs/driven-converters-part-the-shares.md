# Driven converters part the true shares, or keep a bus outside its limits

The search found it. The filter gives up equal shares to save a bus, by more than the mean may yield.

**Open.** The bus that stayed outside after a load step is [mended](repeated-heavy-steps-break-safe.md). The shares still part where driven converters fill the buses.
An urge that began at 0.01 cut that gap to a third, but broke honest grids with far buses.

The expected failure is the kept case `three-driven-converters-fill-the-buses`.
