package dev.skald.verify.trial;

import dev.skald.verify.cluster.Child;
import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Engine;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** What the cluster's processes used, sampled once a second. */
public final class Usage implements AutoCloseable {
  private final NavigableMap<Integer, Sample> samples = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService sampler =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  private record Sample(double nodesCpu, double driverCpu, double memory, double disk) {}

  Usage(LocalCluster cluster, Engine engine) {
    sampler.scheduleAtFixedRate(
        () -> samples.put((int) Math.round(engine.now() / 1e6), sample(cluster)),
        1_000_000 - engine.now() % 1_000_000,
        1_000_000,
        TimeUnit.MICROSECONDS);
  }

  private static Sample sample(LocalCluster cluster) {
    Duration own = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
    return new Sample(
        cluster.nodes().stream().mapToDouble(Child::cpuSeconds).sum(),
        own.toMillis() / 1e3 + cluster.providerProcess().cpuSeconds(),
        highest(cluster.nodes().stream().mapToDouble(Child::residentMebibytes)),
        IntStream.range(0, cluster.size()).mapToLong(cluster::diskBytes).average().orElse(0));
  }

  private static double highest(DoubleStream values) {
    return values.filter(Double::isFinite).max().orElse(Double.NaN);
  }

  private double at(int second, ToDoubleFunction<Sample> field) {
    Map.Entry<Integer, Sample> entry = samples.floorEntry(second);
    return entry == null ? Double.NaN : field.applyAsDouble(entry.getValue());
  }

  /** The cores that all nodes together kept busy, over a span in which none restarted. */
  public double nodeCores(Span span) {
    return (at(span.to(), Sample::nodesCpu) - at(span.from(), Sample::nodesCpu)) / span.seconds();
  }

  /** The cores that this process and the provider kept busy. */
  public double driverCores(Span span) {
    return (at(span.to(), Sample::driverCpu) - at(span.from(), Sample::driverCpu)) / span.seconds();
  }

  /** The most that any one node had resident. */
  public double peakMebibytes(Span span) {
    return highest(span.each().mapToDouble(second -> at(second + 1, Sample::memory)));
  }

  /** The mean size of a node's data folder. */
  public double diskBytes(int second) {
    return at(second, Sample::disk);
  }

  @Override
  public void close() {
    sampler.shutdownNow();
  }
}
