# A slow action could never hand over after a failure

**Found by** an independent tester, on real nodes. An action that computed for 15 ms had one 503, and every later attempt failed with "skipped blocking work".

**Cause.** A slow `run` is begun off the loop. That went through the path of `attempt.blocking`, which saves that the action has begun blocking work.

**Fix.** It is begun without saving that. The node is still recorded as running the action's code.

**Not mended.** The flag that 0.4.0 stored is the same as that of true blocking work. `resolve --not-applied --repeat` clears it.

**Cost.** None: such an attempt takes one commit less.

**Test.** `CallOutcomesTest.anActionThatIsBegunOffTheLoopCanHandOverAfterAFailure`.
