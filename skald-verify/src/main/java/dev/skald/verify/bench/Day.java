package dev.skald.verify.bench;

import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Several days of the peak, scaled down: memory and retention are shrunk alike. */
@Command(name = "day", description = "Checkouts and events through several short retentions.")
public final class Day extends Scenario {
  private static final int BATCH = 100;
  private static final int RETENTIONS = 6;

  /** Orders are kept for ever. If nothing expired, the disk would grow by about half. */
  private static final double MOST_GROWTH_PERCENT = 20;

  @Option(names = "--seconds", description = "Six retentions in all (default: 1800).")
  private int seconds = 1800;

  @Option(names = "--wallets", description = "Wallets to store (default: 10000000).")
  private int wallets = 10_000_000;

  @Option(names = "--rate", description = "Checkouts a second (default: 2500).")
  private double rate = 2500;

  @Option(names = "--events", description = "Keyed events a second (default: 20000).")
  private double events = 20_000;

  @Override
  List<String> prepare() {
    require(seconds >= 60 && wallets > 0, "--seconds must be 60 or more, and --wallets above 0");
    require(rate > 0 && events > 0, "--rate and --events must be above 0");
    return Cold.NO_PAGE_CACHE;
  }

  @Override
  String defaultRetention() {
    return seconds / RETENTIONS + "s";
  }

  @Override
  double defaultMemoryGibibytes() {
    return 1;
  }

  @Override
  void drive(Trial trial) {
    say(trial, "storing %,d wallets".formatted(scaled(wallets)));
    Jobs.supply(trial.engine(), scaled(wallets), Checkouts.ITEMS);
    Keys customers = Keys.skewed(scaled(wallets), 0.5);
    trial.engine().atRate(events * scale / BATCH, Jobs.deposits("events", customers, BATCH));
    warmUp(trial, rate * scale, new Checkouts(customers, Keys.skewed(Checkouts.ITEMS, 0.99)));
    mark(trial, "measuring");
    Span span = trial.hold(seconds);
    afterAudit(
        card -> {
          CheckoutBench.score(card, trial, span, memoryMebibytes());
          card.heading("Events");
          scoreSteady(card, trial.timeline().series("events"), span, P99_MILLIS);
          card.heading("A node's disk");
          int retention = seconds / RETENTIONS;
          for (int i = 1; i <= RETENTIONS; i++) {
            double mean = meanMebibytes(trial, span.from() + i * retention, retention);
            card.figure("mean in retention " + i, mean, "MiB");
          }
          double growth =
              meanMebibytes(trial, span.to(), 2 * retention)
                  / meanMebibytes(trial, span.to() - 2 * retention, 2 * retention);
          card.atMost("growth in the last third", 100 * (growth - 1), "%", MOST_GROWTH_PERCENT);
        });
  }

  /** Compactions make any one second's figure jump. */
  private static double meanMebibytes(Trial trial, int until, int seconds) {
    Span span = new Span(until - seconds, until);
    return span.each().mapToDouble(trial.usage()::diskBytes).average().orElseThrow() / (1 << 20);
  }

  @Override
  List<String> plotted() {
    return List.of("checkout", "events");
  }
}
