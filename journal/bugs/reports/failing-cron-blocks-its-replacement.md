# A cron whose event fails can't be replaced

Found by an independent tester. It is a regression: 0.4.0 passes.

**Harm.** A client mends a cron by setting it again, and gets 200. The new cron does not fire, and the old event goes on being retried. It stays listed with the old error. Seen in 2 runs of 2.

**Promise.** objects.md: using a name again replaces that schedule, and a schedule that fails holds no other up.

**Trigger.** Plain use. A cron's event has a value that makes its handler throw, and falls due before it is corrected.

**Cause** (read). `Schedule.inPlaceOf` takes a failing occurrence for a late one, and stores the new cron as its successor. That takes over only once the old event has been handled, which it never is.
