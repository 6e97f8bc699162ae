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

**Cause** (read). `ShardTime` begins with `given` at the last batch's date, whether or not that was certain. `readClocks`
cuts an uncertain one down to `MOST_LEAD_MILLIS` past the clocks, and then takes that for a time which a handler has seen.
No handler saw it, since handlers can't read the time in doubt.

**Siblings** (read). It should not matter how long the shard was idle, if that is less than the clock's error. A turn that
sets a schedule again in those seconds takes its occurrence for due, and waits.

**Open.**
