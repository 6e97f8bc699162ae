# No gap is passed over

Three parts went on past something that they lacked, and answered as if they were whole. Each had a rule against that, with one exception. We removed the exceptions.

## An index and a saga that it can't read

Each build files every ended saga again. If it had neither the saga's plan nor a readable input, 0.5.0 kept the terms that an earlier build had given, or judged the stored JSON by its
field names. So a wrong migration's terms outlived the mending of that migration. `IndexTest` held this as an open bug.

| option | for | against |
| --- | --- | --- |
| Keep the old terms, as 0.5.0 did | The index always answers. | The answer may be wrong, and nothing says so. It needed two kinds of marker term, a list of "inherited" indexes, and a second reader of fields. |
| Leave the saga out | It is simple. | A page silently lacks a row. |
| **Give 409 until code can read it** | One rule: only code files a saga. | Retiring a plan can cost an index a whole `retention`. |

We chose the last. An index that does not read the input is not held up. Any plan that takes the input's class may read it, so most retirements cost nothing.
That deleted 201 lines and added 79.

The cost is real, and the manual had told people to retire a plan as soon as no saga ran it. So `skald upgrade` and the test kit now refuse such a build. A build's manifest names the classes that
its indexes read. A leader goes through its ended sagas only when one of those classes is leaving while an index on the input stays. That added 67 lines.
We rejected a row that would note each plan's last expiry. It would be quicker to ask, but every indexed saga would pay for it as it ended, and sagas that 0.5.0 ended would have none.
Nodes of 0.5.0 don't make this check, so the first upgrade relies on the changelog.

**A wrong guess.** We expected `index-drops-ended-saga.patch` to need only new line numbers. But the planted bug was to take back an ended saga's entries before the filling, and under the new rule that is correct: the
saga is filed again, or the index does not answer. The patch now plants the opposite of the new rule.

## The Java client and a 500

It took a 500 for a verdict when the key was its own, since the caller had no key by which to repeat the call. But the caller may well send the same message again, and later calls had by then passed it.
The TypeScript and Python clients never made that exception. Five lines went.

## A scan and a silent shard

A page came with 200 and a list named `unavailable`, which every caller had to remember to check. It now gets 503. `partial=true` gives the old page.

We considered ending the page just before the silent shard, and failing only the next request. That shows more rows, but makes the caller wait out the shard twice.
The lists of running and stalled work follow the same rule, because "nothing is stalled" is the most harmful answer to get wrong. The console and `skald bulk` ask for partial pages, and say what is missing.
The three client libraries have no method that scans, so only the OpenAPI description changed for them.

## Tests and checks that were inverted

| before | now |
| --- | --- |
| `IndexTest.anEndedSagaWhoseInputCannotBeReadStaysAsItWasFiled`, an open bug | `…HoldsUpTheIndexesThatReadIt` asserts what that test wished for. |
| `IndexTest.theSagasOfARetiredPlanStayInAnIndexAndEnterANewOne` | Three tests: a plan with the same class files them, an upgrade without one is refused, and a forced one gives 409 until the plan returns or they expire. |
| `IndexFaultsTest.itThenLeavesEndedSagasAsTheyWereIfTheirInputsCannotBeRead` | `itThenWaitsForABuildThatCanReadItsEndedSagasInputs`: 409, and then the same rows. |
| `FillStateTest`'s inherited indexes | The rows of formats 4 and 5 still read. |
| `retired-plan-empties-saga-index` | It expects the refusal, 409 when forced, and all twenty rows once the plan is back. |
| `ended-saga-shuts-indexes` | The index on the input gives 409 and lists the saga. The other answers. A purge mends it. |
| `upgrade-takes-saga-index-away`, `upgrade-takes-migrated-index-away` | One check: 409 and a listing until the sagas of 0.4.0 expire, and then an answer. |
| `CallsTest.noCallPassesOneThatFailedUnderTheClientsKey`, an open bug | The later call is held back, and succeeds when it is repeated. |
| Two tests in `CallsTest` that used a 500 as a verdict | They use 400 and 422. `answersStayTrueWhenHandlersSometimesThrowAndAttemptsArriveLate` still covers random throws. |
| `RoutesTest` and `OpsTest`, on lists with a silent shard | They ask for partial pages, and `RoutesTest` expects 503 from four lists without that. |

## An independent tester's review

Each behaviour in that table is gone, and its replacement asserts the new one. The seeded test of the client no longer throws at random, but the test that the table names still does.
One inverted test had been missed. `ClientModelTest`'s pipeline now expects 429 behind the handler that throws, repeats that call, and checks the same totals.
