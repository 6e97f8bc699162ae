# Events that were refused during the roll from 0.2.0 are retried out of order

**Found** by an independent tester, on 7a97eb79. **Still open, with no test and no attempt.** A new leader refused three events, and a leader on 0.2.0 three more. `skald retry` applied them as 4, 5, 6, 1, 2, 3.

**Cause.** `RefusedMessages.nextId` gives ordered ids before format 3 too, and `Retries` delivers every random id first. Merging the two kinds by their times would mend it.
