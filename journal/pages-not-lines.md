# A cold round pays for pages, not for lines

This continues [what a live round pays for around the controller](around-the-controller.md). The largest gain came from [shifts](shifts.md).

## The account

*Busy* is a Zen 5 beside other programs, with 256 controllers on 4 cores and a floor of 37 to 42 µs. Each column is one profile at `da428222`, in µs for a controller-round.

| | at rest | `squall` | the least possible |
|---|---|---|---|
| kernel, with the return from the sleep | 37 | 38 | The floor. Sending takes 19, receiving 6, and the sleep 10. |
| the prefetch | 7 | 8 | 2: a calm round uses 480 lines, and a C program fetches 720 adjacent ones in 3.3 |
| compiled Python | 11 | 16 | |
| the interpreter's and the C library | 5 | 8 | |
| signatures and tags | 4 | 7 | |
| the commit's thread | 2.8 | 3.0 | One sync in 48 rounds. A third of it is the virtual disk's doorbell. |
| launcher; plants; judge; monitor and fork servers | 2.1; 1.9; 1.7 to 3.1; 1.0 | 2.8; 1.9; 3.3; 1.1 | |

I then timed the prefetch's parts with the cycle counter: 1.2 µs for the stack and the list, 1.4 for 27 pages of libraries, 1.4 for only ten pages of `malloc`'s, 0.7 for nine others, and 4.7 for the 56 of the controller's own heap.
Some 300 more lines on a dozen pages cost only 0.3 to 0.6 µs. So my earlier rule, that only fewer lines can help, was wrong.

## What each change gained

*Quiet* is an EPYC with 960 controllers at rest on 12 cores, three runs each in turn, and a floor of 42 to 44. Runs of one build differ by a tenth there.

| change | gain |
|---|---|
| The heap moves to physically adjacent pages before round 0: it is collapsed into a huge page, which is then split and trimmed. AMD's processors give such pages one entry of the TLB. | Busy, its prefetch went from 4.7 to 3.0 µs. Quiet, 100, 106 and 99 µs became 91, 103 and 95. It takes 1 to 7 ms, so a restart goes without. |
| Blocks of up to 32 kB lie in that heap, not 8, so that a round needs no page of `malloc`'s | Quiet, 91, 103 and 95 became 88, 95 and 94. That is within the noise. From the former 2.5 kB, it costs 0.2 MB. |
| A ring of the spool starts over whenever it is empty. Before, every 51 rows took a new page. | Page faults in 100 rounds: 2.0 to 0.2 at rest, and 4.3 to 1.5 in `squall`. They had 0.4 µs of a profile. |
| A plant appends its row from its own buffers | With the last row, plants went from 2.6 to 2.0 µs. |
| The compiled library is padded to fill its last huge page | Not timed. Its code had just outgrown 4 MiB, and the linker puts the hot part last. |
| The list of objects asks for each class only once whether it is used | Not timed. A walk took 1 ms. |

The first, third and fourth together took a busy `squall` from 94.1 to 91.8 µs, in three runs side by side.

## What failed

Options of the prefetch were drawn anew at each wake, which shows 0.2 µs.

| option | result |
|---|---|
| Keeping the whole huge page | 1 µs better still, for 1.5 MB in each controller. That leaves no room under 7 MiB. |
| Prefetching the board's entries; its ranks and survey; its profile; the flooding's rows; longer frames | each from 0.3 better to 0.2 worse, in `squall` and `surge` |
| The same for the grid's tables; keys and peers; the heap's free blocks | 0.2 to 0.6 worse |
| A line of each page of the libraries' own data | nothing |
| One line of each page table first; the libraries' pages first | at most 0.3 better |
| One real load for each page, to pace the prefetches | 2.6 worse |
| Native modules linked onto fewer pages | nothing |
| The tables of keys and of the base point on huge pages | 0.4 µs of a `squall` by profiles, and nothing side by side. Not worth 45 lines of C. |

I took the samples just after each system call for misses of the TLB. No prefetch moved them, so they are probably mispredicted returns.

A commit was left as it is. On ext4 without a journal, `fdatasync` also writes the inode, whose time has changed, and that is about a third of the thread's cost.
Only a mount option avoids it. The simulator's mark costs about 0.2 µs a round.
