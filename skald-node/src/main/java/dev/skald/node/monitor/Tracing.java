package dev.skald.node.monitor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.port.Observer;
import dev.skald.model.catalog.TraceContext;
import dev.skald.node.config.TraceSettings;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.net.URI;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Exports the core's spans by OTLP, off the loops. Spans are dropped if the collector lags. */
public final class Tracing implements Observer, AutoCloseable {
  private static final TextMapGetter<TraceContext> HEADERS =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(TraceContext trace) {
          return List.of(TraceContext.PARENT, TraceContext.STATE);
        }

        @Override
        public @Nullable String get(@Nullable TraceContext trace, String name) {
          return trace == null
              ? null
              : name.equals(TraceContext.PARENT) ? trace.parent() : trace.state();
        }
      };

  private final Observer next;
  private final SdkTracerProvider provider;
  private final Tracer tracer;

  /** Everything but spans goes on to {@code next}. */
  public Tracing(TraceSettings settings, String app, String node, Observer next) {
    this.next = next;
    provider =
        SdkTracerProvider.builder()
            .addResource(
                Resource.builder()
                    .put("service.name", app)
                    .put("service.instance.id", node)
                    .build())
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporterTo(settings))
                    .setMaxQueueSize(16_384)
                    .setScheduleDelay(Duration.ofSeconds(1))
                    .build())
            .build();
    tracer = provider.get("dev.skald");
  }

  /** A user and a password go in a header, so that nothing can log them with the address. */
  private static SpanExporter exporterTo(TraceSettings settings) {
    URI collector = settings.collector();
    URI endpoint = collector.getPath().length() <= 1 ? collector.resolve("/v1/traces") : collector;
    var exporter = OtlpHttpSpanExporter.builder();
    settings.headers().forEach(exporter::addHeader);
    String address = endpoint.toString();
    if (endpoint.getUserInfo() != null) {
      byte[] credentials = endpoint.getUserInfo().getBytes(UTF_8);
      exporter.addHeader(
          "Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
      address = address.replace("//" + endpoint.getRawUserInfo() + "@", "//");
    }
    return exporter.setEndpoint(address).build();
  }

  /** OpenTelemetry's form of a {@link TraceContext#text}. */
  public static Context contextOf(String trace) {
    return W3CTraceContextPropagator.getInstance()
        .extract(Context.root(), TraceContext.fromText(trace), HEADERS);
  }

  @Override
  public void span(String trace, String name, String address, String outcome, long from, long to) {
    tracer
        .spanBuilder(name)
        .setParent(contextOf(trace))
        .setStartTimestamp(from, TimeUnit.MILLISECONDS)
        .setAttribute("skald.address", address)
        .setAttribute("skald.outcome", outcome)
        .startSpan()
        .end(Math.max(from, to), TimeUnit.MILLISECONDS);
  }

  @Override
  public Durations durations() {
    return next.durations();
  }

  @Override
  public void committed(int shard, int bytes, long nanos) {
    next.committed(shard, bytes, nanos);
  }

  @Override
  public void undone(String type, long millis) {
    next.undone(type, millis);
  }

  @Override
  public void close() {
    provider.shutdown().join(2, TimeUnit.SECONDS);
  }
}
