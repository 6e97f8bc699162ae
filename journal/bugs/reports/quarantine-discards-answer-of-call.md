**Harm:** a call hangs. The service's clear answer is thrown away, so its callback never runs, even after `skald retry`. An operator must look the call up and resolve it.

**Promise:** a call is repeated until it is applied or refused, and its callback gets that outcome. objects.md says that a quarantine fails an object's handlers "until you run `skald retry`".

**Trigger:** any handler of an object, even a client's query, passes `handlerTimeout` while one of that object's calls is in flight. The answer is a plain `Refusal`.

**Seen** by an independent tester: the account stayed "pending", with "it was refused, but an earlier attempt may have been applied", in 2 runs of 2. Every attempt had been answered with 402. In the control, another object is quarantined, and the callback hears of the decline.

**Cause** (read): `InFlightCall.ending` reads the answer as the owner's code, which `UserCode.check` bars during a quarantine. That counts as an attempt that failed in doubt.

**Siblings** (read): a quarantined saga's calls, and those of every owner of a type whose code is paused for hanging. With `withMaxAttempts(1)`, a call that was answered with 200 should be given up as unknown.
