# A launcher's memory grew in a long run on many machines

**Open.** A model that ran 1,008 controllers on 8 machines for 30 minutes saw a launcher go from 105 to 128 MB: by 0.2 MB a minute, and in steps of 2 to 4 MB.

The attempt to reproduce it failed. On two loopback hosts with 12 controllers, the launchers grew by 0.5 and 0.9 MB in 18 minutes. Their index of segments, at 56 bytes for each, accounts for 0.5.
The rest may need large segments or restarts, which that run had not. There is no test that shows it, and nothing was changed.
