**Harm** The saga stalls after it has taken its signal. A regression: 0.4.0 passes.

**Promise** compatibility.md: programs that worked go on working.

**Trigger** A wait is declared with `void.class`, a handler sends its signal, and the plan reads the wait's result. A client's signal for that wait gets 500, as on 0.4.0.

**Seen** By a tester, on a real node. The control passes.

**Cause** `SagaModel.readSignal` allows null only for `Void.class`, while `codecFor` wraps the type first.
