package dev.skald.verify.bench;

import dev.skald.verify.cluster.ProviderControl;
import dev.skald.verify.figures.Scorecard;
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
  private static final int RECOVERY_SECONDS = DEADLINE_SECONDS + 5;
  private static final int BUDGET_SECONDS = 10;
  private static final int SHARDS_PER_NODE = 3;
  private static final int IN_DOUBT_PER_SHARD = 800;

  @Override
  void drive(Trial trial) {
    Engine engine = trial.engine();
    ProviderControl provider = trial.cluster().provider();
    int firstItem = scaled(Checkouts.ITEMS);
    Jobs.callEach(engine, Calls.Kind.RESTOCK, firstItem, CANARIES, 1);
    warmUp(trial, scaled(RATE), openShop(trial));
    Span normal = trial.hold(10);
    ProviderTraffic before = new ProviderTraffic(trial);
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
    ProviderTraffic seen = new ProviderTraffic(trial);
    afterAudit(
        card -> {
          Series load = trial.timeline().series("checkout");
          int shards = SHARDS_PER_NODE * trial.cluster().size();
          card.heading("During the brown-out");
          card.figure("finished", load.finishedPercent(trouble), "%");
          card.figure("refused with 429", (double) load.refusedCount(trouble), "");
          card.figure("accepted, and missed the deadline", (double) load.droppedCount(trouble), "");
          seen.scoreSurge(card, trouble, normal);
          scoreRetries(card, seen, trouble, 0.25 * seen.rate(normal) + 5 * shards);
          card.atLeast("watched sagas unfinished 2 s past the deadline", overdue.length, "", 1);
          card.atMost("those that still held their stock", (double) holding, "", 0);
          Span whole = new Span(trouble.from(), recovery.to());
          card.atMost(
              "a node's memory", trial.usage().peakMebibytes(whole), "MiB", memoryMebibytes());
          card.heading("Afterwards, with the load still on");
          seen.scoreSurge(card, recovery, normal);
          // By then no saga of the brown-out can still be running.
          card.atMost(
              "back within 100 ms for good, after",
              recoveredAfter(load, recovery),
              "s",
              DEADLINE_SECONDS);
          scoreRefunds(card, before, seen, shards);
          card.figure("normal p99", load.waitMillis(normal, 99), "ms");
          Span last = new Span(recovery.from() + DEADLINE_SECONDS, recovery.to());
          scoreSteady(card, load, last, normalP99Limit(load, normal));
        });
  }

  /** The budget is for each second. One second's worth may be saved up. */
  private static void scoreRetries(Scorecard card, ProviderTraffic seen, Span span, double budget) {
    double worst =
        new Span(span.from(), span.to() - BUDGET_SECONDS + 1)
            .each()
            .mapToDouble(from -> seen.failedRetries(new Span(from, from + BUDGET_SECONDS)))
            .max()
            .orElse(Double.NaN);
    card.atMost(
        "failed retries in the worst %d s".formatted(BUDGET_SECONDS),
        worst,
        "",
        Math.floor((BUDGET_SECONDS + 1) * budget));
    card.atLeast("calls that were told Retry-After", (double) seen.total("throttled"), "", 1);
    card.atMost("retries before it had passed", (double) seen.total("earlyRetries"), "", 0);
  }

  /** A deadline costs a refund only if its call was in doubt, and the windows bound those. */
  private static void scoreRefunds(
      Scorecard card, ProviderTraffic before, ProviderTraffic seen, int shards) {
    long charges = seen.total("charges") - before.total("charges");
    double percent = seen.refundPercentSince(before) - ProviderTraffic.USUAL_REFUND_PERCENT;
    card.atMost(
        "refunds beyond the usual, since it began",
        Math.rint(charges * percent / 100),
        "",
        shards * IN_DOUBT_PER_SHARD * (SECONDS / DEADLINE_SECONDS));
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

  @Override
  List<String> plotted() {
    return List.of("checkout");
  }
}
