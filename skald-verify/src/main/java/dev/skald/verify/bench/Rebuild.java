package dev.skald.verify.bench;

import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Plot;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.trial.Trial;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** A node dies under load, and comes back empty. */
@Command(name = "rebuild", description = "A node dies, and copies all its shards back under load.")
public final class Rebuild extends Scenario {
  private static final int VICTIM = 0;
  private static final int AWAY_SECONDS = 10;

  /** Long enough for the node to have taken its leaderships back. */
  private static final int AFTER_SECONDS = 15;

  @Option(names = "--rate", description = "Checkouts a second (default: 10000).")
  private double rate = 10_000;

  @Option(names = "--customers", description = "Wallets to store (default: 5000000).")
  private int customers = 5_000_000;

  @Option(names = "--items", description = "Items to store (default: 10000).")
  private int items = Checkouts.ITEMS;

  @Option(names = "--steady", description = "Seconds to run first as `checkout` does (default: 0).")
  private int steadySeconds;

  @Option(names = "--steady-rate", description = "The rate of those seconds (default: 20000).")
  private double steadyRate = 20_000;

  @Option(names = "--silent", description = "Freezes the node first, so no connection breaks.")
  private boolean silent;

  @Override
  List<String> prepare() {
    require(
        rate > 0 && customers > 0 && items > 0, "--rate, --customers and --items must be above 0");
    require(steadySeconds >= 0 && steadyRate > 0, "--steady or --steady-rate is too low");
    // So that snapshots are needed, however short the run.
    return List.of("--set", "retainedLog=256MiB");
  }

  @Override
  void drive(Trial trial) {
    LocalCluster cluster = trial.cluster();
    say(trial, "storing %,d wallets".formatted(scaled(customers)));
    Jobs.supply(trial.engine(), scaled(customers), scaled(items));
    Checkouts mix = Checkouts.standard(scaled(customers), scaled(items));
    if (steadySeconds > 0) {
      runSteadily(trial, mix);
      trial.engine().atRate(scaled(rate), mix);
    } else {
      warmUp(trial, scaled(rate), mix);
    }
    trial.engine().probe(Trial.PROBES / 3 * cluster.size(), 200);
    Span normal = trial.hold(5);
    mark(trial, "death");
    if (silent) {
      cluster.node(VICTIM).pause();
    } else {
      cluster.node(VICTIM).kill();
    }
    Span away = new Span(normal.to(), trial.hold(AWAY_SECONDS).to());
    cluster.node(VICTIM).kill();
    cluster.wipeDisk(VICTIM);
    mark(trial, "back, empty");
    trial.mend();
    mark(trial, "healthy");
    Span copying = new Span(away.to(), trial.nextSecond());
    Span returning = new Span(copying.to(), trial.hold(AFTER_SECONDS).to());
    Span whole = new Span(away.to(), returning.to());
    double restartSeconds = restart(trial);
    afterAudit(
        card -> {
          Series load = trial.timeline().series("checkout");
          card.heading("A death and a rebuild");
          card.figure("checkouts' p99 before", load.waitMillis(normal, 99), "ms");
          card.atMost("gap in service at the death", gapMillis(trial, away), "ms", 2000);
          card.figure("healthy again after", copying.seconds(), "s");
          card.atMost("p99 until then", load.waitMillis(copying, 99), "ms", 250);
          card.atMost("p99 until it leads again", load.waitMillis(whole, 99), "ms", 250);
          card.figure("p99 of the last 15 s alone", load.waitMillis(returning, 99), "ms");
          card.figure("longest gap meanwhile", gapMillis(trial, whole), "ms");
          card.atMost("another node was killed, and healthy again in", restartSeconds, "s", 10);
        });
  }

  private void runSteadily(Trial trial, Checkouts mix) {
    Engine.Flow flow = warmUp(trial, scaled(steadyRate), mix);
    mark(trial, "measuring");
    Span span = trial.hold(steadySeconds);
    flow.stop();
    afterAudit(card -> CheckoutBench.score(card, trial, span, memoryMebibytes()));
  }

  /** Kills a node that keeps its disk, and times its return. */
  private double restart(Trial trial) {
    mark(trial, "restart");
    trial.cluster().node(VICTIM + 1).kill();
    long began = trial.engine().now();
    trial.mend();
    return (trial.engine().now() - began) / 1e6;
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }

  @Override
  Plot plot(Trial trial, Span whole) {
    return withGaps(super.plot(trial, whole), trial, whole);
  }
}
