# A restored bill was paid by both its wallet and its fallback

**Found by** an independent tester, on a real node. The manual had listed it for reconciling.

**How it showed.** A wallet covered one of two bills, and a card paid the other. Repeated in the other order, two bills of 100 cost 300. Both completed, unlisted.

**Cause.** A saga in doubt stopped at its first applied try, and ignored the later ones that the lost cluster may have made.

**Fix.** It now waits there, listed with the later tries' keys, until an operator has reversed any that was made and dismisses the entry. See [work in doubt](../work-in-doubt.md).

**Cost.** Every such saga waits during a recovery. A fallback's work depends on the refusal's reason, so even one that goes to an object counts.

**Test.** `RestoredCoursesTest.aSagaWaitsWithItsFallbacksKeyIfItsFirstTryIsApplied`.
