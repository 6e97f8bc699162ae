# A resting step held up a wide stage beside it

An independent tester (a model) found it on real processes. A step rested for a day, and none of the 6,000 payments `alongside()` it was made.

**Cause.** All of a wide stage was cut into pages, and a page is turned only once all of it is applied.

**Fix.** Single steps and waits begin at once, beside the pages. A page must have the last places among the branches, so a later try of such a step takes the place of the refused one, whose key is freed first.

**Still open.** A step with further tries holds up the later pages of a stage that 0.4.0 had already cut.

**Test.** `WideFinalStagesTest`.
