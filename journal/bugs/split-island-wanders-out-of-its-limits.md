# An island that was cut into halves wandered out of its voltage limits

A model that tested the controller found it, in runs of 12,000 rounds. Without a majority there is no lift, so nothing anchored the setpoints, and each noisy reading was integrated for a whole heartbeat.

A node with no lift now ignores a share's error within three deviations of the noise, so the island comes to rest. Its shares may stay that far apart.
The test is `test_two_halves_without_a_majority_stay_where_they_were`. Loads that move can still walk such an island, as far as the minority's urge near the limits.
