# The Java client took a key's mask for its string

**Found by** us, as what [the fix for records as keys](key-with-creator-is-misread.md) left. `Iban("NO93")`, whose `toString()` gives `**93`, was read as `Iban("**93")`, as on 0.4.0.

**Cause.** The client checked that a key would be written as it came. Most masks are their own masks, and so passed.

**Fix.** `ExactValues` changes each character in turn, and throws if it finds a second key with the same text. That proves that the text does not say which key it is, so no text that does is refused.

**Not covered.** A mask that only cuts the string short, or whose record refuses the changed strings. Only the node knows of those, and an answer has no place to say so.

**Cost.** A record of one string with a text of its own is made once for each character of a key, [up to a limit](search-for-masks-slows-large-maps.md). A program that displayed such masks must make the map's keys strings.

**Tests.** `HiddenFieldsTest.aKeysMaskIsNotTakenForItsString` and `aKeysOwnTextIsReadIfItHidesNothing`.
