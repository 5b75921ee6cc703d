# A profile that was added after `expand` erased a bus's generation

A model that tested the operator's tools found this, in 0.4.0 too. `expand` writes a bus that only generates as a negative load. A load profile that was added to that file replaced it, and 40 kW of PV vanished in silence.

Twice I had taught one more rule to read `only_generates`. Now such a bus is turned back into what the user wrote before any profile is read, and those clauses are gone.
The test is `test_a_profile_means_the_same_in_an_expanded_scenario`.

The same model then wrote a load into such a bus, and events for the island passed it over. The mark now counts only while the bus has nothing but a negative load.
