# A decided saga stalled on too many pieces, or too large a result

Both were known issues.

**Pieces.** The saga's last turn deleted a row for each piece, so over 100,000 were not allowed. From format 5, `SpentPages` removes them in the background, and the limit is gone.
The metric of erasure waits for that removal. A stage must still be made within a handler's time and memory.

**Result.** One of over 1 MiB can't be kept, and the saga can't be undone. From format 5 it completes without the result. It is then treated as one whose result can't be migrated:
clients get a 410 that says that it completed, and listings and the feed have an `error`. So nobody is given null.

**Cost.** Deploying a smaller plan no longer yields that saga's result. Its journal has the steps' results.

**Callbacks.** An `Outcome` is either done, with the result, or refused, and both would be false. A third kind would break every `switch` over it, and `Callback.unknown` does nothing by default.
So the saga ends, and its callback runs `completedWithoutResult`. That throws unless it is overridden, which parks and lists the callback. Such a program still needs a deploy, but its saga has ended and freed its keys.

**Test.** `WideFinalStagesTest`.
