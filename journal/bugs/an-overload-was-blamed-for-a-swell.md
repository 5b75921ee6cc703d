# "Cause: overload" was given for an overvoltage at 4% load

A model that tested the controller saw it beside a find of its own. The one real converter had a broken ammeter and lifted the grid to 1.053. The healthy nodes were PV plants at night.

There were two mistakes. Converters whose floor is their ceiling are over one of them at any load, so they always had an overload. And an overload had no direction: too much load also explained a swell, and the two load flows could each show the opposite one.

An overload now needs a free converter with room between its limits, must go the same way in both flows, and explains only what lies that way. The first case has the cause `held`.
Of 400 fuzzed runs, one had an incident that went from `overload` to `held`, and no promise changed.

The tests are `test_an_overload_explains_a_sag_but_no_swell` and the one after it.
