# A plan that searched a step's results was undone

An independent tester found it by comparing programs with 0.4.0. A plan called `contains` 4,000 times on the 4,000 results of an `each`. It ran past the handlers' time-out, and its saga was undone. No release had this bug.

**Cause.** Since [results are decoded lazily](final-results-halt-every-node.md), each look at one took a lock and two searches of a map, even after it had been decoded.

**Fix.** A decoded result is read from an array, with no lock.

**Test.** The check `searched-results-undo-saga`. It has no unit test, since only its time differs.
