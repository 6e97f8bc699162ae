# A review of the design of 0.2.0

This review is model-written, by a reader that had not written the code. It followed a review of 0.1.0, whose main complaint about
readability was a private vocabulary.

## Method

These packages of the core were read whole: `call`, `object`, `saga`, `routing`, `leader`, `scheduler`, `backup`, `shard` and `host`, and
the main classes of `channel`. The rest was only searched: for names, for repeated runs of lines, for members that nothing uses, and for
counts that are clamped at zero. So the review says nothing of the logic in `replication`, `log`, `state`, `directory`, `skald-model` or
the node.

The changes were meant to leave behaviour alone. The simulation can check that better than tests can, since it hashes the trace of
every run. Seeds 700,000 to 700,999 passed, and gave the same hash before and after the changes.

The reading found no way to lose data or to apply something twice.

## What was changed

**Names.** Most of the old vocabulary had gone with the code that used it. Older entries of this journal use the names on the left.

| was | is |
| --- | --- |
| `Troubles`, `Table.TROUBLE` | `StalledWork`, `Table.STALLED` |
| `Sheets`, `Loans` | `PackedRows`, `SharedParcels` |
| `Flight`, `FlightAttempt` | `InFlightCall`, `AttemptHandle` |
| `MapKeeper`, `CutKeeper` | `SavedMap`, `RetainedCut` |
| `Envelope.Release` | `Envelope.FreeKey` |
| a thread's `pardon` | `onLateReturn` |
| `patience`, in the runtime and the command line | `timeout` |

Ten class names stood for two things among the API, the core and the node. In each pair the less visible class was renamed: for example,
Raft's `Message` and `Progress` are now `RaftMessage` and `FollowerProgress`. "Crowded" now has one meaning in the runtime, the one in the
admin API.

**An invariant.** `StepKeys` counts recorded keys by hash, and skips the store where the count is zero. Freeing a key that was not there
would have made a count negative, and the next key in that bucket invisible: a fence that stops nothing. No path that does so was found.
The first fix threw `IllegalStateException`, which was wrong, because [a message that halts one leader halts the next](application-mistakes.md).
It now throws `BadMessageException` before anything changes, so the parcel is dropped and logged. The check is by bucket, so it misses a
stray message while other keys share both of its buckets.

**Two jobs.** `Dispatcher` also reported calls' outcomes to their owners, which is now `CallOwners`. `SagaMachine` spelled out journal
entries among its transitions, which `SagaJournal` now writes. `Nemesis` gave up `Repairs` and `BadDisks`.

**Logic written twice.** `BuildChange` and `CallRelease` had the same background pass over a table, which is now `TableWalk`.

## What was left, and why

- **Pacing is still the hardest part to read.** `call` has 60 named numeric constants, against 53 in 0.1.0. `Throttle`, `Demand`, `Lateness`,
  `CommitWait` and `ServiceAdmission` each infer from timing whether a fault is under way, and they feed each other. Simplifying that changes
  behaviour, and needs [the measurements](one-budget-for-calls.md) again.
- **`Context` is still a way to reach the whole node**, for `call`, `leader` and `directory`. Channels, objects and sagas take narrower contexts.
- **"Call" still has two meanings**, a client's call of a handler and a call to a service. Both are in the manual and the API.
- **`Dispatcher` still holds operators' commands and paging**, beside its two switches.
- **`Nemesis` has 507 lines and `SagaMachine` 495.** Each now has one job, and cutting further would only scatter it.
- **Names that are repeated in the client, the test kit, the load driver and the examples** stay. They are separate programs, and some of
  the names are public. A shopper's patience in a load generator is the plain word for it.
- **The node and the example's payment provider each have a `ProtocolDetector`.** The provider stands for an outside service, so it should not
  use the node's HTTP server. The other long matches in the main code that were looked at are constructors and command-line options.
- **`StalledCensus` parses a call's key itself**, as `ServiceQueue.serviceOf` does. Sharing that one line would make the class public.
- **The remaining clamps at zero** bound times, token counts, or totals in reports that may arrive out of order. None hides a broken count.
