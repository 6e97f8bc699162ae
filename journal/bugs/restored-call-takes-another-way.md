# A restored call could have its effect again, though it kept its name

**Found by** independent testers, from the manual's caveats and by reading.

**How it showed.** A call in doubt was sent unlisted though its action chose its request by a look-up, ran blocking code with keys of its own, or had a limit of attempts that the lost cluster may have used up.

**Cause.** A known key was taken to make any repeat harmless.

**Fix.** `Requests` stops a call in doubt before a new request that follows a look-up, and before its first blocking work. `Calls` stops one with a limit. Each waits for an operator,
even after `end-recovery --all`. An attempt that was stopped before any effect is not counted, since a failure would bar `--repeat` at a service with late effects.

**Cost.** Such actions wait throughout a recovery, even if the look-up only fetches an access token.

**Test.** `RestoredCoursesTest.aCallWaitsIfItsNameDoesNotMakeItsRepeatHarmless`.
