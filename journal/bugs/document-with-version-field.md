# A document that began with `@version` lost that field, or could never be read

**Found** by an independent tester, who kept clients' JSON in a `Keyed<Map>`.

**Cause.** Any JSON that began with `{"@version":` and a digit was taken for Skald's own tag, and the check on writing skipped that step.

**Fix.** The application's field is written as `"\u0040version"`. That is the same JSON to every reader, 0.2.0 and fingerprints included, but not the same bytes as the tag. It needs no new format, and code that strips
tags without knowing the type is right too. Putting a real tag of 0 in front would have shown in journals.

Documents that are already stored had to open as well, so a map, a tree or a state is not searched for a tag. That opened a hole: if a newer build turns the map into a record with a migration, the older one must still be barred.
States and collections' values therefore end with a space, the `Seal`, which every release's reader passes over. A sealed value's tag is always real.

**Cost.** One byte for each state and entry.

**Test.** `MigrationsTest.aFieldThatIsNamedLikeTheTagIsOnlyData` and `aMigratedRecordIsNotReadByABuildWithoutTheMigration`.

**Ended sagas.** A saga's result is shown without its type, so the tag was still stripped from old ones. The row says which format ended it: format 1 kept no times, and only
format 3 kept the plan's version. Format 1 had no tags and format 3 escaped the application's key, so both now give the right answer. Format 2 did neither. Asking whether some record of
today's build fits the JSON would be a guess, so such a result is refused, and the refusal quotes it. The test is `SagaEngineTest.anOldResultKeepsItsOwnVersionKeyOrIsRefused`.
