package dev.skald.verify.trial;

import dev.skald.verify.audit.Audit;
import dev.skald.verify.audit.Findings;
import dev.skald.verify.audit.Promise;
import dev.skald.verify.cluster.ClusterSpec;
import dev.skald.verify.cluster.Fault;
import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.cluster.ProviderControl;
import dev.skald.verify.figures.Span;
import dev.skald.verify.figures.Timeline;
import dev.skald.verify.history.History;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Pause;
import dev.skald.verify.http.Reader;
import dev.skald.verify.load.Engine;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A healthy local cluster, a client of it, and the audit that ends the run. */
public final class Trial implements AutoCloseable {
  /** Sagas are decided within 30 seconds, and their refunds may take longer. */
  public static final Duration PATIENCE = Duration.ofSeconds(90);

  /** How many probes it takes to reach nearly every shard of three nodes. */
  public static final int PROBES = 64;

  /** In bytes a second. A node may have to copy all its data before it is healthy. */
  private static final double SLOWEST_COPY = 30e6;

  private final LocalCluster cluster;
  private final Engine engine;
  private final Usage usage;
  private final Timeline timeline = new Timeline();
  private final List<String> troubles = new ArrayList<>();

  /** The work of a command. */
  @FunctionalInterface
  public interface Script {
    Verdict run(Trial trial) throws IOException;
  }

  /** Runs the script on a new cluster. Keeps the cluster's folder if it holds evidence. */
  public static Verdict run(ClusterSpec spec, long seed, PrintStream out, Script script)
      throws IOException {
    return run(spec, 0, seed, out, script);
  }

  /** Likewise, with {@link Names#prefixWallets}. If that is above 0, Tidewell places by prefix. */
  public static Verdict run(
      ClusterSpec plain, int prefixWallets, long seed, PrintStream out, Script script)
      throws IOException {
    ClusterSpec spec = prefixWallets == 0 ? plain : plain.withOption("--app=placeByPrefix=true");
    try (LocalCluster cluster = new LocalCluster(spec)) {
      Verdict verdict = Verdict.COULD_NOT_RUN;
      try {
        if (!cluster.awaitHealthy(120)) {
          throw new IllegalStateException("The cluster didn't become healthy");
        }
        try (Trial trial = new Trial(cluster, new Names("t", "c", prefixWallets), seed)) {
          verdict = script.run(trial);
        }
      } catch (RuntimeException e) {
        // Ctrl-C reaches the nodes too, and may do so before the clean-up begins.
        if (!Pause.until(0.5, cluster::stopping)) {
          throw e;
        }
      } finally {
        if ((spec.keep() || verdict.compareTo(Verdict.BROKEN) >= 0) && !cluster.stopping()) {
          cluster.keepFolder();
          out.println("The logs, data and history are kept in " + cluster.folder());
        }
      }
      return verdict;
    }
  }

  private Trial(LocalCluster cluster, Names names, long seed) {
    this.cluster = cluster;
    cluster.provider().set(ProviderControl.USUAL);
    engine = new Engine(cluster.target(), names, seed, threads(), history());
    usage = new Usage(cluster, engine);
  }

  /** Half the cores, which leaves the rest to the provider and the collector. */
  public static int threads() {
    return Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 8);
  }

  private Path history() {
    return cluster.folder().resolve("history");
  }

  public LocalCluster cluster() {
    return cluster;
  }

  public Engine engine() {
    return engine;
  }

  public Usage usage() {
    return usage;
  }

  /** Empty until the audit. */
  public Timeline timeline() {
    return timeline;
  }

  /** Waits for the next whole second of the client's clock, and gives it. */
  public int nextSecond() {
    return awaitSecond((int) (engine.now() / 1_000_000) + 1);
  }

  public int awaitSecond(int second) {
    Pause.seconds(Math.max(0, second - engine.now() / 1e6));
    return second;
  }

  /** Lets the load run for so many whole seconds, and gives them. */
  public Span hold(int seconds) {
    int from = nextSecond();
    return new Span(from, awaitSecond(from + seconds));
  }

  /** Ends any fault, and waits for health. It is a finding if that doesn't come. */
  public boolean mend() {
    Fault.mend(cluster);
    long stored = IntStream.range(0, cluster.size()).mapToLong(cluster::diskBytes).max().orElse(0);
    boolean healthy = cluster.awaitHealthy(PATIENCE.toSeconds() + stored / SLOWEST_COPY);
    if (!healthy) {
      troubles.add(
          "The cluster didn't become healthy again, at "
              + nextSecond()
              + " s: "
              + cluster.laggards());
    }
    return healthy;
  }

  public void drain() {
    engine.drain((double) PATIENCE.toSeconds());
  }

  /** Ends the load, and checks everything. */
  public Findings audit(int oneIn, boolean sagasExpire) {
    cluster.provider().set(ProviderControl.USUAL);
    drain();
    engine.finishHistory();
    Findings findings;
    try (Reader reader = new Reader(cluster.target(), 2 * threads())) {
      findings =
          new Audit(reader::get, new Audit.Options(PATIENCE, oneIn, sagasExpire), timeline)
              .run(new History(List.of(history())), cluster.provider()::ledger);
    }
    long badCalls = cluster.provider().summary().path("badCalls").asLong();
    findings.check(
        Promise.ANSWERS, badCalls == 0, () -> "The provider rejected " + badCalls + " calls");
    cluster.nodes().forEach(node -> troubles.addAll(node.deaths()));
    troubles.forEach(trouble -> findings.broke(Promise.ANSWERS, trouble));
    return findings;
  }

  @Override
  public void close() {
    usage.close();
    engine.close();
  }
}
