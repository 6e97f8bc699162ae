# An older build erased a newer constant if the enum's creator fell back only for higher numbers

**Found** by an independent tester, on real nodes. A gold wallet was `UNKNOWN` for good.

**Cause.** [The fallback](fallback-erases-newer-tag.md) is what the creator gives for nonsense, and our only number was negative. `values()[code]` threw for it, so the enum seemed to have none.

**Fix.** A high and a low number are tried, also as text, since keys are text.
This is still a probe, and a creator can be written that it misses. The rule with no probe is to refuse every spelling but the written one, and that would stop every alias and former name.

**Cost.** Up to three calls of the creator for a constant that is stored in another spelling.

**Test.** `FallbacksTest.aFallbackForHigherNumbersAloneIsFound`.
