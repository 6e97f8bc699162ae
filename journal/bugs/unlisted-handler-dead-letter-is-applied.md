# A dead letter was applied once its handler was listed

**Found by** an independent tester. During an outage a bonus became a dead letter, since the sink did not list its handler. The operator added it, and the replay paid the bonus too.

**Cause.** The sink judged what it could not read by itself, so Skald stored no refusal. The reverse could happen too: a record that was applied became a dead letter under new settings.

**Fix.** If such a record has a key, a stand-in goes through its lane, and Skald stores a refusal or gives the earlier outcome. A saga's stand-in is a start that no build can read.
Failing the task at an unlisted handler would have let one producer stop a topic, and left the same hole for values.

**Not covered.** A record with no readable key has no object to remember it, and the sink never sees one that a converter or a transform fails on. At format 4 nothing is stored.

**Cost.** Such a dead letter waits for Skald, and obeys the limit on a record's age.

**Tests.** `PipelineTest`: `aRecordThatCouldNotBeReadStaysADeadLetterUnderOtherSettings` and `aStartThatCouldNotBeReadStaysADeadLetter`.
