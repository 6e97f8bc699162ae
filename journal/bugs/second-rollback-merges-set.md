# Two rollbacks merged a set's members

**Found by** an independent tester, on a real node. The first rollback went to a record with an `Unknown`, and the second to one without. A saga stalled on its input, and was undone.

**Cause.** [An earlier fix](rollback-merges-members-of-set.md) compared a set's members only with the running builds, which may keep a field without declaring it. A restore was compared with none.

**Fix.** The whole history counts again. A lost field is excused only if every running build loses it too, since the deploy then makes nothing worse. A restore goes by the builds that ran at the backup.

**Cost.** None.

**Test.** `SchemaTest.unlessARunningBuildKeepsItInAnUnknown`. The check `second-rollback-merges-set` also tries the restore.
