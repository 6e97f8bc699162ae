# A worker's misspelled field stayed empty if its record had Jackson's annotations

**Found by** reading [the earlier fix](worker-result-is-silently-misread.md), which covered only plain records.

**How it showed.** `gift_note` for an optional `giftNote` gave an empty value, and the saga completed, if the record had `@JsonIgnoreProperties`, `@JsonNaming` or an unwrapped part.

**Cause.** Jackson's own reader makes such a record, and passes over unknown names unseen.

**Fix.** `Misspellings` notes the names in each such record's object. Just before the record is made, each field that Jackson did not fill is compared with them. So aliases, naming strategies and unwrapped records need no rules of their own.

**Rejected.** Jackson's handler for unknown properties is not called under `ignoreUnknown`, and does not know whether the right spelling was given too.

**Cost.** An annotated record in a worker's result is buffered once more. It was not timed. Plain records and clients' requests are read as before.

**Limit.** A name that differs in more than case, hyphens and underscores is still passed over. It looks just like a field that a newer worker has added.

**Test.** `WorkerJsonTest`.
