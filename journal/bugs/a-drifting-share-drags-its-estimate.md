# A share that drifted far from the aim dragged its estimate along

The wide fuzzer found it. An estimate's input stays near its node's own share plus the gap that the board shows. That gap is as old as the readings, so a node that had drifted since was clipped, and its neighbors were not.

The input may now also lie near the share plus a running mean of its own gap to the aim. Only a sudden gap is clipped, as was meant. The test is the kept case of this name.
