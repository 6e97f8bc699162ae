package dev.skald.client;

import dev.skald.model.catalog.TraceContext;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the trace that the calling thread is in. An agent can't add it to the client's requests,
 * since other threads send those, many to a message.
 */
final class CurrentTrace {
  private CurrentTrace() {}

  static TraceContext get() {
    if (!Span.current().getSpanContext().isSampled()) {
      return TraceContext.NONE;
    }
    Map<String, String> headers = new HashMap<>();
    W3CTraceContextPropagator.getInstance()
        .inject(Context.current(), null, (unused, name, value) -> headers.put(name, value));
    return TraceContext.of(headers.get(TraceContext.PARENT), headers.get(TraceContext.STATE));
  }
}
