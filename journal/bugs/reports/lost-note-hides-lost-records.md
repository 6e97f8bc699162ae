# A sink's note of its history is lost with its records

Found by an independent tester. 0.4.0 has no such guard at all: this is what the fix of `sink-ignores-lost-records` left.

**Harm.** `assume-lost` loses committed records, and the sink applies the next one and runs on. The wallet has "c", and nothing says that "a" and "b" are missing.

**Promise.** `kafka.md`: Skald notes each sink's history, and in any other its tasks send nothing, and fail.

**Trigger.** A sink first runs while the replica that will survive is down or behind. Its task is not running at the `assume-lost`.

**Cause.** The note is one of the writes that `assume-lost` can lose, and `Sinks` takes a sink with no note for a new one. Setting the offsets also just deletes the note,
so by the code a sink is unguarded from then until it is resumed.
