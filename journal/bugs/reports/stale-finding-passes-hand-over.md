**Harm:** a missing undo. The saga is `compensated`, its card is charged, and nothing is listed.

**Promise:** `actions.md`: with `--after-attempt NUMBER`, "Skald records it only if no attempt has begun since". Every saga ends all-applied or all-compensated.

**Trigger:** an operator stops a failing charge, and rightly finds it not applied. Before their second command it is tried again, by `skald bulk retry` or once its ten minutes are over. It is applied, and hands over to a successor that can't connect, and so is listed under the same key. Ordinary faults.

**Seen** by an independent tester, in 2 runs of 2: `--not-applied --after-attempt N` was recorded, though at least four attempts had begun since. When the applied charge did not hand over, it got 409, and the saga completed.

**Cause:** `Resolutions.isOutdated` compares the numbers only if `history().inDoubt()`. `History.handedTo` clears that, and a successor that was never sent does not set it.

**Siblings:** `refused-successor-leaves-card-charged` has the same end, but there the operator is not misled. By reading: a charge that itself could not connect needs no `--after-attempt`, so a first `--not-applied` that comes just after such a hand-over is recorded too.
