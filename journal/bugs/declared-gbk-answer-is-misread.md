# An answer in GBK was read as UTF-8

**Found by** an independent tester. Three of four short Chinese names were garbled, though the service declared GBK.

**Cause.** Bytes that spell UTF-8 outranked the header, [on purpose](../first-day-faults.md), and many of GBK's pairs do.

**Fix.** The declared character set is believed, and only a byte order mark outranks it. This rule had broken in both directions, so it went, rather than gain a list of character sets to distrust.

**Cost.** A server that sends UTF-8 and declares ISO-8859-1 is read as it declares. Such an action must decode `answer.body()` itself, and such a webhook take `byte[]`.

**Tests.** `OutsideJsonTest.theDeclaredCharsetIsBelievedThoughTheBytesAlsoSpellUtf8` and `WebhookRoutesTest.anEventIsReadInItsDeclaredCharset`.
