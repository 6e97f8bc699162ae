package dev.skald.verify.bench;

import dev.skald.verify.cluster.ProviderControl;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Names;
import dev.skald.verify.history.Status;
import dev.skald.verify.http.Answer;
import dev.skald.verify.load.Checkouts;
import dev.skald.verify.load.Engine;
import dev.skald.verify.load.Jobs;
import dev.skald.verify.load.Keys;
import dev.skald.verify.trial.Trial;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;

/** The provider is slow, throttles and fails, and then recovers. */
@Command(
    name = "brown-out",
    description = "For a minute the provider is slow, throttles and fails.")
public final class BrownOut extends Scenario {
  private static final int RATE = 3000;
  private static final int SECONDS = 60;
  private static final int DEADLINE_SECONDS = 30;
  private static final int CANARIES = 200;
  private static final int RECOVERY_SECONDS = 40;

  @Override
  void drive(Trial trial) {
    Engine engine = trial.engine();
    ProviderControl provider = trial.cluster().provider();
    int firstItem = scaled(Checkouts.ITEMS);
    Jobs.callEach(engine, Calls.Kind.RESTOCK, firstItem, CANARIES, 1);
    warmUp(trial, scaled(RATE), openShop(trial));
    Span normal = trial.hold(5);
    provider.set(
        Map.of(
            "latencyMedianMs",
            2000,
            "latencyP99Ms",
            10_000,
            "maxPerSecond",
            scaled(RATE / 5.0),
            "failBeforeShare",
            0.4,
            "failAfterShare",
            0.2));
    mark(trial, "brown-out");
    int firstCanary = engine.takeCheckoutNumbers(CANARIES);
    for (int i = 0; i < CANARIES; i++) {
      Checkouts canary = new Checkouts(Keys.only(0), Keys.only(firstItem + i));
      engine.start(canary.lines(1).impatient(1).label("canary").numbered(firstCanary + i));
    }
    trial.awaitSecond(normal.to() + DEADLINE_SECONDS + 2);
    int[] overdue = overdue(trial, firstCanary);
    long holding =
        Arrays.stream(overdue)
            .filter(i -> Insight.available(trial, engine.names().item(firstItem + i)) != 1)
            .count();
    Span trouble = new Span(normal.to(), trial.awaitSecond(normal.to() + SECONDS));
    provider.set(ProviderControl.USUAL);
    mark(trial, "recovered");
    Span recovery = trial.hold(RECOVERY_SECONDS);
    afterAudit(
        card -> {
          Series load = trial.timeline().series("checkout");
          Span last = new Span(recovery.to() - 5, recovery.to());
          card.heading("During the brown-out");
          card.figure("finished", load.finishedPercent(trouble), "%");
          card.figure("refused with 429", (double) load.refusedCount(trouble), "");
          card.figure("accepted, and missed the deadline", (double) load.droppedCount(trouble), "");
          card.atMost(
              "provider's peak over normal", providerSurge(trial, trouble, normal), "x", 1.5);
          double early = provider.summary().path("earlyRetries").asDouble();
          card.atMost("retries before Retry-After had passed", early, "", 0);
          card.atLeast("watched sagas unfinished 2 s past the deadline", overdue.length, "", 1);
          card.atMost("those that still held their stock", (double) holding, "", 0);
          card.atMost(
              "a node's memory", trial.usage().peakMebibytes(trouble), "MiB", memoryMebibytes());
          card.heading("Afterwards, with the load still on");
          card.figure("back within 100 ms for good, after", recoveredAfter(load, recovery), "s");
          card.figure("provider's peak over normal", providerSurge(trial, recovery, normal), "x");
          scoreSteady(card, load, last, P99_MILLIS);
        });
  }

  /** The canaries whose sagas exist and have not ended. */
  private static int[] overdue(Trial trial, int firstCanary) {
    Names names = trial.engine().names();
    List<String> paths =
        IntStream.range(0, CANARIES).mapToObj(i -> names.sagaPath(firstCanary + i)).toList();
    List<Answer> answers = trial.cluster().admin().get(paths);
    return IntStream.range(0, CANARIES)
        .filter(
            i -> {
              Status status = Status.of(answers.get(i).json());
              return status != null && !status.ended();
            })
        .toArray();
  }

  private static double recoveredAfter(Series load, Span recovery) {
    int good = recovery.to();
    while (good > recovery.from() && load.waitMillis(new Span(good - 1, good), 99) <= P99_MILLIS) {
      good--;
    }
    return good == recovery.to() ? Double.POSITIVE_INFINITY : good - recovery.from();
  }

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }
}
