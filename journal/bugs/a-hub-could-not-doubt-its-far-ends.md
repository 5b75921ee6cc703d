# A node with 32 links could not doubt all the far ends of its lines

A model that tested the controller read this in the code. A reading has 52 bits for doubts, and the neighbors came first. So with 32 links and over 19 other far ends, some false voltages went unreported.

The far ends now come first. What is dropped at such a hub is a doubt of a neighbor's setpoint, which that neighbor's other neighbors see too.
The test is `test_a_node_with_the_most_links_can_still_doubt_each_far_end`. It checks the list, and runs no attack.
