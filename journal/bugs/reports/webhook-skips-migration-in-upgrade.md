**Harm** Wrong money. During `skald upgrade`, payments of 100 euros are acknowledged, and booked as 10,000 euros or as 1.

**Promise** W1, U4, U7 and B3. upgrades.md: a migration covers messages, and "says that older builds must not touch the new form".

**Trigger** Plain use, with no fault. An upgrade migrates a message that a webhook sends, and its field keeps its name. upgrades.md advises renaming such a field, but for the sake of old clients. This message has none: it is made and handled in one build.

**Seen** By an independent tester: 212 of 1,137, 206 of 1,024 and 195 of 950 payments were wrong. The control passes.

**Cause** `Translator.request` runs the function on the node that took the event, and sends its message as a client's JSON, with no version. The shard's leader reads that in its own build's form, so no migration runs, and nothing waits.

**Siblings** Read, not run. A webhook's signal, whose repeat may also be taken for another value, and so run its `orElse`. The Java client knows the message's migrations too, but sends no version.
