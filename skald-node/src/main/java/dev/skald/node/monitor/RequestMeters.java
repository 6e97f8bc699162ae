package dev.skald.node.monitor;

import dev.skald.model.json.Json;
import dev.skald.model.json.ProblemDocument;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.regex.Pattern;

/** Times and counts clients' requests, with no look-up or allocation for each. */
public final class RequestMeters {
  /** The label {@code route}. */
  public enum Kind {
    CALL,
    READ,
    BATCH,
    START,
    OTHER
  }

  /** All kinds but OTHER together: {@code counts[i]} took at most {@code boundsMillis[i]}. */
  public record Latency(double[] boundsMillis, long[] counts, long count, double sumMillis) {}

  private static final int MOST_REASONS = 50;

  /** As in "it needs stock/lamp, which is too far behind". */
  private static final Pattern KEY = Pattern.compile("/.*(?=, )", Pattern.DOTALL);

  private final MeterRegistry registry;
  private final Map<String, Counter> refusedStarts = new ConcurrentHashMap<>();
  private final List<Timer> timers;
  private final AtomicReferenceArray<Counter> byStatus = new AtomicReferenceArray<>(1000);

  public RequestMeters(MeterRegistry registry) {
    this.registry = registry;
    timers =
        Arrays.stream(Kind.values())
            .map(
                kind ->
                    Metrics.timer("skald.http.request")
                        .description("From a request's last byte to its answer")
                        .tag("route", kind.name().toLowerCase(Locale.ROOT))
                        .register(registry))
            .toList();
  }

  public void served(Kind kind, int status, byte[] body, long nanos) {
    timers.get(kind.ordinal()).record(nanos, TimeUnit.NANOSECONDS);
    answered(status);
    if (kind == Kind.START && status >= 400 && status != 503) {
      String reason = reasonFor(status, body);
      boolean named = refusedStarts.size() < MOST_REASONS || refusedStarts.containsKey(reason);
      refusedStarts.computeIfAbsent(named ? reason : "other reasons", this::refusals).increment();
    }
  }

  /** Has nothing of a client's, such as an object's key. Only a 429 gives Skald's own words. */
  private static String reasonFor(int status, byte[] body) {
    if (status != 429) {
      return status + " " + ProblemDocument.title(status);
    }
    String detail = Json.read(body, ProblemDocument.class).detail();
    return detail.contains("/") ? KEY.matcher(detail).replaceFirst("/*") : detail;
  }

  private Counter refusals(String reason) {
    return registry.counter("skald.starts.refused", "reason", reason);
  }

  Map<String, double[]> refusedStarts() {
    Map<String, double[]> counts = new TreeMap<>();
    refusedStarts.forEach((reason, counter) -> Tallies.put(counts, reason, counter.count()));
    return counts;
  }

  public void answered(int status) {
    Counter counter = byStatus.get(status);
    if (counter == null) {
      counter = registry.counter("skald.http.responses", "status", Integer.toString(status));
      byStatus.set(status, counter);
    }
    counter.increment();
  }

  public Latency latency() {
    long[] counts = new long[Metrics.BOUNDS_MILLIS.length];
    long count = 0;
    double sum = 0;
    for (Timer timer : timers.subList(0, Kind.OTHER.ordinal())) {
      HistogramSnapshot snapshot = timer.takeSnapshot();
      for (int i = 0; i < counts.length; i++) {
        counts[i] += (long) snapshot.histogramCounts()[i].count();
      }
      count += snapshot.count();
      sum += snapshot.total(TimeUnit.MILLISECONDS);
    }
    return new Latency(Metrics.BOUNDS_MILLIS, counts, count, sum);
  }
}
