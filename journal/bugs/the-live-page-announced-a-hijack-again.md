# The live page announced a hijack again, and a report hid the attacked island

Found by a model that tested 8f5c3ec1. Reinstating one of four liars announced the other three anew. In a fleet where every island passed a limit, the attacked one came 108th, with no word of its liar.

**Cause.** The rest of a hijack is listed as an event of its own. An island's worries replaced its liars.

**Fix.** Only planned and injected events are announced. A tile names both, and of equally troubled islands the attacked come first.

**Test.** tests/tools/watch/test_page_truth.py.
