# A made-up journal cursor showed other types' entries

## How it showed

An independent tester with a token for one type made an object whose address had the same 32-bit checksum as a wallet's, and paged its
journal with invented cursors. The wallet's deposits came back, with their bodies.

## Cause

A cursor was a bare place in the shard's shared journal, and the only check was an unkeyed checksum. The place did not even have to be the
start of an entry, so it could point into text that the caller had stored.

## Fix

`PageCursors` signs the place and the owner with a secret of the shard. A cursor without a valid signature is believed only if `Journal`
finds its place by walking the owner's own chain from the head. That serves cursors of 0.2.0, and those of an earlier leader in format 2,
where the secret can't be stored. The walk reads at most 8 MiB, and [a repeat goes on from there](repeat-conflicts-deep-in-journal.md). The signature follows the place, where 0.2.0 ignores
it.

The cursor also carries when the journal began, so one from before a deletion leads to an empty page when the key is used again. It used to
read the deleted object's entries. An object's row has a trailing field for that in format 3.

## Cost

Up to five bytes in each object's row. During the roll from 0.2.0, a reader who is thousands of commits deep in one journal when the leader
changes must begin again.

## Test

`JournalTest`: `aMadeUpCursorShowsNothingOfAnObjectWithTheSameChecksum` and `aCursorFromBeforeADeletionLeadsNowhereOnceTheKeyIsUsedAgain`.
`aCursorOfTheReleaseBeforeStillLeadsOn` guards the walk.

## On the way

Comparing the entry's stored address needs no secret, but sagas' entries and those of 0.1.0 have none. Always walking needs none either, but
makes paging quadratic.

The secret first came from the loop's ordinary generator, whose other outputs clients can see, and from which the next can be worked out. It
now comes from `Loop.secret`.
