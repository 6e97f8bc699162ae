package dev.skald.verify.trial;

import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.figures.Timeline;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import java.util.List;

/** Every kind of traffic at once, on uneven keys, some of which run out of stock or money. */
public final class MixedLoad {
  public static final int CUSTOMERS = 5000;
  private static final int ITEMS = 500;
  private static final int SCARCE = 20;
  private static final int BATCH = 20;

  private MixedLoad() {}

  /**
   * Supplies the shop, and starts the load.
   *
   * @param rate checkouts a second; the rest is in proportion
   * @param sharedClock whether the cluster runs on this machine
   */
  public static void start(Engine engine, double rate, int seconds, boolean sharedClock) {
    start(engine, rate, seconds, sharedClock, Trial.PROBES);
  }

  /** Likewise, with enough probes for more shards. */
  public static void start(
      Engine engine, double rate, int seconds, boolean sharedClock, int probes) {
    Jobs.supply(engine, CUSTOMERS, ITEMS);
    // Enough for about half of the demand that they will meet.
    long sales = (long) Math.ceil(rate * seconds * 0.02 / SCARCE / 2);
    Jobs.callEach(engine, Calls.Kind.RESTOCK, ITEMS, SCARCE, sales * 3);
    Jobs.callEach(engine, Calls.Kind.DEPOSIT, CUSTOMERS, SCARCE, sales * 500);
    engine.atRate(
        rate,
        new Checkouts(withScarce(CUSTOMERS, 0.8), withScarce(ITEMS, 0.99))
            .failing(0.1, 0.05)
            .walletOnly(0.1)
            .duplicated(0.05, 2)
            .inspected(0.1)
            .polled(0.1)
            .impatient(0.5));
    engine.atRate(rate * 4 / BATCH, Jobs.events("events", Keys.skewed(CUSTOMERS, 0.8), BATCH, 0.3));
    engine.atRate(rate / 10, Jobs.reminders(10_000, sharedClock));
    engine.probe(probes, (int) (Math.clamp(50_000 / rate, 100, 1000) * probes / Trial.PROBES));
  }

  private static Keys withScarce(int count, double skew) {
    Keys plenty = Keys.skewed(count, skew);
    Keys scarce = Keys.even(count, SCARCE);
    return random -> (random.nextDouble() < 0.02 ? scarce : plenty).next(random);
  }

  /** Adds what became of the load, to show what the run put to the test. */
  public static void describe(Timeline timeline, Scorecard card) {
    card.heading("Load");
    for (String label : List.of("checkout", "events", "reminder")) {
      Series series = timeline.series(label);
      Span all = series.span();
      card.note(
          "%-9s %,10d sent, %,d refused, %,d accepted but not finished"
              .formatted(
                  label,
                  series.offeredCount(all),
                  series.refusedCount(all),
                  series.droppedCount(all)));
    }
    Series fired = timeline.series(Timeline.FIRED);
    card.figure("latest reminder", fired.finishedWaitMillis(fired.span(), 100), "ms");
  }
}
