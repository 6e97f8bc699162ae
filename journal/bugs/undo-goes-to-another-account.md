# An undo is sent to another account than its step

**Found by** an independent tester, on a real node.

**Harm.** A saga ends `compensated` while its step's effect stands at the provider, and nothing is listed.

**Promise.** A saga ends all-applied or all-compensated. `docs/providers.md` asks only that you "change the name whenever the account changes", and no page says that sagas with applied steps must end first.

**Trigger.** A step is applied under `withAccount("first")`, and its saga waits. A deploy moves the service to `"second"`, and the saga is then undone. The undo's reader takes a 404 for "already gone". One of Skald's own errors suggests that: "pass attempt.http a reader to accept an answer such as 404".

**Seen.** The undo went to the second account and got 404. The saga was `compensated` with the room still held in the first, in 2 runs of 2. With the same account, the room was released (one run).

**Cause,** read. `Scope` binds only a request's repeats to its account. The account is not kept with an applied call's result, so an undo, which is a new request, has nothing to be compared with.

**Siblings,** read. The Stripe recipe and Tidewell refuse that 404, so their undos stall instead. A change of the service's host does the same, as does a successor that looks up its predecessor's effect.

**Test.** `checks/finds/undo-goes-to-another-account`.

**Fix.** When an action is applied, the call's key takes a hash of its declared account. Its successors and its undo run only in a build that declares the same, and otherwise stall with that reason. `AccountsTest.anUndoGoesOnlyToTheAccountThatHasItsStep` shows it.

**Cost.** Four bytes for each applied step of a service with an account, in format 7. A step from format 6, or with no name, is bound to none. A change of host is not compared, since an undo may rightly go to another.
