# A record of the initial state passed for a new one

**Found** by an independent tester, by reading. An older build that put a record of an immutable initial state in an entry's place gave it that entry's added fields.

**Cause.** That state is shared and not read, so its records were not noted as given to the handler.

**Fix.** They are noted.

**Test.** `UnknownFieldsTest.aRecordOfTheInitialStateDoesNotTakeTheFieldsOfOneThatItReplaces`.
