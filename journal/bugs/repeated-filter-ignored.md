# A listing ignored a filter's second value

## How it showed

An independent tester noticed that `status=running&status=completed` listed only running sagas.

## Cause

The first value of a parameter was taken, and the check of names allowed each any number of times.

## Fix

A repeated parameter gets 400.

## Cost

None.

## Test

`FindingTest.mistakesAreRefusedRatherThanTakenForNoFilter`.
