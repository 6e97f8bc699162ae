# One service's stall was a surge at the next

**Found** by an independent tester. Sales had a fraud check and then a charge. The fraud service stood still for 8 s and then answered all that it held, and the bank got 9 times its usual rate.

**Cause.** A call counted as delayed only after a fault of the cluster's own. Also, with no calls for two seconds the bank's pacer took itself for idle and forgot its rate, so marking the charges as delayed would not have held them.

**Fix.** A call that follows a much slower one than usual is held back, under a ceiling that goes by the rate at which such calls arose. [One ceiling](../one-ceiling.md) has the design, its rival and its costs. The tester's script now sees 1.8 times the usual rate.

**Test.** `LateCallsTest`.
