# An attack that only drops messages gets no verdict

**Mended.** A model that tested plug-ins returned an empty list from `tamper` for some neighbors. The run gave status 3, as the hijack "never sent a false value". That also turns a later break of `range` or `caught` on the same island into `inconclusive`. 0.4.0 does the same.

**Cause.** Only what is sent goes on record. So the judge cannot tell this attack from one that does nothing, which must not pass as tested.

**Attempts.** Each ran on six nodes, with a hijack from round 250 to 350.

| change | only drops | does nothing | silent for 50 rounds, then lies |
|---|---|---|---|
| none | status 3 | status 3 | isolated in 1 round |
| plug-ins need not lie, like `byzantine` | status 0 | **status 0** | isolated in 1 round |
| a withheld message marks the event as `sent`, like a driven converter | status 0 | status 3 | **isolated in 51 rounds** |

The second passes a test that tested nothing. The third moves `first_lie`, so attacks that work today would get a wrong time to isolation, and could fail their gates. Both are worse than no verdict, and neither was kept.

**Fix.** A withheld message is a claim without values. It sets no `first_lie`, and the judge takes it for a sign that the attack ran. The data set no longer shows such a message as sent.
Inferring it from the neighbors' `delivered` was not tried: a lost message looks the same there.

**Tests.** `tests/judge/test_silent_attacks.py`.
