# After a field was added, a repeat got 409

## How it showed

An independent tester added an `Optional` field to a message and to a saga's input, upgraded, and repeated applied work with the field
empty. Both repeats got 409.

## Cause

The client now wrote `"note": null` where there had been nothing, so the raw JSON's hash differed.

## Fix

Bodies whose hashes differ are compared as values, as [set-order-repeat-conflicts](set-order-repeat-conflicts.md) describes. The first is
read as any stored message is, so added fields get their values and migrations run.

## Cost

See there.

## Test

`SameValueTest.theSameValueGetsTheFirstAnswer`, with a null field.
