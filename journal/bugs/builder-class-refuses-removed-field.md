# A builder's class with `ignoreUnknown` blocked every write if it was stored with a field that the build lacks

**Found** by an independent tester, on real nodes, with 0.2.0's data. So did a record that is stored through a `@JsonValue`, and with `ignoreUnknown` on the property, or `shape = ARRAY`, even reads failed.

**Cause.** The field was filed under the builder, which is no part of the value, and so counted as lost. Only a class's own annotation was heeded.

**Fix.** A builder's fields go to what it builds (`BuiltValues`), and are kept like any others. In the other cases they can't be kept. They are dropped, as 0.2.0 dropped them,
from a message or from a value that an earlier format wrote last. A value that this release wrote waits, since the field may be a newer build's.

**Cost.** To remove a field in those other cases now takes a migration.

**Test.** `IgnoreUnknownTest.whatABuilderSkipsIsKeptWithWhatItBuilds` and `whatCannotBeKeptIsDroppedOnlyFromAnEarlierFormatsValue`.
