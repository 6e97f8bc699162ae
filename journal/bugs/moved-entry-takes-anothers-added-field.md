# A moved record took the added fields of the one that it replaced

**Found by** an independent tester who had been asked to break [the fix for added fields](added-fields-change-places.md). After a rollback, one payee got another's account number.

**Cause.** Records are followed by instance, but a value was only noted if it had an unknown field. A record from before the field was added so looked like a new instance, which counts as a changed form of the record whose
place it takes. The property test gave every record a hidden field, and so never met one without.

**Fix.** A turn notes every value that it reads. Until it meets an unknown field that is only a reference in a list, so ordinary turns walk nothing.

The tester also reviewed the rewritten `UnknownFieldsTest`. It had lost the case of a new item in front of a changed one, which now waits, and that is asserted again.

**Test.** `UnknownFieldsTest.aRecordThatHasNoneGetsNoneFromTheOneThatItReplaces`.
