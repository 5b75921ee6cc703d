# A restart was dated after the node's first rows, and a sound run was `broken`

A model that tested 0.4.0 starved the fork server during a restart. `events` ended the crash in round 392, though the node had rows, and its reloaded isolation, from 374. The judge reset the node's marks in 392, and called `durable` and `caught` broken.

The fork server opened the new process's gate, and then read the round. The new process could take its core in between. It now reads the round, and logs it, first. A wake already did so, and a kill is dated by the node's own last round.

The controller had the opposite race. It dated its return, and only then asked time to wait for it, so losing its core in between left a gap. It now asks first.

This fits the false `caught` that was seen once under starved cores, which was not repeated. There is no cost. Stored runs keep the late date.

The test is `test_a_restart_is_dated_before_its_first_row`.
