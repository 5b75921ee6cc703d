# Where a large run's time goes

`bench/account.py` records each host from outside, and makes the tables below.

## The question that one machine cannot answer

Four hosts of 500 controllers on one machine of 32 cores end their rounds within 0.5 s of each other, and are idle for a quarter of the time. So one machine has no tail to explain.
On 20 rented hosts the slowest took up to [1.72 times the grid's time](ten-minutes-of-ten-thousand.md#the-second-series), and the hypervisor's steal did not explain that.

**At the full size of 10,000 controllers, why are the last hosts last: slower cores, more work, or waiting?** The answer decides between a cheaper round and placing islands by each host's capacity. It needs the 20 hosts, since the tail is the slowest of them.
