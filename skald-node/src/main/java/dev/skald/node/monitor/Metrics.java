package dev.skald.node.monitor;

import dev.skald.core.port.Observer;
import dev.skald.core.shard.ShardStatus;
import dev.skald.model.catalog.Measures;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** A node's Prometheus metrics, as docs/monitoring.md lists them. */
public final class Metrics implements Observer, AutoCloseable {
  static final double[] BOUNDS_MILLIS = {
    0.5, 1, 2, 3, 5, 7.5, 10, 15, 25, 35, 50, 75, 100, 150, 250, 350, 500, 750, 1000, 2500, 5000,
    10_000, 30_000
  };

  private final PrometheusMeterRegistry registry = newRegistry();
  private final RequestMeters requests = new RequestMeters(registry);
  private final JvmGcMetrics collector = new JvmGcMetrics();
  private final Map<String, Timer> undos = new ConcurrentHashMap<>();
  private final Timer commits =
      timer("skald.commit").description("From proposing a batch to its commit").register(registry);
  private final DistributionSummary batches =
      DistributionSummary.builder("skald.batch").baseUnit("bytes").register(registry);

  private final BusinessMeters business;

  /** {@code measures} is asked last, so that a node can make its catalog meanwhile. */
  public Metrics(Supplier<List<Measures.Measure>> measures) {
    collector.bindTo(registry);
    new JvmMemoryMetrics().bindTo(registry);
    new ProcessorMetrics().bindTo(registry);
    new FileDescriptorMetrics().bindTo(registry);
    new UptimeMetrics().bindTo(registry);
    business = new BusinessMeters(measures.get());
    registry.getPrometheusRegistry().register(business);
  }

  public RequestMeters requests() {
    return requests;
  }

  public Tallies tallies() {
    return new Tallies(business.timings(), requests.refusedStarts());
  }

  public void gauge(String name, LongSupplier level) {
    Gauge.builder(name, level::getAsLong).register(registry);
  }

  public void counter(String name, LongSupplier total) {
    // The registry holds its source weakly, and its function strongly.
    FunctionCounter.builder(name, this, self -> (double) total.getAsLong()).register(registry);
  }

  @Override
  public Durations durations() {
    return business.ofThisThread();
  }

  @Override
  public void committed(int shard, int bytes, long nanos) {
    commits.record(nanos, TimeUnit.NANOSECONDS);
    batches.record(bytes);
  }

  @Override
  public void undone(String type, long millis) {
    undos
        .computeIfAbsent(type, name -> timer("skald.undo").tag("type", name).register(registry))
        .record(millis, TimeUnit.MILLISECONDS);
  }

  /** The text for Prometheus. It is slow, so call it off the loops. */
  public String scrape(int node, List<ShardStatus> shards) {
    // Shards' series come and go with leadership and heat, so each scrape describes them afresh.
    PrometheusMeterRegistry snapshot = newRegistry();
    try {
      shards.forEach(shard -> describe(snapshot, node, shard));
      WorkMeters work = new WorkMeters(System.currentTimeMillis());
      shards.forEach(shard -> work.add(shard.work()));
      work.register(snapshot);
      return registry.scrape() + snapshot.scrape();
    } finally {
      snapshot.close();
    }
  }

  @Override
  public void close() {
    collector.close();
    registry.close();
  }

  static Timer.Builder timer(String name) {
    return Timer.builder(name)
        .serviceLevelObjectives(
            Arrays.stream(BOUNDS_MILLIS)
                .mapToObj(millis -> Duration.ofNanos((long) (millis * 1e6)))
                .toArray(Duration[]::new));
  }

  private static void describe(MeterRegistry out, int node, ShardStatus shard) {
    Tags tags = Tags.of("shard", Integer.toString(shard.shard()));
    level(out, "leader", tags, shard.leader() == node ? 1 : 0);
    level(out, "hasLeader", tags, shard.leader() >= 0 ? 1 : 0);
    level(out, "caughtUp", tags, shard.caughtUp() ? 1 : 0);
    level(out, "diskTrouble", tags, shard.trouble().isEmpty() ? 0 : 1);
    level(out, "term", tags, shard.term());
    level(out, "appliedIndex", tags, shard.applied());
    level(out, "checkpointedIndex", tags, shard.checkpointed());
    shard.gauges().forEach((name, value) -> level(out, name, tags, value));
    shard
        .restrained()
        .forEach(
            (code, how) ->
                level(out, "restrainedHandler", tags.and("handler", code, "how", how), 1));
    // A label for each key would make a new series whenever another object became busy.
    shard.hot().entrySet().stream()
        .collect(Collectors.toMap(hot -> typeOf(hot.getKey()), Map.Entry::getValue, Math::max))
        .forEach((type, turns) -> level(out, "hotTurns", tags.and("type", type), turns));
    shard.counters().forEach((name, n) -> out.counter(nameOf(name), tags).increment((double) n));
  }

  private static String typeOf(String address) {
    return address.substring(0, address.indexOf('/'));
  }

  private static void level(MeterRegistry out, String name, Tags tags, long value) {
    Gauge.builder(nameOf(name), () -> value).tags(tags).register(out);
  }

  private static String nameOf(String camelCase) {
    return "skald.shard." + camelCase.replaceAll("(?=[A-Z])", ".").toLowerCase(Locale.ROOT);
  }

  private static PrometheusMeterRegistry newRegistry() {
    return new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  }
}
