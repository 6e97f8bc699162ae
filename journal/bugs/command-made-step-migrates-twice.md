# A command's stored result was migrated again once the command had become a step

**Found** by an independent tester, on real nodes. A seller who was quoted 25 cents was credited 2,500.

**Cause.** We had [moved a command's result's version](command-result-stops-return-to-0.2.0.md) from its tag to its seal. The codec comes from the handler's present kind, and a step's looked only for a tag.

**Fix.** A step's result has a form of its own, which takes the version from a seal if there is one.
Our first thought was to have every message's codec do that. But clients' bodies are stored as they came, and may end in spaces. Only Skald writes a step's result.

**Cost.** None. A result that 0.2.0 stored has no version at all, so the changelog's step for those still holds.

**Test.** `StoredFormsTest.aResultIsNotMigratedAgainWhenItsHandlerChangesKind`.
