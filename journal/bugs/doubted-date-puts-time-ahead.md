# A date from a time of doubt puts `turn.now()` two seconds ahead

An independent tester found it. It is a regression: 0.6.0 passed in one run.

**Harm.** With all three replicas up and all clocks right, handlers read a time that is up to 2 s in the future, and it
stands there until the true time catches up. A handler that compares it with an offer's end refuses that offer early, and
one that stores it stores a wrong date.

**Promise.** `turn.now()` is within 10 ms and a network delay of the true time while all three replicas are up, and at most
a second ahead with one down (`docs/promises.md`).

**Trigger.** A shard's last batch was made while its two live clocks disagreed, and one was fast. The next leader is
elected after the mend, as when the operator restarts the nodes.

**Seen.** `doubted-date-puts-time-ahead` failed in two runs of two. The time was 1,761 and 1,743 ms ahead of the moment at
which its own answer arrived. With the clock left right, it was never ahead.

**Cause.** `ShardTime` begins with `given` at the last batch's date, whether or not that was certain. `readClocks`
cuts an uncertain one down to `MOST_LEAD_MILLIS` past the clocks, and then takes that for a time which a handler has seen.
No handler saw it, since handlers can't read the time in doubt.

**Siblings** (read). It should not matter how long the shard was idle, if that is less than the clock's error. A turn that
sets a schedule again in those seconds takes its occurrence for due, and waits.

We had recorded those 2 s as [the price of the rule](../what-a-shards-time-guarantees.md#a-time-that-never-goes-back),
though the promise allows no such price. A clock that is only 1.5 s fast showed it too, and no bound can catch that one.

**Fix.** A leader inherits only what handlers may have read. While a shard's batches have uncertain dates, the row
`LastCertainTime` holds that. It is new in format 7. For a batch of format 6, the date is cut to 2 s past that batch's own
time, and no longer to 2 s past the new leader's. So during a roll the time can still be ahead, but only within 2 s of such a batch.

| option | verdict |
| --- | --- |
| Ignore a date that is far ahead | The batch before may have given handlers a time 0.9 s ahead, which would then go back. Not built. |
| Handlers wait until the clocks have passed the inherited date | It needs no row, but refuses requests for 2 s with all clocks right. Not built. |
| **Store the last certain time during a doubt** | Chosen. |

**Cost.** A comparison for each batch, and one small write each as a doubt begins and ends.

**Tests.** Both cases of `ClockStepsTest.aDateFromATimeOfDoubtPutsNoLaterTurnAhead` failed before.
`norDoesADoubtLetTheTimeGoBack` guards the other side.
