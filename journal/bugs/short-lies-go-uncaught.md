# A one-round lie that meets its observer's reinstatement goes uncaught

A model that reviewed the controller found it. A lie under the old key proves nothing, as the observer's own malware had that key.

**Open.** There was no new attempt.

The expected failure is `test_a_lie_of_one_round_is_caught_although_its_observer_is_reinstated_as_it_arrives`.
