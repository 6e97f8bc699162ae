# A rollback revived a null that 0.2.0 had omitted from a record with `@JsonFormat`

**Found** by an independent tester, on real nodes. A customer who had used a coupon had it again.

**Cause.** [The directory](rollback-revives-omitted-field.md) went by shapes to say that a build has every field. A shape stops at a customized or recursive record, and at its limit of lines. That is right for refusing builds, but here it took "can't tell" for "has them all".

**Fix.** A manifest also lists the fields of every record in a state that has a `@JsonInclude`, whatever else it has (`OmissibleFields`). A build must have all that any has listed.
That list outlasts a forced upgrade, which forgets the rest of the history.
Never sealing a state that has an opaque part was simpler, but it would have kept [added fields from their values](json-include-skips-added-value.md) in most such states.

**Cost.** If such a record loses its annotation, or a tagged one is renamed, states from 0.2.0 stay unsealed, and absent fields are read as that release read them.

**Test.** `StoredFormsTest.aFieldIsMissedEvenInARecordThatHasNoShape`.
