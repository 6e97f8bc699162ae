package dev.skald.verify.bench;

import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Events with idempotency keys, in batches. */
@Command(name = "events", description = "Batched events on uneven keys; a tenth are forwarded.")
public final class EventsBench extends Scenario {
  @Option(names = "--rate", description = "Events a second (default: 200000).")
  private double rate = 200_000;

  @Option(names = "--batch", description = "Events in a request (default: 200).")
  private int batch = 200;

  @Option(names = "--seconds", description = "How long to measure (default: 30).")
  private int seconds = 30;

  @Override
  List<String> prepare() {
    require(rate > 0 && seconds > 0, "--rate and --seconds must be above 0");
    require(batch >= 1 && batch <= 1000, "--batch must be from 1 to 1000");
    return List.of();
  }

  @Override
  void drive(Trial trial) {
    Keys viewers = Keys.skewed(scaled(Checkouts.CUSTOMERS), 0.8);
    warmUp(trial, rate * scale / batch, Jobs.events("events", viewers, batch, 0.1));
    mark(trial, "measuring");
    Span span = trial.hold(seconds);
    afterAudit(
        card -> {
          card.heading("Events");
          scoreSteady(card, trial.timeline().series("events"), span, P99_MILLIS);
          scoreCost(card, trial, trial.timeline().series("events"), span);
        });
  }

  @Override
  List<String> plotted() {
    return List.of("events");
  }
}
