package dev.skald.node.monitor;

import dev.skald.core.port.Observer;
import dev.skald.model.catalog.Measures.Kind;
import dev.skald.model.catalog.Measures.Measure;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * The histograms of sagas, steps and attempts. Each loop counts in an array of its own, with no
 * lock or atomic update, and a scrape adds the arrays up.
 */
final class BusinessMeters implements MultiCollector {
  /** Bounds double from 1 ms to 2^16 ms, about a minute, and then go up fourfold, to 50 days. */
  private static final int LAST_DOUBLING = 16;

  /** The last has no bound. */
  private static final int BUCKETS = 26;

  /** A measure's sum in milliseconds, and then its buckets. */
  private static final int WIDTH = 1 + BUCKETS;

  private record OfThread(Thread owner, AtomicLongArray cells) implements Observer.Durations {
    @Override
    public void add(int measure, long millis) {
      int sum = measure * WIDTH;
      int bucket = sum + 1 + bucketOf(millis);
      cells.setOpaque(sum, cells.getPlain(sum) + Math.max(0, millis)); // Clocks can step back.
      cells.setOpaque(bucket, cells.getPlain(bucket) + 1);
    }
  }

  private final List<Measure> measures;
  private final List<OfThread> threads = new CopyOnWriteArrayList<>();

  @SuppressWarnings("ThreadLocalUsage") // One process may hold several nodes.
  private final ThreadLocal<OfThread> own = ThreadLocal.withInitial(this::addThread);

  BusinessMeters(List<Measure> measures) {
    this.measures = measures;
  }

  Observer.Durations ofThisThread() {
    return own.get();
  }

  /**
   * A loop's thread may be replaced again and again, so it goes on with the array of one that
   * ended.
   */
  private synchronized OfThread addThread() {
    for (int i = 0; i < threads.size(); i++) {
      if (!threads.get(i).owner().isAlive()) {
        threads.set(i, new OfThread(Thread.currentThread(), threads.get(i).cells()));
        return threads.get(i);
      }
    }
    OfThread added =
        new OfThread(Thread.currentThread(), new AtomicLongArray(measures.size() * WIDTH));
    threads.add(added);
    return added;
  }

  private static int bucketOf(long millis) {
    int power = Long.SIZE - Long.numberOfLeadingZeros(Math.max(1, millis) - 1);
    return power <= LAST_DOUBLING ? power : Math.min(BUCKETS - 1, (power + LAST_DOUBLING + 1) / 2);
  }

  private static double boundSeconds(int bucket) {
    int power = Math.max(bucket, 2 * bucket - LAST_DOUBLING);
    return bucket == BUCKETS - 1 ? Double.POSITIVE_INFINITY : (1L << power) / 1000.0;
  }

  @Override
  public MetricSnapshots collect() {
    return MetricSnapshots.of(
        histogram(Kind.SAGA, "skald_saga_seconds", "From a saga's start to its end"),
        histogram(
            Kind.STEP,
            "skald_step_seconds",
            "From the start of a stage, or of the undoing, to a step's outcome"),
        histogram(
            Kind.ATTEMPT, "skald_attempt_seconds", "From an attempt at a call to its outcome"));
  }

  private HistogramSnapshot histogram(Kind kind, String name, String help) {
    HistogramSnapshot.Builder histogram = HistogramSnapshot.builder().name(name).help(help);
    for (int i = 0; i < measures.size(); i++) {
      if (measures.get(i).kind() == kind) {
        HistogramDataPointSnapshot series = series(i);
        if (kind != Kind.STEP || series.getCount() > 0) { // Most steps never have most outcomes.
          histogram.dataPoint(series);
        }
      }
    }
    return histogram.build();
  }

  /** Those of sagas and attempts, as {@link Tallies} has them. */
  Map<String, double[]> timings() {
    Map<String, double[]> timings = new TreeMap<>();
    for (int i = 0; i < measures.size(); i++) {
      Measure measure = measures.get(i);
      if (measure.kind() != Kind.STEP) {
        String kind = measure.kind().name().toLowerCase(Locale.ROOT);
        Tallies.put(
            timings,
            String.join(" ", kind, measure.owner(), measure.outcome()),
            Arrays.stream(cells(i)).asDoubleStream().toArray());
      }
    }
    return timings;
  }

  private long[] cells(int position) {
    long[] cells = new long[WIDTH];
    for (OfThread thread : threads) {
      Arrays.setAll(cells, i -> cells[i] + thread.cells().getOpaque(position * WIDTH + i));
    }
    return cells;
  }

  private HistogramDataPointSnapshot series(int position) {
    long[] cells = cells(position);
    double[] bounds =
        IntStream.range(0, BUCKETS).mapToDouble(BusinessMeters::boundSeconds).toArray();
    return HistogramDataPointSnapshot.builder()
        .labels(labelsOf(measures.get(position)))
        .classicHistogramBuckets(
            ClassicHistogramBuckets.of(bounds, Arrays.copyOfRange(cells, 1, WIDTH)))
        .sum(cells[0] / 1000.0)
        .build();
  }

  private static Labels labelsOf(Measure measure) {
    Labels outcome = Labels.of("outcome", measure.outcome());
    return switch (measure.kind()) {
      case SAGA -> outcome.add("type", measure.owner());
      case STEP -> outcome.add("type", measure.owner()).add("step", measure.step());
      case ATTEMPT -> outcome.add("service", measure.owner());
    };
  }
}
