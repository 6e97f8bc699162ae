package dev.skald.node.monitor;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.HistogramSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;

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

  private final MeterRegistry registry;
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

  public void served(Kind kind, int status, long nanos) {
    timers.get(kind.ordinal()).record(nanos, TimeUnit.NANOSECONDS);
    answered(status);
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
