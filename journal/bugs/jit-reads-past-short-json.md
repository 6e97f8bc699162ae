# A JSON document of one byte could throw, once the JVM had compiled the parser

**Found** by our own CI, once: `OverdueSignalTest` failed with `ArrayIndexOutOfBoundsException` in Jackson's `detectEncoding`, on the body `0`. It passed by itself. On a node, that exception
would have come on the loop, in the start of a saga.

**Cause.** The bytecode can't throw there, since it reads four bytes only after checking that it has four. JDK 25.0.3's compiled code does. If it has seen only documents of two bytes, such as `{}`, one of one byte
takes the branch for four. Our guess is that two comparisons of the length are folded into one, whose way back to the interpreter is the wrong one.

**Fix.** `Parsers` sends documents of under four bytes to a factory that detects nothing. They can hold no byte order mark and a value too, so nothing reads differently.

**Test.** `ParsersTest` warms a JVM of its own, with `-Xbatch`, and fails without the fix.

## On the way

- 26 runs that warmed up with `true` and with objects showed nothing. Only `{}` alone did, and then in six runs of six, with any compiler options.
- The test's first form made its array inside the loop, and passed without the fix: the compiler knew the length.
- Turning detection off altogether would have refused bodies with a byte order mark, which 0.2.0 stored as they came.
- An application's own Jackson mapper is not covered. The bug has not been reported to the JDK.
