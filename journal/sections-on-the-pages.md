# The verdict's figures on the pages, and reclosings

## Where the pages parted from the verdict

A model that used the pages in a browser found twelve faults. The wrong figures had three causes.

- **A round was taken for one value.** With dynamics it has a least and a greatest. The charts kept the least, so a spike to 420.5 V was a dip to 382.4 V, and the live page read neither. Both now take the ends that the judge does.
- **A figure did not say what it lacked:** hijacked converters, thinned or lost rounds, or dead sections. `summary.left_out` now says it once, for the terminal, the report and `compare`.
- **News was kept as it first came.** The judge tells of a break while the incident still grows, so 1.51 s stood for 8.1 s. Such words now say "so far", and the verdict replaces them.

A proof lies in its observer's store, on that node's host. Fetching it on a click would fail whenever that host is away, so a host sends the store along with the news of the isolation.

## The current at a reclosing

Ohm's law on the recorded voltages cannot give it. They have steps of 4 mV at 1 kV, which is 4 A on a tie of 1 mΩ, and 4 kA on a coupler of 1 µΩ. The stated ohms are also up to 20% off.
So the current is what one side's converters gave beyond its loads. On a tie of 20 mΩ that agrees with the true ohms within 3%, with and without dynamics.
It cannot be had if three sections close a loop in one round. Nor does it have the surge between the capacitors, which is over within a round: that needs the plant to record the peaks of its lines' currents.

The lines' losses in the balance of energy are found in the same way. They match the true ohms to 0.001% of the energy without dynamics. With dynamics that failed: in 3 of 240 drawn runs the losses came out negative, by up to 4% of the energy, as the end of a round stands for all of it. There they now come from the stated ohms, and the rest is shown as unaccounted.

In 480 drawn runs, half with dynamics, batteries, relays or mixed makes and half with splits, the live page named the same buses as the verdict, and the same reclosings as the report. The chart reached the verdict's extreme voltages in all but one, where it fell 0.002 short.

## `restore`

It could have given the earlier event an `until`, as a reinstatement does to a hijack. But an injected order can reach the plant late, and the judge follows a late start, not a late end.
As an event that the schedule applies by itself, it is late in the same way for the plant and for the judge. It does not end a `cut`: each node would have to obey it, and the judge to know when each did.
