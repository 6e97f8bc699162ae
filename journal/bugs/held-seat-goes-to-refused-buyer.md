# A held expiry gives a sold seat to a buyer who was refused

**Found by** an independent tester. It is a regression from the fix for [schedule-undoes-held-saga](schedule-undoes-held-saga.md).

**Harm.** A booking that its client saw completed is undone, and the seat goes to a client who had been refused. The clients repeat their requests in the first order, 5 s apart.

**Promise.** `docs/restore.md` has clients repeat their requests at step 3, and says of `--same-course` that sagas in doubt complete. The fix's entry says that both histories "end as they did".

**Trigger.** Ann holds a seat at the backup, and the step has set an expiry. The hold expires, and Bob buys the seat. Then either Cy asks for it and is refused, or Ann pays too late and is refused. The cluster is restored, and all of that is repeated.

**Seen.** With Cy, 5 and 4 of Bob's 12 bookings ended `compensated`, and Cy held those seats. With Ann's late payments (`LATE=1`), all 12 did, and Ann had the seats. That is two runs of each. At 929b5a6eb all 12 completed in both cases, as they did with Cy and a backup from after the expiry.

**Cause,** read.

- Bob's step and Cy's are both handed back while the expiry is held. Each saga tries again after a random 5 to 10 s, so whichever comes first after the firing gets the seat. Their order of arrival is not kept.
- Ann's repeated payment finds her hold still standing, so her saga sells her the seat. Nothing in the repeat says that it first came after the expiry.

**Siblings,** read. A new customer, who asks between the firing and Bob's next try, takes the seat in the same way. The more clients want a seat, the less likely Bob is to get it.

**Test.** `checks/finds/held-seat-goes-to-refused-buyer`.

**Open.** We kept the fix that caused it, because [the old bug was worse](schedule-undoes-held-saga.md#why-it-stays).
