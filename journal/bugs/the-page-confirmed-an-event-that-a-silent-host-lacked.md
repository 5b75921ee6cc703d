# The page confirmed an event, and did not say that its host was silent

A model that read the code suspected it, and I reproduced it on three hosts. With host 1 dead, the page's Inject answered "hijack in round 60" for a node of that host. The command `inject` adds that the event may begin late, or never.

**Cause.** The command and the page each worded the confirmation, and only the command read `silent`.

**Fix.** Both take that sentence from `Confirmed.caveat`.

**Test.** `test_an_injection_names_the_hosts_that_did_not_answer`.
