package dev.skald.verify.bench;

import dev.skald.verify.figures.Span;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.List;
import picocli.CommandLine.Command;

/** One object's limit. */
@Command(name = "hot-object", description = "One object takes 50,000 durable turns a second.")
public final class HotObject extends Scenario {
  private static final int BATCH = 100;

  @Override
  void drive(Trial trial) {
    warmUp(trial, 50_000 * scale / BATCH, Jobs.events("turns", Keys.only(0), BATCH, 0));
    mark(trial, "measuring");
    Span span = trial.hold(20);
    boolean named = Insight.namedAsHot(trial, trial.engine().names().viewer(0));
    afterAudit(
        card -> {
          card.heading("One object");
          scoreSteady(card, trial.timeline().series("turns"), span, P99_MILLIS);
          scoreCost(card, trial, trial.timeline().series("turns"), span);
          card.atLeast("hot objects that the nodes name", named ? 1 : 0, "", 1);
        });
  }

  @Override
  List<String> plotted() {
    return List.of("turns");
  }
}
