# After a rollback, the feed left out shown parts and gave masked fields

**Found by** us, as what [an earlier fix](dropped-unknown-hides-field.md) had left. Writing its tests found three more leaks.

**How it showed.** Under a build that lacked a field, the feed left all of a card out because its number was `WRITE_ONLY`. And it gave these, which no client had seen:

- a field that a hand-written accessor had masked;
- one that was `WRITE_ONLY` on the constructor's parameter;
- all of a date of which a pattern had shown the year;
- a hidden field that an `Unknown` had carried through one rollback, after a second.

**Cause.** A lacked field was given whole or not at all, by the annotations on its members.

**Fix.** The feed now copies a lacked value part by part. A shard's history marks where there are records, and of those only the fields that it knows as shown are copied. A list of what is hidden would have been shorter, but it can't name what an `Unknown` carries. A field is given only if that yields just what clients saw, since a follower can't read a record that lacks a part.

An accessor counts as plain only if its bytecode is the compiler's three instructions. Calling it on a sample would prove nothing, as a mask may depend on the value. `PlainAccessors` reads the class file itself: Java 21 has no API for that, and ASM refuses the files of each JDK that is newer than itself.

**Cost.** One read of each state's class files at start-up. An accessor that only copies its list now keeps that field out of the feed after a rollback. Nothing was timed.

**Left.** A field that only code can show stays out: the build that leads does not have that code. To wait for it would stop the feed for good after a rollback that stands. To store each state's shown form would run the serializers in every turn, and still miss the entries that the older build writes.

**Tests.** `StateReaderTest`, and `LackedFieldsTest.itHasTheShownPartOfAFieldThatWasPartlyHidden`. `itShouldHaveAFieldThatOnlyTheOtherBuildsCodeCanShow` is expected to fail.
