package dev.skald.verify.bench;

import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Erasure and a backup go through all of a busy cluster's data. */
@Command(
    name = "upkeep",
    description = "Erasure and a backup at 70%% of capacity, with more data than memory.")
public final class Upkeep extends Scenario {
  private static final double P99_DURING_UPKEEP = 150;
  private static final int PASSES = 4;

  @Mixin private LoadShare load = new LoadShare();

  @Option(names = "--wallets", description = "Wallets to store (default: 20000000).")
  private int wallets = 20_000_000;

  @Option(names = "--erase-within", description = "In seconds (default: 1200).")
  private int eraseWithin = 1200;

  @Override
  List<String> prepare() {
    require(load.isValid() && wallets > 0, "--load, --rate or --wallets is out of range");
    require(eraseWithin >= 40, "--erase-within must be at least 40");
    List<String> options = new ArrayList<>(Cold.NO_PAGE_CACHE);
    options.addAll(List.of("--set", "eraseWithin=" + eraseWithin + "s"));
    options.addAll(List.of("--set", "retainedLog=128MiB"));
    return options;
  }

  @Override
  double defaultMemoryGibibytes() {
    return 1;
  }

  @Override
  void drive(Trial trial) {
    LocalCluster cluster = trial.cluster();
    say(trial, "storing %,d wallets".formatted(scaled(wallets)));
    Jobs.supply(trial.engine(), scaled(wallets), Checkouts.ITEMS);
    Checkouts mix =
        new Checkouts(Keys.even(0, scaled(wallets)), Keys.skewed(Checkouts.ITEMS, 0.99));
    trial.engine().atRate(load.find(this, trial, mix, 0.7), mix);
    trial.hold(3);
    double stored = cluster.diskBytes(0) / (double) (1 << 20);

    // Passes begin a period apart, so any period holds as much of them as one whole pass.
    mark(trial, "erasure");
    Span erasing = trial.hold(eraseWithin / PASSES);
    mark(trial, "backup");
    cluster.skald("backup", List.of("--to", cluster.folder().resolve("backups").toString()));
    Span backingUp = new Span(erasing.to(), trial.nextSecond());
    mark(trial, "backed up");
    double unerased = unerasedSeconds(trial);
    afterAudit(
        card -> {
          Series checkouts = trial.timeline().series("checkout");
          card.figure("a node's data folder", Math.rint(stored), "MiB");
          card.figure("a node's memory", memoryMebibytes(), "MiB");
          score(card, "An erasure pass", checkouts, erasing);
          card.atMost("deleted data may have stayed for", unerased, "s", eraseWithin);
          score(card, "A backup", checkouts, backingUp);
          card.figure("it took", backingUp.seconds(), "s");
        });
  }

  /** A node that has made no second pass yet has held nothing for longer than it has run. */
  private static double unerasedSeconds(Trial trial) {
    double began = trial.engine().epochMillis() / 1e3;
    double erasedBefore =
        Insight.metrics(trial).stream()
            .mapToDouble(node -> Insight.total(List.of(node), "skald_erased_before_seconds"))
            .min()
            .orElse(0);
    return Math.rint(System.currentTimeMillis() / 1e3 - Math.max(began, erasedBefore));
  }

  private static void score(Scorecard card, String heading, Series checkouts, Span span) {
    card.heading(heading);
    scoreSteady(card, checkouts, span, P99_DURING_UPKEEP);
    LoadShare.noteWindows(card, checkouts, span);
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }
}
