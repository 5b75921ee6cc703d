# A replay of a liar's first message after a restart was isolated by nobody

A model that tested live runs found it, in 4 of about 150 random runs. That message quotes nobody, and [the proof](a-whole-replayed-message-is-not-isolated.md) began with a false quote.

A message is now also proof if it repeats one that was heard under another date, and does not go on from the sender's last. No honest node does the second. Neither sign serves alone:
an honest node without noise repeats itself, and a `spoof` breaks off as it ends. A new key clears the memory of the last message, as that may have been malware's.

The test is `test_a_replay_of_the_first_message_after_a_restart_is_isolated`. It still gets away from a neighbor that never heard the original.
