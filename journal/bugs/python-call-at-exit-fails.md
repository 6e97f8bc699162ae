# A Python call from an exit hook failed

**Found by** an independent tester. On Python 3.12.2 it raised `RuntimeError`, and was not applied.

**Cause.** With several URLs each attempt and each probe starts a thread, which that Python refuses while it ends.

**Fix.** If no thread starts, the attempt runs on the caller's, and the probe is left out.

**Cost.** Such a call leaves a silent node only at its time-out.

**Test.** `test_python_calls_when_it_can_start_no_thread`, in `clients/tests/test_real_node.py`.
