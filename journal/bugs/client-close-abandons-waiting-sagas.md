# `close()` broke off a `run` that was still waiting

## How it showed

An independent tester closed a client with a time-out of 2 s while a `run` waited. `close()` returned after 8 s, and the future then failed
as unknown.

## Cause

`Budget.close` waited for the time-outs, but a node may hold a saga's answer for 10 s on top of them.

## Fix

It allows for the hold, both in the deadline and in the last attempt.

## Cost

A `close()` that is called from a continuation, against the manual, now hangs for 20 s longer.

## Test

`TruthfulAnswersTest.closeWaitsForAnAnswerThatTheNodeWasAskedToHold`.
