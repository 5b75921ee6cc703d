# A converter on a full disk keeps its true share apart

The fuzzer found it. The node may not move, and the others restore the voltage instead of matching it.

**Open.** [Following the frozen node](../last-kinds.md) mended half, and let any liar move the mean. There was no new attempt. The board's new `leeway` could carry such a shift.

The expected failure is the kept case of this name.

`test_such_a_write_breaks_no_promise` is another expected failure of this kind: a sync of 6 s across a load step. It passed before the gains were changed.
