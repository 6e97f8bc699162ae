# A setting filled a stored state's empty field

**Found by** an independent tester (a model), as a sibling of [setting-drops-first-values](setting-drops-first-values.md).

**How it showed.** A deploy added an optional cap to a record that the initial state did not hold, so stored states read it as empty. A setting then put such a record in the initial state, with a cap of 7. The stored states now had that cap too. Besides, an initial map whose keys came of the clock added to each shard's history at every restart.

**Cause.** Both had one cause. A shard went on collecting first values from every initial state, at whichever places it had not yet seen. So it could not tell a field that is new from a place that is new. The two earlier fixes had each added a case to that collecting.

| option | verdict |
| --- | --- |
| Have the check refuse a field that the initial state could give | No check comes before a restart with another setting. Any optional record may come into the initial state later, so nearly every nested field would need `@Added`. |
| Give no values through maps and optionals | That does least, but 0.6.0 gave them, so stored states would change at the upgrade. |
| Take values only when the state's shape is new | A deploy that adds some other field would take the setting's value for this one. |
| **Take a field's values once** | Chosen. |

**Fix.** A field's values all come from the first initial state that a shard meets with that field. The history marks the field's path as taken, with `*` for a map's key. At any place that this initial state lacked, the field has what its type gives: it is empty, or the state can't be read until `@Added` gives it a value. Only a forced build meets the latter. A required field outside any map has had no value till then, so it may still take its first from a later initial state.

**Cost.** One short entry in a shard's history for each field, and one walk over the type when a leader begins. A restart no longer adds entries through a map. Turns and reads run the same code as before. Nothing was timed.

**Tests.** `LaterInitialStatesTest` reads random states under 500 random initial states, with optionals, maps, sealed interfaces and recursion, and requires that none changes. `FirstValuesTest.aSettingThatFillsPartOfTheInitialStateChangesNothingEither`, and `anEmptyFieldStaysEmptyUnderFaults` in the seeded simulation.
