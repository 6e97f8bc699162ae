# Work in doubt

A restore loses what the old cluster did, and the services remember it. Each bug of that kind had been patched where it showed. This is the one rule:

> Work in doubt goes on by itself only where every course that the lost cluster could have taken leads to the same keys and the same end.
> Otherwise it waits, and is listed with the keys of those courses.

The shard decides it when the work runs. `Restores` holds the facts about losses and builds, and `SagasInDoubt` adds what a saga's plans declare. Neither runs the application's code.

| the lost cluster may have had | so |
| --- | --- |
| Another build, or a sibling from an older backup | Every call waits. |
| Another version of the plan | The saga's calls wait, with its children's and its steps'. |
| A later try | The saga waits once the earlier try is applied. |
| Another answer to a look-up, a key of the code's own, or all of a limited number of attempts | The call waits. |
| Another end, or an operator's new key | The saga goes on, and is listed once it has ended. |

## Where the rule can't hold

Plain checkouts must be served during a recovery. Take one backup, one repeat of a checkout, and three pasts: the card was charged; it was charged,
timed out and was refunded; it was charged under a key that an operator renewed. The restored cluster stores the same bytes in all three. The provider
can only be asked by repeating a request, and asking about a refund or a new key makes it. So the cluster acts alike in all three. Either it holds
every checkout, or it is wrong in two of them.

It serves them, and lists the work that this touches: every saga in doubt that could have made a call, with those calls' keys. The same goes for a saga
that is now refused before its lost charge, or skips it with `stepIf`. A cancel or a signal that comes too late is a sign of another past, and is listed at once.

A repeat under another id, or after `end-recovery`, is byte for byte a new request. A new purchase under a lost id is byte for byte a repeat. No rule can tell
them apart, and they remain assumptions. A restore by 0.3.0 runs none of this code.

## What was rejected

- **Showing ended sagas at once.** Nothing waits for them, and they would bury the calls that do. They show from `end-recovery` on. Until then a listing
  still reads past them, 1,024 rows a request. A table of their own would spare that, but could not be written in a cluster's first seconds, at format 4.
- **Holding a saga before its first try.** An operator would refund the fallback, the first try might then be refused, and the saga would complete on the
  provider's record of the refunded charge.
- **Comparing plans by running their functions.** It [ran steps that no saga had reached](bugs/recovery-runs-unreached-steps.md), and
  [took unknown work for equal](bugs/plans-that-use-results-look-alike.md).
- **One key for a step in every plan.** That needs a guess at which steps are the same.
- **Listing children's keys with their parent.** Each shard has its own secret. The parent's entry names the children instead.
