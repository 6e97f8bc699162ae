# A client that stopped reading halted its node

An independent tester (a model) found it on real processes. 15,000 results of 50 KB for a paused client used up direct memory, and other clients got
429 until then.

**Cause.** Every answer of up to 64 KiB was kept, however much had piled up.

**Fix.** Only answers of up to 1 KiB, which their requests have paid for, are always kept. Each connection's unwritten bytes are counted, on the
stream and in HTTP/2 alike. Beyond half of its loop's allowance it gets a short 503 in place of each answer, which leaves the other half to other
clients.

**Cost.** A client that asks for very much at once may have to repeat some requests, even if it reads promptly.

**Test.** `HostileAnswersTest.aStreamThatIsNotReadTakesNoMoreThanItsShareOfMemory`.
