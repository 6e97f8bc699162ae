# A parallel stream saved only part of a turn's effects

An independent tester (a model) found it on real processes. `parallelStream().forEach(item -> turn.put(...))` got 200 with 925 to 999 of 1,000 entries
saved, and sometimes halted the node.

**Cause.** A turn appended to a plain list from any thread.

**Fix.** `TurnGuard` ties a turn to its handler's thread, and any other thread's use fails the whole turn. We chose that over a lock, because
idempotency keys follow the order of effects, and the watchdog sees only the one thread. The guard also remembers a damaged or unreadable row, and
code that a deploy lacks. A handler that caught those could commit without its message, or on a row that it had not read; now the turn fails with the
original cause. A handler may still catch its own mistakes, such as a key that is too long.

**Cost.** A program that only read from a parallel stream used to work, and now fails.

**Test.** `BufferedTurnTest.aTurnThatAnotherThreadHasUsedFailsEvenIfItsHandlerReturns`, `aHandlerCannotHideDamageToTheStore` and
`anEntryThatThisBuildCannotReadMakesItsWorkWaitThoughTheHandlerCaughtThat`.
