package dev.skald.node.monitor;

import dev.skald.core.metrics.Workload;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Adds up the unfinished work of the shards that one node leads, by type and by service. */
final class WorkMeters {
  private record Series(String name, Tags tags) {}

  private final Map<Series, Double> values = new HashMap<>();
  private final long now;

  /** {@code now} is in epoch milliseconds. */
  WorkMeters(long now) {
    this.now = now;
  }

  void add(Workload work) {
    work.runningSagas().forEach((type, n) -> sum("skald.sagas.running", Tags.of("type", type), n));
    work.lateSchedulesMillis()
        .forEach((type, millis) -> longest("skald.schedules.late", Tags.of("type", type), millis));
    for (Workload.Stalled each : work.stalled()) {
      Tags tags = Tags.of("type", each.type(), "kind", each.kind(), "service", each.service());
      sum("skald.stalled", tags, each.count());
      longest("skald.stalled.oldest", tags, Math.max(0, now - each.since())); // Clocks differ.
    }
    for (Workload.Service each : work.services()) {
      Tags tags = Tags.of("service", each.name());
      sum("skald.service.unsettled.calls", tags, each.unsettled());
      sum("skald.service.calls.in.flight", tags, each.inFlight());
      longest("skald.service.oldest.wait", tags, each.waitedMillis());
    }
  }

  void register(MeterRegistry out) {
    values.forEach(
        (series, value) ->
            Gauge.builder(series.name(), () -> value).tags(series.tags()).register(out));
  }

  private void sum(String name, Tags tags, long count) {
    merge(name, tags, (double) count, Double::sum);
  }

  private void longest(String name, Tags tags, long millis) {
    merge(name + ".seconds", tags, millis / 1000.0, Math::max);
  }

  private void merge(String name, Tags tags, double value, BinaryOperator<Double> combine) {
    values.merge(new Series(name, tags), value, combine);
  }
}
