# A map loses entries whose keys have the same `toString()`

Found by an independent tester. 0.4.0 has it too. The fix of `map-keys-are-misread` brought it back.

**Harm.** A read gets 200 with `{"ann":5,"ann":7}`, so a client silently loses an entry. A key that is spelt as the manual says gets 400. What is stored is right.

**Promise.** `values.md`: a key that is a record is the text of its JSON.

**Trigger.** Plain use: a map's key is a record that overrides `toString()` for display.

**Cause.** `CompositeKeys.spellsItself` leaves any such record to Jackson, though nothing can read that text.
