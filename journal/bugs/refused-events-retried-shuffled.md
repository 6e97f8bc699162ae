# `skald retry` delivered refused events in random order

## How it showed

An independent tester had an object refuse the prices 1 to 10 from one sender, mended the cause and retried. They were applied as 8, 5, 7,
2, 4, 1, 9, 3, 10, 6.

## Cause

A refused message's id was random, and a retry goes through them in order of id. Refused starts, signals and cancels are kept in the same
way.

## Fix

An id is now the batch's number and a count. It begins with a letter, which makes it longer than the old ids, and so sorts it after them.
Ids are only text to release 0.2.0, so this needs no new format.

Messages that an earlier release stored keep their ids. `Retries` gathers those, and delivers them first in order of time (`RetriesTest`).
Those from one millisecond have no order left to restore.

## Cost

None.

## Test

`RefusedOrderTest.aRetryDeliversThemInTheOrderOfTheirRefusalUnderAnyLeader`.

## On the way

An earlier draft kept the old length. Its ids began with zeros, so after an upgrade every new message would have gone ahead of the older
ones.
