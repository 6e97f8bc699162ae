# An upgrade that was not forced could make the directory forget a migration

**Found** by an independent tester, by reading. If a node runs a build with a migration after another build has been announced, and that other build then runs everywhere, nothing remembered the migration.

**Cause.** The directory took any announced build that could not read its history for a forced one.

**Fix.** The announcement's row says whether it was forced. 0.2.0 ignores the field.

**Test.** `MessagesAcrossBuildsTest.aMigrationThatRanDuringARollIsNotForgottenUnlessThatWasForced`.
