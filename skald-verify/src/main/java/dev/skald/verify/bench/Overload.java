package dev.skald.verify.bench;

import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.http.Pause;
import dev.skald.verify.http.Target;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.trial.Trial;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Twice the load that the cluster can take. */
@Command(name = "overload", description = "Twice the capacity, with slow and idle clients too.")
public final class Overload extends Scenario {
  @Option(names = "--capacity", description = "Checkouts a second (default: measures it first).")
  private double givenCapacity;

  @Option(names = "--seconds", description = "How long the overload lasts (default: 20).")
  private int seconds = 20;

  @Override
  List<String> prepare() {
    require(givenCapacity >= 0 && seconds > 0, "--capacity and --seconds must be above 0");
    return List.of();
  }

  @Override
  void drive(Trial trial) {
    Engine engine = trial.engine();
    Checkouts mix = openShop(trial);
    warmUp(trial, scaled(10_000), mix).stop();
    double capacity = givenCapacity > 0 ? givenCapacity : measureCapacity(trial, standardMix());
    mark(trial, "%,.0f/s".formatted(2 * capacity));
    Engine.Flow flood = engine.atRate(2 * capacity, standardMix().impatient(1));
    Span span;
    Target target = trial.cluster().target();
    try (SlowClients slow = new SlowClients(target, Math.min(1500, scaled(1500)))) {
      Pause.seconds(3);
      span = trial.hold(seconds);
      say(trial, slow.describe());
    }
    flood.stop();
    mark(trial, "half the capacity");
    engine.atRate(capacity / 2, mix);
    trial.hold(9);
    Span after = trial.hold(5);
    afterAudit(
        card -> {
          Series load = trial.timeline().series("checkout");
          card.heading("At twice the capacity");
          card.figure("capacity", Math.rint(capacity), "/s");
          card.figure("offered", Math.rint(load.offeredRate(span)), "/s");
          card.atLeast(
              "finished, of the capacity", 100 * load.finishedRate(span) / capacity, "%", 90);
          // Much less than half would mean that the capacity was understated, and the test too
          // easy.
          double refused = 100.0 * load.refusedCount(span) / load.offeredCount(span);
          card.atLeast("refused or never sent", refused, "%", 25);
          card.atMost("accepted, and not finished", (double) load.droppedCount(span), "", 0);
          card.figure("p99 wait of the finished", load.finishedWaitMillis(span, 99), "ms");
          card.atMost(
              "a node's memory", trial.usage().peakMebibytes(span), "MiB", memoryMebibytes());
          scoreCost(card, trial, load, span);
          card.heading("Ten seconds later, at half the capacity");
          scoreSteady(card, load, after, P99_MILLIS);
        });
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }
}
