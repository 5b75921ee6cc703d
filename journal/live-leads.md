# Leads on live runs that showed no bug

All runs were on two shared cores.

| lead | what was run | result |
|---|---|---|
| Live and virtual runs are damped differently. | Six islands of 16 (dense links, droops of 0.01 to 0.2, lags of up to 200 ms) with a load step, once virtual and twice live. | The mean voltage's summed error was 0.60 to 1.02 times the virtual one. Its overshoot was at most 0.0002 more, and up to 0.003 less. By reading, a live node can use a message of the same round. The manual now says so. |
| The brake may not work without the right to `nice`. | 64 controllers with every capability dropped: 3 runs alone, 6 beside 2 or 6 busy programs, and 7 with 4 or 16 that began in mid-run. Also the test that forces a gap. | All held, and the brake acted only in the test. |
| It brakes without need. | The same runs. | It never did there. Tarnvale's slowdown of 1.06 is what one brake costs, by arithmetic: 40 rounds' time, easing by a fifth in each round. At a gap of 9 nobody can know that it will end within two more. Tarnvale was not run again. |
| A mass restart nears a gap of 10. | All of 64 controllers restarted at once, three times. | The longest gap was 7. |
| The page's server grows with each injection. | 1,400 events through the page, on 16 controllers. | It went from 117 to 125 MB. |
| A hijack and its reinstatement can be injected in one round. | Six such pairs. | Each order came 12 rounds after its hijack, each liar was isolated, and the run held. |
| A load flow leaves incidents without a cause. | Fuzz seeds 88400233, 88400066 and 88100388, and 600 from 24600000. | Every incident has a cause. |
| On overloaded cores a kill from outside is dated late, which gives 3. | 48 kills in 8 runs of 14 controllers, beside 4 to 32 busy programs. | Each was dated within a round. The two runs beside 32 gave 3, as over 5% of their rounds were missed. |
| After a host lost rows, false isolations of its nodes are excused to the end of the run. | `test_a_hijack_that_was_lost_with_its_log_makes_no_isolation_false`, and reading. | They give 3 in place of 1, and never 0. A lost hijack may lie at any later time, and its node is not honest until it is reinstated. The doubt outlasts a reinstatement too, but such a run is inconclusive anyway. |
