# A launcher's memory grew in a long run on many machines

A model that ran 1,008 controllers on 8 machines for 30 minutes saw a launcher go from 105 to 128 MB: by 0.2 MB a minute, and in steps of 2 to 4 MB.

A first attempt to reproduce it failed, as it had no faults. With 48 controllers on three loopback hosts, and one host killed eight times, the other two launchers grew by 9.5 MB in 17 minutes.
All but 0.4 MB of that came after the first kill, in steps. Python's own objects had grown by under 1 MB.

A fault has a whole log copied, in batches of 1 MB, by whichever threads serve those connections. glibc gives each thread a heap, and `malloc_trim` does not shorten any but the main one. So each thread kept the room of its largest message.
A process that serves other hosts now has one heap for all new threads, which Python's lock lets run one at a time anyway.

The test is `test_a_launcher_gives_back_the_memory_that_copying_a_log_took`: 16 connections left 39 MB behind, and now leave 6. The same run of eight kills now grows by 5 MB, and by about 1 over its last four.
Both runs had `tracemalloc` on, which is part of those figures. The index of segments still takes 56 bytes for each, or 27 kB a minute for two logs. The run on 8 machines was not repeated.

Those 5 MB are no leak. The same 48 controllers were run through 40 kills in 7 minutes, half of them with the disk wiped, and without `tracemalloc`. Resident MB of the two launchers that stayed:

| after so many kills | 0 | 1 | 10 | 20 | 30 | 40 |
|---|---|---|---|---|---|---|
| host 0 | 114.5 | 115.7 | 119.0 | 119.7 | 119.6 | 120.3 |
| host 2, the backup | 114.6 | 116.4 | 116.5 | 118.5 | 118.7 | 117.1 |

Both went up and down by 2 to 3 MB between kills, and neither passed 122. Threads and descriptors did not grow after the first kill.

`test_a_launcher_does_not_grow_with_the_failures_of_another_host` holds threads, descriptors and memory to that over eight failures of a small run.
