package dev.skald.kafka;

import static java.util.Objects.requireNonNull;

import dev.skald.kafka.EarlierDeadLetters.Match;
import dev.skald.kafka.Loss.Replay;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a task may take a partition's records, and which. {@link SettingsChange} must
 * find that it is the turn of the task's settings. The cluster must be in the history in which the
 * sink began, or {@link Loss} must admit the partition.
 */
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final long ASK_EVERY_MILLIS = 100;
  private static final int FAILURES_A_WARNING = 20;
  private static final int MOST_ERRORS = 5;

  /** One assignment of a partition. Its other fields are set before {@code admitted}. */
  private static final class Start {
    final long offset;
    Map<Long, Match> deadLetters = Map.of();
    long floor;
    long ceiling = Long.MAX_VALUE;
    boolean sought;
    volatile boolean admitted;

    Start(long offset) {
      this.offset = offset;
      floor = offset;
    }
  }

  private final SinkConfig config;
  private final SinkNotes notes;
  private final HistoryWatch history;
  private final Topics topics;
  private final Map<TopicPartition, Start> starts = new ConcurrentHashMap<>();
  private volatile boolean admitsAll;
  private volatile @Nullable String objection;
  private volatile Tenure tenure = Tenure.WHOLE;
  private volatile String stamp = "";
  private boolean accepted;

  /** Null until the settings have been accepted, and in the history in which the sink began. */
  private volatile @Nullable Loss loss;

  Admission(SinkConfig config, SinkNotes notes, HistoryWatch history, Topics topics) {
    this.config = config;
    this.notes = notes;
    this.history = history;
    this.topics = topics;
  }

  /** Hears where the partition is. Only the first offset of each assignment counts. */
  void isAt(TopicPartition partition, long offset) {
    if (!starts.containsKey(partition)) {
      starts.put(partition, new Start(offset));
    }
  }

  void revoke(TopicPartition partition) {
    starts.remove(partition);
  }

  boolean admits(TopicPartition partition) {
    Start start = starts.get(partition);
    return start != null && (admitsAll || start.admitted);
  }

  /** Where an admitted partition's assignment began. */
  long startOf(TopicPartition partition) {
    return admitted(partition).offset;
  }

  private Start admitted(TopicPartition partition) {
    return requireNonNull(starts.get(partition));
  }

  /** Whether a record of an admitted partition belongs to earlier or later settings of the sink. */
  boolean isForOtherSettings(TopicPartition partition, SinkRecord record) {
    return record.originalKafkaOffset() >= ceilingOf(partition)
        || tenure.isBelowFloor(partition, record);
  }

  /** What admitted records' keys must have to pass the shards' fences. */
  String stamp() {
    return stamp;
  }

  /** Where the partition's start was moved to, past records of earlier settings, or else 0. */
  long floorOf(TopicPartition partition) {
    Start start = starts.get(partition);
    return start != null && start.admitted && start.floor > start.offset ? start.floor : 0;
  }

  /** The same, but only once for each assignment. */
  long takeFloorOf(TopicPartition partition) {
    Start start = admitted(partition);
    long floor = start.sought ? 0 : floorOf(partition);
    start.sought = true;
    return floor;
  }

  boolean hasCeilings() {
    return tenure.hasCeilings();
  }

  String adviceAtCeilings() {
    return "The task has reached the offsets at which you changed the sink. Once every task says so,"
        + " make that change again. To go on with these settings instead, "
        + requireNonNull(loss).offerToTakeAll();
  }

  /** The offset at which these settings were changed in a time that was lost, or the largest. */
  long ceilingOf(TopicPartition partition) {
    return admitsAll || !admits(partition) ? Long.MAX_VALUE : admitted(partition).ceiling;
  }

  /** Null unless that record of an admitted partition may be a dead letter of a lost time. */
  @Nullable Match deadLetterAt(TopicPartition partition, long offset) {
    return admitsAll ? null : admitted(partition).deadLetters.get(offset);
  }

  void failIfRefused() {
    if (objection != null) {
      throw new ConnectException(objection);
    }
  }

  /** Runs until nothing is left to decide, or it is interrupted. */
  void run() {
    try {
      for (int failures = 0, errors = 0; !admitsAll && objection == null; ) {
        try {
          decide();
          errors = 0;
        } catch (Objection refused) {
          objection = refused.getMessage();
        } catch (ExecutionException failure) {
          Outcome outcome = Outcome.of(failure);
          if (!outcome.passing() && ++errors == MOST_ERRORS) {
            objection = "The sink could not read its notes in Skald: " + outcome;
          } else if (++failures % FAILURES_A_WARNING == 0) {
            LOG.warn("Still trying to read the sink's notes in Skald", failure);
          }
        } catch (InterruptException stopped) {
          return;
        } catch (RetriableException failure) {
          LOG.warn("Still trying to read the sink's topics", failure);
        } catch (KafkaException failure) {
          objection =
              "The sink must read its topics and dead letters itself, and can't: " + failure;
        }
        Thread.sleep(ASK_EVERY_MILLIS);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private void decide() throws Objection, ExecutionException, InterruptedException {
    try {
      if (!accepted) {
        String present = history.own();
        ShardLists shards = new ShardLists(notes.transport(), present);
        String began = notes.history().read(present);
        Loss found = began.equals(present) ? null : new Loss(config, notes, shards, topics, began);
        tenure = new SettingsChange(config, notes, shards, topics, found).admit();
        stamp = tenure.changes().stamp();
        loss = found;
        accepted = true;
      }
      if (loss == null && tenure.equals(Tenure.WHOLE)) {
        admitsAll = true;
      } else {
        admitWaiting();
      }
    } finally {
      topics.disconnect();
    }
  }

  private void admitWaiting() throws Objection, ExecutionException, InterruptedException {
    Map<TopicPartition, Start> waiting = new HashMap<>(starts);
    waiting.values().removeIf(start -> start.admitted);
    Loss found = loss;
    Map<TopicPartition, Replay> replays = new HashMap<>();
    for (var each : waiting.entrySet()) {
      TopicPartition partition = each.getKey();
      Start start = each.getValue();
      start.floor = tenure.floorFrom(start.offset, partition, topics);
      start.ceiling = Math.max(start.floor, tenure.ceilingOf(partition, topics));
      if (found != null) {
        Replay whole = found.admit(partition, start.offset, tenure, starts.keySet());
        replays.put(partition, new Replay(Math.max(start.floor, whole.from()), whole.to()));
      }
    }
    EarlierDeadLetters deadLetters = new EarlierDeadLetters(config, topics, replays);
    waiting.forEach(
        (partition, start) -> {
          start.deadLetters = deadLetters.in(partition);
          start.admitted = true;
        });
  }
}
