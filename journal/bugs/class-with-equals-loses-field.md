# A class that is equal by its id was stored without its final fields

**Found** by an independent tester. An entity with `private final List<String> lines` got 200, and came back with no lines.

**Cause.** Two faults. Jackson 3 writes a final field that has a getter but does not set it, and we took it for a derived property and passed over it. `RoundTrip` would have seen the loss, but it
believed any class's own `equals`, and this one compared ids. Sets and maps' keys went by `equals` too.

**Fix.** `equals` is asked only of the JDK's classes and of enums. Everything else is compared field by field, including a set's members, a map's keys and the fields of a subclass of `ArrayList`. Refusing the class
would have been sound, but the lines were in the stored JSON all along, so final fields are now filled, and what 0.2.0 stored comes back whole. A client can set only those final fields that are collections.

The fallback beside it compared `toString` whenever `equals` said no. That let through a `Pattern` without its flags, and a `Date` cut to seconds by its `@JsonFormat`. It is now kept for the few classes that have no `equals`.

**Cost.** A class that caches something in a field must mark it `transient`, even if it has `equals`.

**Test.** `StoredValuesTest.aClassThatIsEqualByItsIdIsComparedByItsFields` and `textThatLooksTheSameDoesNotHideAChange`.
