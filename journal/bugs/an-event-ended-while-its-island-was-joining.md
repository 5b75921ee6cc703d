# An event ended while its island was joining

**Seen.** In CI, a run was killed in round 132 of a hijack from 130 to 135, whose rows were lost. It was resumed in 132, and was inconclusive: the liar sent nothing in its three rounds.

**Cause.** An event ran late only if it had fallen wholly into the gap. But controllers need some rounds to join after a restart.

**Mend.** An event that began in the gap also runs late if it would end within the 10 rounds that a start may take.
