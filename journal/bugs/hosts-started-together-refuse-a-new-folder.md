# Hosts that started together on a shared file system refused their own new folder

A model that tested the hosts saw it in 13 of 110 starts. Host 0 decided that a folder which did not exist was not shared. A guest then made its part in it, and host 0 found it not empty.

A folder that does not exist now counts as one that holds only other hosts' parts. The test, `test_a_guest_may_make_the_folder_while_host_0_claims_it`, makes the guest come at that moment. It costs nothing.

A run on three hosts once ran no round in CI, and its folder was not kept. This race would give that, but nothing shows that it did.
