package dev.skald.kafka;

import dev.skald.client.SagaStarter;
import dev.skald.client.SkaldException;
import dev.skald.client.StartKey;
import dev.skald.model.wire.Format;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Starts sagas, whose ids are the records' keys. A bad input leaves its id for a mended one. */
final class SagaTarget implements Target {
  private static final Outcome BEHIND = new Outcome(429, "An earlier record has the same key");

  private final SagaStarter starter;
  private final HistoryWatch history;
  private final UpgradeWatch upgrade;
  private final CallKeys keys;
  private final String type;

  /** A node of 0.6.0 would store a refusal under a key that no other task would send. */
  private volatile boolean namesSink;

  SagaTarget(
      SagaStarter starter, HistoryWatch history, UpgradeWatch upgrade, CallKeys keys, String type) {
    this.upgrade = upgrade;
    this.keys = keys;
    this.starter = starter;
    this.history = history;
    this.type = type;
  }

  @Override
  public List<Outcome> send(List<Delivery> batch, boolean lastChance)
      throws ExecutionException, InterruptedException {
    starter.tieTo(history.own());
    if (!history.ask()) { // A node of 0.6.0 ignores the history that a start names.
      return Collections.nCopies(
          batch.size(), new Outcome(503, "The node is not known to be in this task's history"));
    }
    boolean named = namesSink || upgrade.format() >= Format.V7;
    namesSink = named;
    // Starts race each other, so only the first with each id goes.
    Map<String, Future<?>> starts = new HashMap<>();
    for (Delivery delivery : batch) {
      Message message = delivery.message();
      StartKey key =
          new StartKey(named ? keys.ofStart(delivery) : delivery.idempotencyKey(), lastChance);
      starts.computeIfAbsent(message.key(), id -> starter.start(type, id, message.body(), key));
    }
    List<Outcome> outcomes = new ArrayList<>();
    for (Delivery delivery : batch) {
      Future<?> start = starts.remove(delivery.message().key());
      outcomes.add(start == null ? BEHIND : outcome(start));
    }
    return outcomes;
  }

  private static Outcome outcome(Future<?> start) throws InterruptedException {
    try {
      start.get();
      return Outcome.APPLIED;
    } catch (ExecutionException failure) {
      Outcome outcome = Outcome.of(failure);
      // As after a proxy's 400. A saga that may yet start must not become a dead letter.
      boolean inDoubt =
          failure.getCause() instanceof SkaldException e && e.outcomeUnknown() && !e.alreadyRan();
      return inDoubt ? new Outcome(503, outcome.detail()) : outcome;
    }
  }
}
