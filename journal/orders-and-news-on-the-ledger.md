# Orders and news on the ledger

## The problem

Before [the ledger](the-ledger.md), hosts swapped sets of events, and an event counted once two disks had it. Two disks are no majority, so:

- Events that were given on two hosts at once were not checked against each other.
- Each start of a host numbered events as they came, and gathering renumbered its rows, observations and tape.
- An event that came too late was withdrawn, if that could be proved. Else the feed told of an event that never ran.
- A stop was decided twice: by each host, and again by gathering. News from after it had to be held back and taken back.

Eight known issues came from that.

## Orders

**An order is one entry, and the entries' sequence gives each event its index.** A host checks the event against all entered ones, and creates the next entry. If another order came first, it checks again. On one island no event begins before an earlier one, so a reinstatement only ever ends hijacks that are already listed. `Agenda` went from taking rounds back to appending, and the order book, its relay, the file of events and the renumbering went altogether.

The event still needs its round before it is entered, and only its islands' owners know where they are.

| option | why not |
|---|---|
| The owner picks the round as it obeys. | An event on two owners' islands would have two rounds, and the checks between a hijack and its reinstatement need the round. |
| An owner runs no further than a lease from its last reading of the ledger. | No event could be late, but every round would wait for the store. |
| The round comes from the owner's last segment. | That is a quarter of a second old, and the owner reads the ledger as often. So the lead would have to grow from 50 rounds to about 150. |
| **Ask the owners,** enter the event, and ask again, which makes them read the ledger. | Chosen. The lead stays 50 rounds. An owner that does not answer gets the third way, with 200 rounds. |

**A late event runs late.** Withdrawing it would need all its owners to agree. So one that is over when it arrives keeps its length from then on, as an event in a gap does. `inject` used to refuse an event that was saved late, although it then ran. Now it confirms it, and says when it begins. Only an island's last round can still keep an entered event from running.

Such an event was refused, yet stayed in the ledger and left the run inconclusive. Now an owner that has been asked for its round enters a note one lead before its end, after which the ledger takes no event for those islands. It reads all earlier ones as it does so. Owners that nobody has asked enter nothing, which saves a large fleet an entry for each host. No round waits for the note, so an owner that is cut off from the store can still miss an event.

The launcher names the round by which every worker has a late event. A plant that lags reads it sooner, and a line that so opened one round before its record broke `agreement` on a sound island. The record now takes the plant's own word.

A wrong guess: an owner whose cell had run its last round answered "too late". But a cell also ends when its islands are to move. It now answers so only at the scenario's end or after a stop.

A bug that a model found from outside, by injecting just after a resume: a starting cell keeps asking whether a stop leaves it any rounds. That question took new events off the book and logged them, and they were never posted if the workers had been briefed already.

**A stop names a round, and each cell decides.** A cell within three leads of that round ends there, so cells in real time end together. Any other ends one lead on. The ledger's `End` says where, so there is nothing left for gathering to decide.

## News

**Terminals, feeds and the page read confirmed segments, also their own host's.** One path serves one machine and many, and nothing needs an embargo. That costs one machine up to a quarter of a second, where it used to tell an isolation within 50 ms.

A confirmed segment can hold observations from rounds that it does not count yet, since a worker may be ahead of the slowest. So each isolation, mark and excursion waits until a segment counts its round. If the island's next epoch begins before that round, it is dropped.

Host 0 tells of the whole fleet, but must not download every host's rows. So it asks each writer for *glances* at its segments, and reads the store itself only for a writer that does not answer or is fenced. Both ways run the same function. That also tells what a destroyed host had confirmed and never passed on.

At first a host 0 that restarted read every log from its first segment. After all hosts had been replaced, that would have downloaded the whole run before the verdict was printed: at 14 bytes a controller-round, 12 GB for 10,000 controllers and 15 minutes. Now it reads only the last 40 segments of a writer that was there before it and does not answer. It reads nothing of a writer whose fence an earlier host 0 has outlived, since that one has told it. The live page still reads everything, since its feed and its marks rest on the whole run.

Planned faults are no longer logged. The reader works them out from the scenario, the rounds that count, and the round in which each epoch says that it had an injected event. So an event is told once, and only if it ran.

`explain` asks its host for a small run folder: the scenario, the keys, and the island's stores from its last checkpoint and the segments since. So it works on any host, and shows no store that a takeover would roll back. The stores that used to travel with each isolation are gone.

## Figures

One run each, of 192 controllers in 12 islands on 4 cores, with 24 injections of a load.

| | one machine | three hosts on loopback |
|---|---|---|
| From the request to the confirmation, median and worst | 7 and 25 ms | 46 and 190 ms |
| Events that began late | 0 | 0 |

A glance at a segment of 63 kB takes 0.2 ms for the news, and 6.7 ms with the rows that an open page needs. There are four segments a second.
