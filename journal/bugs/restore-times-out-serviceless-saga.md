# After a restore, sagas time out before `end-recovery` if the application has no service

**Found by** an independent tester (a model), from an earlier tester's lead.

**Harm.** A saga that clients saw completed ends `compensated` in the restored cluster, and the client's repeat of its signal gets 409. Nothing is listed, so an operator who follows the checklist never learns of it.

**Promise.** `docs/restore.md`: "No saga in doubt times out while it is listed, or before step 5."

**Trigger.** The application declares no service. A saga awaits a signal at the backup. The signal is repeated over five minutes after `release-calls`, and before `end-recovery`.

**Seen** in 2 runs of 2, 301 and 302 s after `release-calls`. With a service that nothing calls, the saga still ran after 361 s and took the signal (one run). The check is `checks/finds/restore-times-out-serviceless-saga`.

**Cause** (read, and the control agrees). `SagasInDoubt.stopsTime` asks `applies`, which is false when the catalog has no services. That test suits the listing of calls, but a client's lost signal needs no service.

**Siblings** (read). `ended` and `cameTooLate` use the same test, and list nothing that has no calls. So a late signal or cancel goes unlisted here. `holdAnyDecision` has it too, though its comment says that a signal may have brought a payment.

**Open.**
