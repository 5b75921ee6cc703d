# Takeovers of 10,000 controllers on real machines

## The question that one machine cannot answer

The target is a fleet of 10,000 that loses a third of its hosts without notice, runs again within 60 s, is then given notice on all of them, and resumes on fewer, new ones.
One machine of 32 cores holds about 2,000 controllers at the wall clock's pace. Its trials of takeovers had a few hundred, and a dead host there resets its connections at once.

**With 10,000 controllers on 20 hosts and one S3 server, do the islands run again within 60 s, can every host save all within its notice, and is the verdict conclusive and equal to `verify`'s?**
Three things grow with the fleet, and show only at its size: the survivors start 3,500 processes while their cores are full, all hosts write to one store at once when they leave, and every host reads an entry for each takeover and end.
20 hosts of 8 cores are the fewest that keep the pace before the loss. The store has one more machine.
