# The sink guessed the unit of an added field

**Found by** an independent tester. A deploy added two optional times to a message. One record became a dead letter, and in another 15 January 2027 was stored as 26 October 59008.

**Cause.** A task read the API's description once, and gave a field that it lacked Connect's milliseconds.

**Fix.** A field, variant or handler that the description lacks has it read again, unless it was asked for after the record came. A field that is still unknown gets ISO text, which has no unit.
Reading it for every poll would also cover a changed type, but puts a round trip before each poll's records.

**Cost.** One request for each poll that has a time in an undeclared field.

**Tests.** `DeclaredFieldsTest.aFieldThatADeployAddsIsLookedUpAndNeverGivenAGuessedUnit`, and the check of this name.
