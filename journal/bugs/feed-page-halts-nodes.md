# A page of the feed halted node after node

An independent tester (a model) sent a burst of events to one object, and then deployed a field whose initial value had 13 KB. A follower that was behind
asked for 100 entries. The page had 35 MB, more than a frame, and its leader halted. The repeat halted the next.

**Cause.** A page ended only between batches, and counted only what was stored. One batch held 8,000 states, and each was shown in the new build's form.
Nothing else bounded an answer before `LoopTransport` refused it with an exception.

**Fix.** Three bounds, of which the last is never meant to be met:

| bound | where | beyond it |
| --- | --- | --- |
| A page of the feed shows 4 MiB, or takes 50 ms | `ChangeFeed` | It ends within the batch. |
| A state or an entry is shown as 15 MiB | `UserCode.show` | A read gets 413. A list or the feed gives that row an `error`, and goes on. |
| A group's answers fit in a frame | `AnswerGuard.fitted` | That request fails. |

A cursor within a batch says how many of its type's entries there have been read. That count is the same in both halves of a split. The cursor's mark is
then that of the batch itself, so it gets 410 if the batch is lost. 0.6.0 can't read such a cursor, so until format 7 a batch is still given whole, or gets
429 if that would pass 15 MiB.

**Rejected.** An offset in the block would save skipping, but a client could then make the leader parse from any byte. Ending at the reader's `limit` too
would make a reader with a small limit go through a large batch once for each page.

**A wrong guess.** We expected a list of small records to be far larger as JSON than as stored. The limit on a state counts its names, and a migration's
result has that limit too. Only an added field's default or a derived property makes one value outgrow a frame.

**Cost.** A reading of the clock for each entry. A state whose JSON has 15 to 32 MiB could be read before, and can't now.

**Test.** `ExtremeValuesTest`.
