# A `Byte` or an `AtomicLong` with `@JsonFormat` could no longer be written

**Found** by an independent tester: a program that ran on 0.2.0 did not start.

**Cause.** `withFormatOverrides` gives null to ask for a new serializer. Jackson's `DelegatingSerializer`, which marks these numbers, tries to delegate to that null. The first guess, `createContextual`, was wrong.

**Fix.** The null is passed on. It costs nothing.

**Test.** `ClassMarksTest.aByteOrAnAtomicNumberMayHaveAFormat`.
