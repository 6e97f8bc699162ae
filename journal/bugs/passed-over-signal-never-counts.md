# A claim that came too early can't be made again with the same value

**Found by** an independent tester, on real nodes. A wait's condition took a claim only after a time. The owner claimed early, got 409, and got it again once the time had come. On 0.4.0 the second claim counts.

**Cause.** We [made every such 409 final](webhook-repeat-applied-after-deploy.md), and gave no upgrade step. We had assumed that only a deploy could change a condition's answer.

**It stays so, with an upgrade step.** A signal has no key, so a second claim is byte for byte a repeat. A sender that acts on the first 409, as by a refund, would otherwise have a late copy taken too.

**What failed.** We let the build that had passed a signal over judge it again. `WebhookRepeatsTest.aPassedOverSignalIsNotJudgedAnew*` then failed: a condition can change with a setting, in what looks like the same build.

**Test.** The check now follows the upgrade step, and numbers its claims.
