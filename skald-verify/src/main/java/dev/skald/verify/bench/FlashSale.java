package dev.skald.verify.bench;

import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.List;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;

/** One item in every cart, a fifth of which fail and must give their unit back at once. */
@Command(
    name = "flash-sale",
    description = "One item takes 5,000 checkouts a second, then 20,000, then twice the capacity.")
public final class FlashSale extends Scenario {
  private static final int SECONDS = 12;
  private static final int BYSTANDERS = 1000;

  /** The item sells out about this far into a sale, if the cluster keeps up. */
  private static final double SOLD_OUT_AT = 0.75;

  private static final double SUCCEEDING = 0.8;

  @Override
  void drive(Trial trial) {
    warmUp(trial, scaled(10_000), openShop(trial).label("warm-up"));
    trial.drain();
    int firstItem = scaled(Checkouts.ITEMS);
    sale(trial, firstItem, scaled(5000), scaled(5000));
    sale(trial, firstItem + 1, scaled(20_000), scaled(20_000));
    Jobs.callEach(trial.engine(), Calls.Kind.RESTOCK, firstItem + 2, 1, Jobs.AMPLE);
    double capacity = measureCapacity(trial, buying(firstItem + 2).label("warm-up"));
    // Half the stock, so that it sells out even where overload costs some throughput.
    sale(trial, firstItem + 3, 2 * capacity, capacity / 2);
  }

  private Checkouts buying(int item) {
    return new Checkouts(Keys.skewed(scaled(Checkouts.CUSTOMERS), 0.5), Keys.only(item))
        .lines(1)
        .failing(0.158, 0.05)
        .label("hot item");
  }

  private void sale(Trial trial, int item, double rate, double stockedForRate) {
    Engine engine = trial.engine();
    boolean overloaded = rate > stockedForRate;
    long stock = (long) Math.ceil(stockedForRate * SECONDS * SOLD_OUT_AT * SUCCEEDING);
    Jobs.callEach(engine, Calls.Kind.RESTOCK, item, 1, stock);
    String key = engine.names().item(item);
    int from = trial.nextSecond();
    mark(trial, "%,.0f/s".formatted(rate));
    engine.atRate(scaled(BYSTANDERS), standardMix().label("bystanders"));
    engine.atRate(rate, buying(item).impatient(overloaded ? 1 : 0));
    trial.awaitSecond(from + SECONDS);
    boolean named = Insight.namedAsHot(trial, key);
    trial.drain();
    Span span = new Span(from, from + SECONDS);
    afterAudit(
        card -> {
          Histogram delays = UndoDelays.inMillis(trial.cluster().admin(), key);
          Series hot = trial.timeline().series("hot item");
          Series others = trial.timeline().series("bystanders");
          card.heading("%,.0f a second, for %,d units".formatted(rate, stock));
          card.figure("finished", hot.finishedPercent(span), "%");
          card.figure("p99 wait of the finished", hot.finishedWaitMillis(span, 99), "ms");
          card.atMost(
              "decision to undo until resale, p99 of " + delays.getTotalCount(),
              delays.getTotalCount() == 0 ? Double.NaN : delays.getValueAtPercentile(99),
              "ms",
              50);
          card.atMost("units left", Insight.available(trial, key), "", 0);
          if (overloaded) {
            card.figure("bystanders finished", others.finishedPercent(span), "%");
            card.figure("p99 wait of those", others.finishedWaitMillis(span, 99), "ms");
          } else {
            card.atMost("bystanders' wait, p99", others.waitMillis(span, 99), "ms", P99_MILLIS);
          }
          card.atLeast("hot objects that the nodes name", named ? 1 : 0, "", 1);
        });
  }

  @Override
  List<String> plotted() {
    return List.of("hot item", "bystanders");
  }
}
