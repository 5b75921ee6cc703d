# The main job and its target

## The job

An engineer runs a fleet with attacks, bad links and crashes, every controller a real process at 10 ms
rounds, and gets a verdict on each promise with evidence. `gridsieve run tarnvale` is that job.

## The target

First, few rounds from a lie to its isolation, with no false isolation ever: a median of 3 and a p99 of
10. Then CPU for each controller and round: a third of tuned HELICS, and on toward the floor of a Python
process that only wakes and sends.

Where the two pulled apart, the first won. Every signature is checked because that keeps a forged relay a
proof (authentication-cost.md), and the census kept its pace because a slower one broke promises.

## The baseline

Commit 7363587, tagged `baseline`, is the first that does the whole job. Earlier ones ran Tarnvale live,
but a late plant followed commands of later rounds, and that broke `durable` in five of six large runs.
On 32 cores, in three runs, it held all seven promises with no false isolation, isolated at a median of 1
round and a p99 under 5, and took 166 to 169 µs.

Commit 7e27185 takes 156 to 168 µs beside it, which is no gain that three runs can show. The work between
them went into wrong answers.

## Why one round

A lie is proved by the first message that carries it, and a controller waits for its disk within the
round. So the figure is the network's: one round, and more only where a lie is lost or held up by a spike.
Passing proofs on would trim that tail, but needs a signature on every message (signed-quotes.md).

## Wrong guess

I planned for the controller's instructions to be the cost, and compiled it down to 15 µs. In a live run it
wakes with cold caches and costs several times that, and the census's signatures grow with the island. An
island of 64 is dear in a way that the virtual engine hides, since there one process checks each signature once.

The update rule is in update-rule.md.
