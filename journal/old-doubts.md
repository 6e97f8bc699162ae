# Five wrong answers become refusals

## The problem

Five known issues had one shape. What was stored, or configured, could mean either of two things, and Skald took the likelier. Each now refuses or stalls, with the mend in its message.
None changes what a checkout does, so nothing was timed.

| what is in doubt | the rule | who pays |
| --- | --- | --- |
| A null that an action stored before format 6 may mean "no result". | It is given only as an empty `Optional`. Format 6 marks a real null. | A saga whose action really gave null, and that runs through the upgrade. |
| A step has no result, and its function now throws or gives no work. | The plan waits, unless the function shows that it expects none. | A plan that reads a `Void`, and whose function changed with no new version. |
| A result of 0.4.0 may be the stored form, with hidden fields. | Only its declared class shows it. | Sagas with no `returning`, for one retention after leaving 0.4.0. |
| 0.4.0 took events that were dated up to a twentieth of the retention ahead. | All such dates get 409, until `drainedWebhook` says otherwise. | A team that leaves 0.4.0 and skips that step, for 72 minutes. Providers retry for longer. |
| Connect made a dead letter because a converter failed only for a while. | `errors.tolerance=all` is allowed only with Kafka's own classes. | Users of a schema registry, whose task now fails at a bad record. |

## What was tried

- **Asking the cluster's history whether an action ever lacked a result** would have spared real nulls. But a forced deploy overrules that history, which is the very case.
- **A mark that 0.5.0 could read** would have spared nulls stored during the roll. We put a space after the null, and the reader called it malformed. So the mark waits for format 6.
- **Going by the stored name of a step's handler** spares a changed function. It still gives null if the plan now sends another message *and* its function throws, so it would only have narrowed the bug.
- **Measuring a result through each callback's class** was the earlier rule for hidden fields. It needed code that may have gone. Removing it deleted 30 lines.
- **Allowing only `ByteArrayConverter`** would have refused `JsonConverter` and Kafka's transforms, which read nothing but the record. A worker's own header converter can't be seen from a sink, and stays an assumption.

## Tests and checks that were inverted

| was | is |
| --- | --- |
| The open bugs in `AddedResultTest`, `OldResultsTest` and `WebhookRepeatsTest` | They pass. |
| `OldResultsTest` showed a small undeclared result, and had two tests of callbacks' classes | `soIsASmallOne`: it gets 410, and is masked once it is declared. |
| `event-from-before-ledger` and `second-roll-refuses-payments` credited a new payment at once | It gets 409, and is credited once after `drainedWebhook`. |

**The rule on 0.4.0's results caught new ones too.** A result that is a `float[]` names no class, as format 4's never do, so it got 410. `odd-values-come-back` showed that. A result with no JSON object in it has no fields to hide, and is now given.
