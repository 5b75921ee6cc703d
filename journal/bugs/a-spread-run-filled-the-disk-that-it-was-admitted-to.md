# A spread run filled the disk that it was admitted to

Found by a model that tested the [traces of lost datagrams](../measuring-lost-datagrams.md). The check asked for 4.7 MB, the logs took 8.5, and the run ended with status 3. Release 0.4.0 counted too little as well, but logged 5.2.

**Cause.** The estimate counted nothing for links between hosts, whose ends trace each datagram.

**Fix.** It counts 32 bytes a round for each: at the start, at a rejoin, and before the logs are gathered. Three runs of 1,200 rounds logged this much beyond 10 bytes a controller:

| controllers | hosts | links between hosts | bytes for each in a round |
|---|---|---|---|
| 16 | 2 | 32 | 23 |
| 8 | 2 | 8 | 33 |
| 12 | 3 | 36 | 23 |

**Test.** `test_the_room_for_links_between_hosts_is_counted`.
