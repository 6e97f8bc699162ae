# A refused final step is repeated under its key with another body

Found by an independent tester. It is a regression since release 0.4.0.

**Harm.** A service that binds a key to its first body rejects every repeat, so the saga stalls past its point of no return.

**Promise.** `docs/actions.md`: a saved key is sent again only with the same method, path and body, whatever an `HttpAction` now builds.

**Trigger.** A step after the point of no return is refused once, and its body varies, as with the time.

**Cause.** `Outcomes.outOfDoubt` calls `History.neverApplied`, whose `Trail.unapplied` drops the saved requests, though the call keeps its key.
