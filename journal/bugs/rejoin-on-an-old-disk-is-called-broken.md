# A host that rejoined on an outdated disk was judged as if it had kept everything

A model that tested the hosts found it. A machine was put back after a spare had stood in, and `durable` broke for an isolation that only the spare ever had.

Any disk with a segment of the host counted as kept. A host now logs which start last ran on its disk, and how many segments of it are there. `gather` compares that with all the logs,
and records `disk=old` if the disk missed a start, or over a second of the last one, as a restored snapshot does. The host could not decide this itself, since its backups may be out of reach.

The tests are `test_a_restart_on_an_outdated_disk_is_measured_as_one` and `test_a_disk_is_old_if_it_missed_the_end_of_the_life_before`.
Segments were the wrong measure of age: see [what replaced them](gather-before-a-rejoin-hides-an-old-disk.md).
