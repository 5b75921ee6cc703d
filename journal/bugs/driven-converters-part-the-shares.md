# Driven converters parted the true shares, or kept a bus outside its limits

The search found it. The bus that stayed outside after a load step has [its own entry](repeated-heavy-steps-break-safe.md).

The shares parted where driven converters raised the buses, and the filter gave up equal shares to save one. This was taken for a conflict, but the grid was only late: the mean was still 0.008 high, and came right later.
The wide fuzzer showed the same with no liar, after the start at a droop of 0.2 with narrow limits.

While the board shows a bus within a margin of a limit, and restoring the mean would relieve it, the lift is now up to three times as strong. An urge that began at 0.01 had broken honest grids with far buses.
This cannot replace counting the mean's error twice, which also acts in a deep sag: without that, two steps to nearly full load broke `safe` again.

The test is the kept case `three-driven-converters-fill-the-buses`.
