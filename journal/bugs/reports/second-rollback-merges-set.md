**Harm** A sound saga stalls on its own input, and is undone.

**Promise** upgrades.md: an accepted build "can finish all stored work".

**Trigger** No fault. Two members of a set differ only in an added field. The build is rolled back to one whose record has an `Unknown`, and then to one without it.

**Seen** By an independent tester, on a real node. The control passes.

**Cause** `Schema.unreadableBy(build, running)` counts the lost field only if a running build declares it. The middle build only keeps it in its `Unknown`.
