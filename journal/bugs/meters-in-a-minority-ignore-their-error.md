# Meters in a minority kept their share estimates apart

The wide fuzzer found it, with noisy ammeters and a cut. A minority ignores an error that may be the ammeter's noise, as nothing anchors its voltage. So did its meters and its converters at a limit, by up to 0.06.
They stayed that far from the aim, and `range` kept each estimate near its own node's share.

Their moves change no current, so they no longer ignore it. The test is the kept case of this name.
