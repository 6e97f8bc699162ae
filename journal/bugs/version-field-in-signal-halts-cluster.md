# A document that began with `"@version": 1.1` halted every node

**Found** by an independent tester, whose handler passed a client's JSON-LD document to a saga.

**Cause.** The digits before the point were taken for Skald's version tag. Stripping it left broken JSON, whose fingerprint is taken on the loop. The message was committed, so each new leader halted in turn.

**Fix.** A tag is at most nine digits, followed by a comma or a brace. Stripping one therefore always leaves valid JSON, which also frees a cluster that already holds such a message. New documents
[can't be taken for tagged](document-with-version-field.md) at all.

**Test.** `MigrationsTest.aFieldThatIsNamedLikeTheTagIsOnlyData`.
