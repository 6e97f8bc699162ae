# An error after a repeat

## The problem

A 4xx promises that the attempt changed nothing. But one attempt by a client can be two by its gateway. If the first copy is held up, the second can be turned away
for a reason that then passes: the saga had not started, or the call that it follows had not come. The gateway turned only 429 and 500 into 503, and the simulation checked
only 429, 422 and 500. `LateRequestsTest` holds the first copy back, and shows a cancel, a signal and an ordered call taking effect after their error.

## Options

| option | verdict |
| --- | --- |
| Add 404 and 412 to the list | It mends two cases. A 400 is no safer, since another build may accept the body, and nor is the directory's 409. |
| Give each attempt a number, and have the leader fence earlier ones | The leader would have to store something for a request that it refuses, through a change of leader. |
| **Each kind of request says which answers hold for all of its copies** | Chosen. The default is success alone, so a new operation is safe until someone argues otherwise. |

An error holds only if it rests on something stored that never changes: a call's refusal or body under its key, a saga's body, or its decision.

## What else it touched

- **A batch.** If its first call is answered 503 in place of 412, the next call to that object must not have run, or the order is broken. The gateway can't undo that, so its
  frame says that it is a repeat, and the leader holds the later calls back.
- **An older build** looked for the handler before the key, and so answered 404 to the repeat of a call that had been applied. Keys and sagas are now looked up first.
- **The Java client** forgot an object's queue as soon as a call was given up, but before that call's future had failed. A call made in between overtook one that was in doubt.

The simulation now starts a tenth of its sagas late, under cancels and signals, and sends some calls before the one that they follow. The planted bug
`not-found-after-unknown` is the old rule.
