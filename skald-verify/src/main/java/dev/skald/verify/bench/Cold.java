package dev.skald.verify.bench;

import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Job;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The same work on objects that are in memory, and on objects that must be read from the disk. */
@Command(name = "cold", description = "Far more objects than memory: cached against cold work.")
public final class Cold extends Scenario {
  /** With these, nothing but a node's own cache stands between its stores and the disk. */
  static final List<String> NO_PAGE_CACHE = List.of("--set", "directReads=true");

  private static final int CACHED_WALLETS = 10_000;
  private static final int BATCH = 100;
  private static final int BATCH_CLIENTS = 48;
  private static final int CHECKOUT_CLIENTS = 3000;
  private static final int WATCHED_RATE = 500;
  private static final int SETTLE_SECONDS = 3;

  @Option(names = "--wallets", description = "Wallets to store (default: 20000000).")
  private int wallets = 20_000_000;

  @Option(names = "--seconds", description = "For each case (default: 10).")
  private int seconds = 10;

  @Option(names = "--target", description = "Cold work's share of the cached rate (default: 70).")
  private double targetPercent = 70;

  @Override
  List<String> prepare() {
    require(seconds > 0, "--seconds must be above 0");
    require(scaled(wallets) > CACHED_WALLETS, "--wallets must be above " + CACHED_WALLETS);
    return NO_PAGE_CACHE;
  }

  @Override
  double defaultMemoryGibibytes() {
    return 0.75;
  }

  @Override
  void drive(Trial trial) {
    say(trial, "storing %,d wallets".formatted(scaled(wallets)));
    Jobs.supply(trial.engine(), scaled(wallets), Checkouts.ITEMS);
    Keys cached = Keys.even(0, CACHED_WALLETS);
    Keys cold = Keys.even(CACHED_WALLETS, scaled(wallets) - CACHED_WALLETS);
    Keys items = Keys.skewed(Checkouts.ITEMS, 0.99);
    warmUp(trial, 5000 * scale, new Checkouts(cached, items));
    trial.drain();
    double stored = trial.usage().diskBytes(trial.nextSecond()) / (1 << 20);
    afterAudit(card -> card.figure("a node's data folder", stored, "MiB"));

    compare(
        trial,
        "checkout",
        flatOut(
            trial,
            "cached checkouts",
            CHECKOUT_CLIENTS,
            new Checkouts(cached, items).alwaysAwaited()),
        flatOut(
            trial, "cold checkouts", CHECKOUT_CLIENTS, new Checkouts(cold, items).alwaysAwaited()));
    compare(
        trial,
        "events",
        flatOut(trial, "cached events", BATCH_CLIENTS, Jobs.deposits("events", cached, BATCH)),
        flatOut(trial, "cold events", BATCH_CLIENTS, Jobs.deposits("events", cold, BATCH)));

    mark(trial, "a steady rate");
    Span besideCached = watch(trial, cached, cached);
    Span besideCold = watch(trial, cached, cold);
    afterAudit(
        card -> {
          Series watched = trial.timeline().series("cached");
          double usual = watched.waitMillis(besideCached, 99);
          card.heading("A cached object's p99");
          card.figure("beside cached events", usual, "ms");
          card.atMost("beside cold events", watched.waitMillis(besideCold, 99), "ms", 2 * usual);
          Span all = new Span(0, besideCold.to());
          card.atMost(
              "a node's memory", trial.usage().peakMebibytes(all), "MiB", memoryMebibytes());
        });
  }

  private Span flatOut(Trial trial, String name, int clients, Job job) {
    mark(trial, name);
    trial.engine().flatOut(clients, job);
    return measure(trial);
  }

  private Span watch(Trial trial, Keys watched, Keys others) {
    trial.engine().atRate(WATCHED_RATE, Jobs.deposits("cached", watched, 1));
    trial.engine().atRate(10_000 * scale / BATCH, Jobs.deposits("events", others, BATCH));
    return measure(trial);
  }

  private Span measure(Trial trial) {
    trial.hold(SETTLE_SECONDS);
    Span span = trial.hold(seconds);
    trial.drain();
    return span;
  }

  private void compare(Trial trial, String label, Span cached, Span cold) {
    afterAudit(card -> score(card, trial, label, cached, cold));
  }

  private void score(Scorecard card, Trial trial, String label, Span cached, Span cold) {
    Series series = trial.timeline().series(label);
    card.heading("Flat out: " + label);
    for (Span span : List.of(cached, cold)) {
      String name = span.equals(cached) ? "cached" : "cold";
      double rate = series.finishedRate(span);
      card.figure(name, Math.rint(rate), "/s");
      card.figure(name + ", nodes' CPU for each", 1e6 * trial.usage().nodeCores(span) / rate, "us");
    }
    double percent = 100 * series.finishedRate(cold) / series.finishedRate(cached);
    card.atLeast("cold against cached", percent, "%", targetPercent);
  }

  @Override
  List<String> plotted() {
    return List.of("checkout", "events", "cached");
  }
}
