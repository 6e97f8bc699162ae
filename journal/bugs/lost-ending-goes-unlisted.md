# A saga whose ending was lost went unlisted

**Found by** an independent tester, on four real nodes. Of 60 sales, 7 completed with no debit and 6 were compensated with their debit standing, and none of those was listed.

**Cause.** The [search](assume-lost-breaks-sagas.md) looked for steps of the lost time. These sagas had taken their steps earlier, and lost only their endings. They went back to a wait, and then ended the other way.

**Fix.** A shard that may have gone back lists each saga that was then under way, and had ever dealt with another shard. It reads the saga's journal, since the saga may end again before the search
reaches it. It reads its branches too, since a long wait outlasts the journal.

**Why not only the torn ones.** An object journals an undo, but not the freeing of a key, so the other side has no record of a lost completion.

**Cost.** Every waiting saga of such a shard that has a step elsewhere is listed, torn or not.

**Test.** `TornSagaTest.aSagaWhoseEndingIsLostIsListed`.
