package dev.skald.kafka;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingDeque;
import org.apache.kafka.connect.sink.SinkRecord;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers the records of some keys, one batch at a time. Every batch begins with the oldest
 * records that are unsettled. So a copy of it that comes late, even from a task that has lost its
 * partitions, holds only repeats and records whose turn it is.
 */
final class Lane {
  private static final Logger LOG = LoggerFactory.getLogger(Lane.class);
  private static final int MAX_RECORDS = 1000;
  private static final int MAX_BYTES = 512 << 10;
  private static final long MAX_REST_MILLIS = 1000;

  /** How often a record may meet an error that needs an operator, such as a handler's exception. */
  private static final int MAX_ERRORS = 5;

  private final BlockingDeque<Delivery> queue = new LinkedBlockingDeque<>();
  private final IdentityHashMap<Delivery, Integer> errors = new IdentityHashMap<>();
  private final Target target;
  private final ReplayGuard guard;
  private final UpgradeWatch upgrade;
  private final boolean keepsDeadLetters;
  private final Runnable onProgress;
  private long restMillis;
  private int maxRecords = MAX_RECORDS;
  private boolean metError;

  /** Whether this attempt followed a lasting error, and began with no upgrade under way. */
  private boolean lastChance;

  Lane(
      Target target,
      ReplayGuard guard,
      UpgradeWatch upgrade,
      boolean keepsDeadLetters,
      Runnable onProgress) {
    this.target = target;
    this.guard = guard;
    this.upgrade = upgrade;
    this.keepsDeadLetters = keepsDeadLetters;
    this.onProgress = onProgress;
  }

  void add(Delivery delivery) {
    queue.add(delivery);
  }

  /** Runs until it is interrupted. */
  void run() {
    try {
      while (true) {
        List<Delivery> batch = take();
        boolean troubled = settle(batch, attempt(batch));
        onProgress.run();
        restMillis = troubled ? Math.clamp(2 * restMillis, 50, MAX_REST_MILLIS) : 0;
        Thread.sleep(restMillis);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private List<Delivery> take() throws InterruptedException {
    List<Delivery> batch = new ArrayList<>();
    int bytes = 0;
    while (batch.isEmpty() || (!queue.isEmpty() && batch.size() < maxRecords)) {
      Delivery next = queue.take();
      if (next.entry().isRevoked()) {
        errors.remove(next);
      } else if (batch.isEmpty() || bytes + next.size() <= MAX_BYTES) {
        batch.add(next);
        bytes += next.size();
      } else {
        queue.addFirst(next);
        break;
      }
    }
    return batch;
  }

  /** Returns the outcomes of the deliveries before the first that is stuck. */
  private List<Outcome> attempt(List<Delivery> batch) throws InterruptedException {
    try {
      ReplayGuard.Window window = guard.window();
      batch.stream()
          .map(Delivery::entry)
          .filter(entry -> !window.admits(entry.record))
          .findFirst()
          .ifPresent(entry -> entry.stuck(window.objection(entry.record)));
      List<Delivery> free = batch.stream().takeWhile(each -> !each.entry().isStuck()).toList();
      lastChance = metError && !upgrade.underWay();
      // With no dead-letter topic the task fails, and the record must stay fit for another build.
      List<Outcome> outcomes =
          free.isEmpty() ? List.of() : target.send(free, lastChance && keepsDeadLetters);
      maxRecords = Math.min(MAX_RECORDS, maxRecords + 1 + maxRecords / 16);
      return outcomes;
    } catch (ExecutionException whole) {
      Outcome outcome = Outcome.of(whole);
      if (outcome.invalid() && batch.size() > 1) {
        maxRecords = batch.size() / 2; // A record is to blame only if it is refused alone.
      } else {
        failed(batch.getFirst(), outcome);
      }
      return List.of();
    }
  }

  /** Puts back what must be repeated, and returns whether to rest first. */
  private boolean settle(List<Delivery> batch, List<Outcome> outcomes) {
    boolean troubled = outcomes.isEmpty();
    metError = outcomes.isEmpty() ? metError : outcomes.stream().anyMatch(Outcome::lasting);
    List<Delivery> again = new ArrayList<>();
    Set<String> keys = new HashSet<>();
    for (int i = 0; i < outcomes.size(); i++) {
      Delivery delivery = batch.get(i);
      Outcome outcome = outcomes.get(i);
      // Any other may have been turned away just to keep the order.
      boolean firstOfKey = keys.add(delivery.message().key());
      boolean rejected = outcome.rejected() || (lastChance && outcome.invalid());
      if (outcome.applied()) {
        delivery.entry().applied();
      } else if (rejected) {
        delivery.entry().rejected(requireNonNullElse(delivery.flaw(), outcome.toString()));
      } else if (firstOfKey && !troubled) {
        troubled = true;
        if (lastChance) {
          failed(delivery, outcome);
        } else {
          logIfSlow(delivery, outcome); // Only the build that stays may judge it.
        }
      }
      if (delivery.entry().isStuck() || !(outcome.applied() || rejected)) {
        again.add(delivery);
      } else if (!errors.isEmpty()) {
        errors.remove(delivery);
      }
    }
    again.addAll(batch.subList(outcomes.size(), batch.size()));
    again.reversed().forEach(queue::addFirst);
    return troubled;
  }

  private void failed(Delivery delivery, Outcome outcome) {
    if (!outcome.passing() && errors.merge(delivery, 1, Integer::sum) == MAX_ERRORS) {
      delivery.entry().stuck(outcome.toString());
    }
    logIfSlow(delivery, outcome);
  }

  private void logIfSlow(Delivery delivery, Outcome outcome) {
    if (restMillis == MAX_REST_MILLIS) {
      SinkRecord record = delivery.entry().record;
      LOG.warn(
          "Still trying offset {} of {}-{}, which got status {}",
          record.originalKafkaOffset(),
          record.originalTopic(),
          record.originalKafkaPartition(),
          outcome.toString().replaceAll("\\p{Cntrl}", " "));
    }
  }
}
