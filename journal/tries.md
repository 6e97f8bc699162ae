# Tries, time limits, conditions and routes

## The problem

A model that tried Skald as a new user wrote dunning as an object with three handlers, and lost the saga's timeline. A disputed refund stalled its saga for good. A failed payment's webhook used up the wait
for the successful one. And one order that awaited review blocked a rollback.

## One mechanism for three features

A fallback, a round and a handled refusal differ only in what work comes next, and when. So a step has a flat list of later tries, and one rule: a branch that is settled as refused is closed, and the next try is a new branch.
A call's key comes from the try's name, such as `charge#2`. Nothing in the settling of unknown calls changed, since a saga hears of a refusal only once it is final.

None of these alternatives was built.

| option | why not |
| --- | --- |
| Reusing the refused branch, as a final step's resend does | The object's key must be freed first. An undo travels on the urgent lane, so it could meet the old refusal, answer that all is undone, and be followed by the release and the new step. |
| Hidden steps: a conditional one for each fallback, and a sleep for each round | Stages run one after another, so a fallback would wait for every step alongside, and each result would have to be gathered from several steps. |
| Tries for each piece of `each` | 5,000 pieces with ten rounds don't fit a saga's row, and results would have to be put back in order. A child for each item does it within the limits that exist. |
| Tries for a child | It would have to be undone alone, and its next round would need another id. The types leave both out, so neither compiles. |
| Falling back after a time-out | The call may have been applied. Settling it first takes as long as the outage, so the limit would bound nothing, and a late success would need a rule of its own. |
| A limit that replaces the deadline, as a wait's does | Adding one would then lengthen a saga's life unasked. A limit only shortens it, and one that could not is refused at start-up. |

A branch stores whether its try is the last, and when its limit ends. So a build that lacks the plan still times it out, and keeps its refusal for a build that has the plan.

## What we got wrong

- **An object answered "refused" for a throw too,** and for a full queue or, after the point of no return, a missing handler. That had never mattered. With a fallback, a bug or a deploy would have opened a dispute in place of a refund. Replies now tell them apart.
- **A fallback had to have the step's type of result.** The first load that we wrote for the simulation, a wallet and then a card, did not compile. So `onRefused`, which was meant for final steps, is allowed before the decision too.
- **The simulation's check of rounds failed at seed 122,** with rests of 509 ms for 600. The check was wrong: it read the simulation's own time, which leaves out the idle time that a run skips. It now reads the true clock at the service.

A saga's timer starts its due rounds before it looks at the deadline. In the other order, an outage of a minute on the day of a round would undo every such saga without trying its card.

## Conditions on signals

A condition that could read steps' results would have to keep every early signal until its wait began, with no bound and no true answer for the sender. So it gets only the input, and is judged on arrival.

A signal that is passed over gets 409, and not 200. A 200 says that the saga has the signal, a webhook's fallback must run, and a repeat that comes after the right signal gets 409 anyway.
Whether a wait has a condition is part of the plan's shape. Otherwise an older build could take a failed payment during a deploy, and the newer one's next step would ship the order.

## Routes

A route is one more field of the directory's agreement, which nodes already save and hear. We first thought of leaving the later plans out of the parts that every node has, which needed no new field.
But a handler's start with a callback waits for such a plan, and would have waited for as long as the route held.

A route could lapse with the next deploy. That guesses that the deploy mends the plan, so it holds until it is cleared, and `skald upgrade` says so.

## What was measured

`checks/finds/tries-through-kills-and-restore` ran 202 bills on three real nodes, with one killed, and again from a backup taken between rounds. Each try had one key across both clusters, and the route held.
The simulation caught five of the six planted bugs at seed 2, and `throw-leads-to-fallback` at seed 10.

A plan with no options logs no more than before. It has one more reference in each branch, and one more pass over its branches when it is saved. We did not time that.
