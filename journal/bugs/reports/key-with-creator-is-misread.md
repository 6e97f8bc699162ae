# A key that can be made from a string is misread

Found by an independent tester. 0.4.0 has it too: it is what the fix of `record-keyed-map-is-unreadable` left.

**Harm.** With no error, the Java client reads the key `Ticket("t", 3)` as `Ticket("Ticket[code=t, persons=3]", 1)`, and `Guest("ann")` as `Guest("Guest[name=ann]")`. Look-ups in the map then miss.

**Promise.** `values.md`: a key that is a record is the text of its JSON, and a record of one string is just that string.

**Trigger.** Plain use: a map's key is a record with a convenience constructor that takes one `String`; or a record of one string with `@JsonCreator` or `@JsonPropertyDescription`.

**Cause.** `CompositeKeys.isMadeFromText` leaves any such record to Jackson, which writes it with `toString()`, even if that is the generated one.
