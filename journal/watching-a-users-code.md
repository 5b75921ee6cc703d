# Watching a user's code

Live, a policy that adds nothing cost three times the built-in one on a busy Zen 5: 329 µs for 108 in strict time, and 314 for 100 where time waits.
I expected [the calls](calls-to-a-users-policy.md) to be most of that. About half was the watch that keeps [slow code from hiding](bugs/slow-code-hid-in-the-background.md).

| in each round | before | now |
|---|---|---|
| The controller notes its sleeps and its waits for a core. | It opened `/proc/ID/schedstat` through `io`, and called `resource` and `signal`. | The file stays open, and two native calls read the counts. |
| Its plant process or fork server looks for new threads and processes. | One file of `/proc` in each round, and the whole family in every fifth: 57 µs. | Nothing, while the kernel's newest process id stands still. CPU time is still read in every round. |

A family cannot grow unless some process starts, so the second change sees all that it saw. A process has its id a moment before `/proc` lists it, so two searches must pass at one id first.

| one run each of 202 controllers, with both changes and those to the calls | built-in | empty subclass |
|---|---|---|
| time waits, and nothing else starts processes | 107 | 136 |
| strict time, the same | 113 | 180 |
| strict time, beside programs that start some all the time | 110 | 200 |

**So a busy machine keeps the old cost of the search.** In strict time each fork server also wakes for each phase, twice if it has over a millisecond to wait.
On an idle machine, in three runs in turn with `a3b90305`, 500 controllers on 16 cores went from 258–302 µs to 126–138 where time waits: 1.35, 1.46 and 1.20 times the built-in policy.
In strict time they went from 291–309 µs to 181–218, which is still 1.8 times the built-in policy. **The target of 1.3 is missed there.**
The fork servers had two thirds of the excess in a profile of 202. One look for several phases would save most of their wakes, and was not tried.

## Not built

- **`/proc/loadavg` has that id too,** but lxcfs replaces it with one that is seconds old. Where `ns_last_pid` is missing, every search is made.
- **Ask each new id for its family's mark.** That would serve on a busy machine, but a setuid child does not answer, and ids that are not yet listed need a second look.
- **Look at a quiet node in every fifth round only.** That would count less of its work.

## Code that has started nothing

Most policies start neither a thread nor a process, and the watch still read their CPU time in every round. In a squall of 500 on 8 cores of a crowded Zen 5, the fork servers took 69 of a calm round's 181 µs.

The controller can tell from within, by four system calls at the end of each round: it has its two threads, has no child, has never reaped one, and leaves `SIGCHLD` alone. The last two are for a daemon, which is nobody's child by then.
While that holds, it says so on its page. Its plant process then skips it, and its fork server looks at all such nodes in one wake. Once it fails, the node is watched as before for the rest of its life.

| option | why not |
|---|---|
| Only ask whether it has a child. | A daemon forks twice within the round. |
| The controller reads the newest process id around its own round. | That is exact too, but a busy machine would again cause searches. |
| Begin the count of CPU time when the watch begins. | The first burst of work would lose up to a round. The count goes on from the time on the page instead. |

A controller also timed its policy in every round, for advice that is given in round 200. It now stops there. That is three system calls, and was not timed apart.

[The manual](../docs/performance.md#your-own-policy-and-large-islands) has the result. In strict time the ratio was 2.1 to 2.2 in [an earlier sitting](links-at-rest.md#against-a3b90305), and is now about 1.7. The two builds did not run in turn.
**The target of 1.3 is still missed.** Such a policy gets a message from each neighbor in every round, which is twice the datagrams of links at rest. Asking at each call whether a method is overridden takes about 0.9 of a virtual round's 11.6 µs, and was left.
