# After a rollback, the feed gives a field in its stored form

**Found by** an independent tester (a model). It is a sibling of [feed-shows-masked-part](feed-shows-masked-part.md).

**Harm.** One entry of the feed changed after a rollback. The birthday `"05-17"` became `"1990-05-17"`, with a year that no build had shown. A time that was a number became a string, and the tag `"kind"` became `"@type"`. A follower passes the year on, or can't read the entry.

**Promise.** `docs/finding.md` says that a build that lacks a stored field gives it "if the last build that had it showed all of it". [The fix](dropped-unknown-hides-field.md) is meant to leave out a field "of which clients saw a part, or another form".

**Trigger.** A deploy adds a state's field that has `@JsonFormat`, or whose type is a sealed interface. A node with the older build then leads.

**Seen** in 2 runs of 2. It passes with a plain date, and on 0.6.0 (one run), so it is a regression. The check is `checks/finds/feed-gives-stored-form`, which changes builds by restarting its node.

**Cause** (read). `ShownFields.hidesNothing` lets every `JsonFormat` and a named tag pass, and `StateReader.addToRecord` then copies the stored JSON.

**Siblings** (one run). A sealed interface with no tag gains `"@type"`. A map whose keys are records is an object before the rollback, and an array of pairs after it.

**Fix.** A field counts as shown only if clients get its stored form. So it has no `@JsonFormat` and no map that is stored as pairs, and it is tagged just where storage tags it, and in the same way. Any other is [left out](feed-misjudges-lacked-fields.md), as in 0.6.0.

**Left.** A time is given in its stored ISO 8601 spelling, which has no seconds or fraction if they are zero. It is the same time.

**Tests.** `StateReaderTest.aFieldThatWasShownInAnotherFormIsLeftOut` and `aPlainValueIsStoredAsItIsShown`.
