package dev.skald.verify.bench;

import dev.skald.verify.audit.Findings;
import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.figures.Plot;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Job;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Progress;
import dev.skald.verify.trial.Checking;
import dev.skald.verify.trial.LocalOptions;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Usage;
import dev.skald.verify.trial.Verdict;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What all scenarios share: a cluster, a warm-up, the audit, a scorecard and a plot. */
public abstract class Scenario extends Checking {
  /** The most that the slowest 1% may wait beyond the provider's own time. */
  static final double P99_MILLIS = 100;

  /** Not scaled: with fewer, the provider's latency would be the limit. */
  private static final int FLAT_OUT_CLIENTS = 8000;

  private static final int PLOT_POINTS = 300;

  @Option(
      names = "--cpus",
      split = ":",
      paramLabel = "LIST",
      description = "Pins each node, as in 0-3:4-7:8-11. More lists make more nodes.")
  private List<String> cpus = new ArrayList<>();

  @Option(names = "--scale", description = "Multiplies rates, counts and targets (default: 1).")
  double scale = 1;

  @Option(names = "--warm-up", description = "Seconds of unmeasured load first (default: 20).")
  int warmUpSeconds = 20;

  @Option(
      names = "--memory-gib",
      description = "Each node's memory (default: 4 in most scenarios).")
  private @Nullable Double memoryGibibytes;

  @Option(names = "--retention", description = "Such as 2m, in place of the nodes' default.")
  private @Nullable String retention;

  @Option(
      names = "--init",
      paramLabel = "OPTION",
      description = "For init, as in --init=--shards=24.")
  private List<String> init = new ArrayList<>();

  @Option(names = "--audit-one-in", description = "Reads back only a sample (default: 1, all).")
  private int oneIn = 1;

  @Option(names = "--plot", description = "The SVG file to write (default: SCENARIO.svg).")
  private @Nullable Path plotFile;

  @Mixin private LocalOptions local = new LocalOptions();

  private final Map<Double, String> marks = new TreeMap<>();
  private final List<Consumer<Scorecard>> scoring = new ArrayList<>();

  /** Drives the load, and says with {@link #afterAudit} how to score it. */
  abstract void drive(Trial trial);

  /** The series to draw over time. */
  abstract List<String> plotted();

  /** Checks the scenario's own options, and gives any that it needs for {@code skald init}. */
  List<String> prepare() {
    return List.of();
  }

  ClusterSpec adjust(ClusterSpec spec) {
    return spec;
  }

  private String name() {
    return getClass().getAnnotation(Command.class).name();
  }

  @Override
  protected final Verdict run(PrintStream out) throws IOException {
    require(scale > 0 && scale <= 100, "--scale must be above 0, and at most 100");
    require(warmUpSeconds >= 0 && oneIn > 0, "--warm-up and --audit-one-in are too low");
    Path file = (plotFile != null ? plotFile : Path.of(name() + ".svg")).toAbsolutePath();
    Files.createDirectories(file.resolveSibling(""));
    List<String> options = new ArrayList<>(prepare());
    options.addAll(List.of("--memory", (long) memoryMebibytes() + "MiB"));
    retention = retention != null ? retention : defaultRetention();
    options.addAll(retention == null ? List.of() : List.of("--retention", retention));
    options.addAll(init);
    out.printf(
        "%s at scale %s, seed %d; nodes on %s; driver on %d cores%n",
        name(),
        Scorecard.number(scale),
        local.seed(),
        cpus.isEmpty() ? "any core" : String.join(":", cpus),
        Runtime.getRuntime().availableProcessors());
    return Trial.run(
        adjust(local.spec(Math.max(3, cpus.size()), cpus, false, options)),
        local.seed(),
        out,
        trial -> {
          if (Files.getFileStore(trial.cluster().folder()).type().equals("tmpfs")) {
            out.println("WARNING: the data is in memory, where syncs are free. Use --dir.");
          }
          drive(trial);
          Span whole = new Span(0, say(trial, "auditing"));
          Findings findings = trial.audit(oneIn, retention != null);
          Scorecard card = new Scorecard();
          scoring.forEach(part -> part.accept(card));
          Files.writeString(file, plot(trial, whole).svg());
          say(trial, "wrote " + file);
          return Verdict.announce(findings, card, out);
        });
  }

  /** Waits are known only once the audit has the provider's ledger. */
  final void afterAudit(Consumer<Scorecard> part) {
    scoring.add(part);
  }

  /** Prints a line of progress, and gives the second. */
  static int say(Trial trial, String text) {
    System.out.printf("%6.1f s  %s%n", trial.engine().now() / 1e6, text);
    return (int) (trial.engine().now() / 1_000_000);
  }

  /** Prints a line of progress, and marks the plot. */
  final void mark(Trial trial, String text) {
    say(trial, text);
    marks.put(trial.engine().now() / 1e6, text);
  }

  final int scaled(double count) {
    return (int) Math.ceil(count * scale);
  }

  final double memoryMebibytes() {
    return Objects.requireNonNullElse(memoryGibibytes, defaultMemoryGibibytes()) * 1024;
  }

  /** Null leaves the nodes' own default. */
  @Nullable String defaultRetention() {
    return null;
  }

  double defaultMemoryGibibytes() {
    return 4;
  }

  final long seed() {
    return local.seed();
  }

  /** Supplies the standard population, and gives the standard mix of checkouts on it. */
  final Checkouts openShop(Trial trial) {
    Jobs.supply(trial.engine(), scaled(Checkouts.CUSTOMERS), scaled(Checkouts.ITEMS));
    return standardMix();
  }

  final Checkouts standardMix() {
    return Checkouts.standard(scaled(Checkouts.CUSTOMERS), scaled(Checkouts.ITEMS));
  }

  /**
   * Climbs to {@code rate} while the nodes' code is compiled, and leaves that flow running. It
   * reads their metrics as monitoring would, since a node's first such request discards compiled
   * code.
   */
  final Engine.Flow warmUp(Trial trial, double rate, Job job) {
    say(trial, "warming up");
    for (double share : new double[] {0.1, 0.25, 0.5, 0.75}) {
      Engine.Flow flow = trial.engine().atRate(rate * share, job);
      Pause.seconds(warmUpSeconds / 5.0);
      Insight.metrics(trial);
      flow.stop();
    }
    Engine.Flow flow = trial.engine().atRate(rate, job);
    Pause.seconds(warmUpSeconds / 5.0);
    return flow;
  }

  /** The checkouts a second that end when thousands of clients send them back to back. */
  final double measureCapacity(Trial trial, Checkouts mix) {
    mark(trial, "flat out");
    Progress progress = trial.engine().progress();
    trial.engine().flatOut(FLAT_OUT_CLIENTS, mix.alwaysAwaited());
    Pause.seconds(8);
    long before = progress.ended();
    Pause.seconds(6);
    double capacity = (progress.ended() - before) / 6.0;
    trial.drain();
    if (capacity < 1) {
      throw new IllegalStateException("No checkout ended while measuring the capacity");
    }
    return capacity;
  }

  /** The usual figures and targets for load at a steady rate. */
  static void scoreSteady(Scorecard card, Series series, Span span, double p99Millis) {
    card.figure("offered", Math.rint(series.offeredRate(span)), "/s");
    card.atLeast("finished", series.finishedPercent(span), "%", 99);
    card.figure("wait, p50", series.waitMillis(span, 50), "ms");
    card.atMost("wait, p99", series.waitMillis(span, 99), "ms", p99Millis);
  }

  static void scoreCost(Scorecard card, Trial trial, Series series, Span span) {
    Usage usage = trial.usage();
    double rate = series.finishedRate(span);
    card.figure("nodes' CPU for each", 1e6 * usage.nodeCores(span) / rate, "us");
    card.figure("cores busy in the nodes", usage.nodeCores(span), "");
    card.figure("cores busy in the driver and provider", usage.driverCores(span), "");
    if (usage.driverCores(span) > 0.85 * Runtime.getRuntime().availableProcessors()) {
      card.note("WARNING: the driver may have been the limit");
    }
  }

  /**
   * A p99 varies from one second to the next with no fault. So normal is no worse than the worst
   * calm second, though a chance stall in that second can't make it more than half as high again.
   */
  static double normalP99Limit(Series series, Span calm) {
    double worst =
        calm.each().mapToDouble(at -> series.waitMillis(new Span(at, at + 1), 99)).max().orElse(0);
    return Math.min(worst, 1.5 * series.waitMillis(calm, 99));
  }

  /** The seconds into the span after which every second had its p99 within the limit. */
  static double recoveredAfter(Series load, Span recovery) {
    int good = recovery.to();
    while (good > recovery.from() && load.waitMillis(new Span(good - 1, good), 99) <= P99_MILLIS) {
      good--;
    }
    return good == recovery.to() ? Double.POSITIVE_INFINITY : good - recovery.from();
  }

  /** The slowest write to a probe that was under way in the span. */
  static double gapMillis(Trial trial, Span span) {
    return trial.timeline().longestGapMillis(span.from() * 1_000_000L, span.to() * 1_000_000L);
  }

  /** The seconds for each point of the plot. */
  static int step(Span whole) {
    return Math.max(1, Math.ceilDiv(whole.seconds(), PLOT_POINTS));
  }

  static Plot withGaps(Plot plot, Trial trial, Span whole) {
    int step = step(whole);
    return plot.panel("longest gap in service, ms", true)
        .line("probes", i -> gapMillis(trial, new Span(i * step, (i + 1) * step)));
  }

  Plot plot(Trial trial, Span whole) {
    int step = step(whole);
    IntFunction<Span> at = i -> new Span(i * step, (i + 1) * step);
    double[] xs = IntStream.range(0, whole.seconds() / step).mapToDouble(i -> i * step).toArray();
    Plot plot = new Plot("skald bench " + name(), "seconds", xs);
    marks.forEach(plot::mark);
    plot.panel("finished a second", false);
    for (String label : plotted()) {
      plot.line(label, i -> trial.timeline().series(label).finishedRate(at.apply(i)));
    }
    ProviderTraffic provider = new ProviderTraffic(trial);
    if (provider.rate(whole) > 0) {
      plot.line("provider calls", i -> provider.rate(at.apply(i)));
    }
    plot.panel("p99 wait of the finished, ms", true);
    for (String label : plotted()) {
      plot.line(label, i -> trial.timeline().series(label).finishedWaitMillis(at.apply(i), 99));
    }
    return plot.panel("MiB a node", false)
        .line("memory", i -> trial.usage().peakMebibytes(at.apply(i)))
        .line("disk", i -> trial.usage().diskBytes(i * step) / (1 << 20));
  }
}
