**Harm** Repeated effect. A `read_committed` consumer of the source's topic sees deposits 1, 2, 3, 2, 3, 5.

**Promise** N7. kafka.md: with exactly-once support, "a `read_committed` consumer sees each once".

**Trigger** An ordinary fault. The source has a transform that filters changes, here the refused ones. It drops a poll's last record, and the task is restarted before the next change or heartbeat.

**Seen** By an independent tester, from an earlier one's lead, in 3 runs of 3. The control passes.

**Cause** `SkaldSourceTask.follow` gives the new place only to a poll's last record. Connect saves no offset for a dropped record, so the transaction commits the others with the place before them.

**Siblings** Not run. A filter that drops everything for a whole journal retention should let the saved place expire, since polls with records put the heartbeat off. Ending every poll with a heartbeat would mend both, unless the filter drops those too.
