# The Java client dropped its caller's trace

**Found by** an independent tester. Under OpenTelemetry's agent, none of three checkouts reached the provider with its trace, though all did with plain HTTP. A review also found that nodes dropped `tracestate`.

**Cause.** An agent adds a header to the HTTP request that the traced thread makes. The client sends from its own threads, many requests to a batch or a stream's message, and the stream had no place for a trace.

**Fix.** The client reads the current span through OpenTelemetry's API as each request is made. A batch's call and a stream's start each carry their own context. Rows keep `tracestate` after the
`traceparent`, in the same text, so older rows read as they did. An option to supply the context would have spared the dependency, but would have left traces broken by default.

**Cost.** The client depends on `opentelemetry-api`. An untraced request costs one look at the current span.

**Tests.** `TracesTest` and `TraceContextTest`. Under the agent, three of three checkouts now stay in their traces.
