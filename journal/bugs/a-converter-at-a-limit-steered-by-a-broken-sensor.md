# With dynamics, a converter at a limit steered by a broken sensor

Found by two models that tested battery sites. An empty battery whose voltmeter read 0.1 high ended up charging at 146% of its rating. A full one whose ammeter read 0.3 high stayed `trusted`.

**Cause.** The first sample off a limit passed for a transient, however far it missed the droop line, and the node steered by it and by the next few. That threw the converter far out, or back to its limit, where the evidence is dropped.

**Fix.** Such a sample is unconfirmed, like a leap that only one sensor shows. The node waits until the miss has changed by half, or has been judged.
Of 300 sites with drawn biases and loads, 37 failed and 41 were unsafe with a cause. Now 12 fail and none is unsafe. None is newly broken.

**A wrong guess.** The tester blamed the steering *at* the limit. Stopping that too also ended the 41, but newly broke 42: the converter then never leaves its limit, so its voltmeter is never tested, and the false voltage stays in the mean.

**Open.** In the 12, the mean is off by up to 0.017. In ten the voltmeter reads low. At a ceiling the droop line allows any low voltage, and an idle line is no witness, so the false voltage stays in the mean.

**Tests.** "an empty battery's voltmeter", "the same behind an idle line" and "a full battery's ammeter" in `tests/attacks/test_attack_sites.py`. The expected failure is "one that reads low there".
