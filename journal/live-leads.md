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
