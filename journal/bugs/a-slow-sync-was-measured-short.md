# A node that rightly stopped moving on a slow disk broke `durable`

A campaign of 548 live runs under random faults had three such verdicts. Each node had stopped moving in time, as one must whose sync takes over 50 rounds, but the judge had a shorter sync on record and demanded the commit.

In two, a `disk` event held the write for 30 rounds and the real disk for 30 or 48 more. The judge took the greater, and now takes the sum.
In the third, a crash ended the process 56 rounds into a sync. A sync is told every 10 rounds, so the log had 46. The most that a sync can have lasted now runs to the end of its process, if that came before the next telling was due.
My first guess was the throttled plant, which two of the three had. My first sum missed a write from the event's last round, as a model that tested it found.

The tests are `test_a_real_sync_adds_to_the_delay_that_an_event_gave_the_same_write` and `test_a_sync_may_have_gone_on_untold_until_its_process_ended`. All three folders now hold.
The cost: a sync that did end within 10 rounds before a crash or pause is given those rounds too, and one that begins within 10 rounds after an event's last write is given its delay.
