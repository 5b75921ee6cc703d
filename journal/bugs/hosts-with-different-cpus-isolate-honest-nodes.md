# Hosts with different processors isolated honest nodes for a "wrong setpoint"

A model that tested the controller found it. Nine equal converters on one busbar, spread over two hosts whose NumPy used different routines,
gave five false isolations from round 2, with no fault.

Each host inverted the island's admittance with LAPACK, and rounded the impedances to four digits to hide the last bits. Here the true value,
0.12375, is a tie, so the last bits chose the digit. The impedances are gains of the law, which neighbors redo bit for bit. Rounding only makes such a difference rare.
`lag` had the same flaw, as the C library's `exp` differs with and without fused multiply-add, and so did `volts**2`, which calls `pow`.

Commissioning now uses only operations whose result is defined: Gauss-Jordan elimination element by element, a product for the square, and `decimal` for the exponential.
Shipping host 0's figures would have mended the hosts, but not `explain`, which works them out again on any machine.

`test_control_commission.py` moves the results of `inv`, `solve`, `exp` and `pow` by a few last bits, and asks for the same figures. It did not run on two kinds of processor.
A plug-in's `rule` that calls such routines still has the flaw.
