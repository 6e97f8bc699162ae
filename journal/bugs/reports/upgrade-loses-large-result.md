**Harm** A confirmed result can no longer be read. The 410 does not quote it. A regression: 0.4.0 gives it.

**Promise** compatibility.md: what earlier releases stored opens whole.

**Trigger** A saga with no callback ended in format 4 with a result of over half a MiB, of a customized class whose annotations don't change its JSON, such as an ISO `@JsonFormat`. The application is unchanged, and has no migration.

**Seen** By a tester, on a real node. The control passes.

**Cause** `Stored.shownAs` keeps one form when both are equal. `LargeResults.mayLackClientsForm` takes that for a dropped clients' form, and `FirstAnswers.withClientsForm` finds no callback of that class, since the saga never had one.
