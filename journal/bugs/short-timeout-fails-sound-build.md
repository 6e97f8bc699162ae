# A short `--timeout` made a sound build "not start"

**Found** when `DeployTest` failed on crowded cores. It upgrades with `--timeout=4`, to see a refusal soon.

**Cause.** The one option bounded both the wait for stored work and the run of the new main class that describes the build. A JVM that took over 4 s was killed, and reported as code that does not start.
With `--force`, the upgrade would then have gone ahead with no announcement.

**Fix.** That run gets a minute at least. The test is unchanged.

**Test.** `PreflightTest`.
