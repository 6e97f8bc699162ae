# Plans whose steps use results are taken to do the same work

**Found by** an independent tester. 0.4.0 has it too: it is `route-change-then-restore-charges-twice` by another way.

**Harm.** Plan 1 pays at one provider, and plan 2 at another. After a restore, all 5 repeated bills were paid at both, and nothing waited.
Their `reconcile` entries, after `end-recovery`, show one call that stands, and name neither service nor the other plan's call.

**Promise.** A call in doubt is listed and not sent if "another version of its saga's plan does other work" (backup.md).

**Trigger.** The route differs between the backup and the lost saga. Both plans give the paying step one name, and its function reads an earlier result, such as a price.

**Cause.** `Courses` gives a step that asks for a result a piece whose `target` is null, as it does every fallback. `SagasInDoubt.plansAgree` takes two such
unknown pieces for equal if they are `alone`. The key is indeed the same, but it goes to another service.
