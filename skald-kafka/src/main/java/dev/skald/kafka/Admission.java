package dev.skald.kafka;

import dev.skald.client.Transport;
import dev.skald.kafka.SinkNotes.Note;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a task may take a partition's records. There are two conditions.
 *
 * <p>The sink's settings are those that it last ran with, or the operator has allowed the change.
 * Under others, a replayed record could become another call.
 *
 * <p>The cluster is in the history in which the sink began. A later history may lack records whose
 * offsets are committed. There a partition goes on only once a task has seen it start at offset 0,
 * or at an offset that the operator set in that history.
 */
final class Admission {
  private static final Logger LOG = LoggerFactory.getLogger(Admission.class);
  private static final long ASK_EVERY_MILLIS = 100;
  private static final int FAILURES_A_WARNING = 20;
  private static final int MOST_ERRORS = 5;

  /** Where one assignment of a partition starts. */
  private static final class Start {
    final long offset;
    volatile boolean admitted;

    Start(long offset) {
      this.offset = offset;
    }
  }

  private final SinkConfig config;
  private final SinkNotes notes;
  private final HistoryWatch history;
  private final Map<TopicPartition, Start> starts = new ConcurrentHashMap<>();
  private volatile boolean admitsAll;
  private volatile @Nullable String objection;

  /** The history that the sink began in, once its settings have been accepted. */
  private @Nullable String began;

  Admission(SinkConfig config, SinkNotes notes, HistoryWatch history) {
    this.config = config;
    this.notes = notes;
    this.history = history;
  }

  /**
   * Notes the offsets that an operator has asked for. Connect sets them only afterwards, and may
   * fail to, so this admits nothing by itself. With none to alter, the sink has committed none.
   */
  static void expect(SinkConfig config, Map<TopicPartition, @Nullable Long> offsets) {
    try (Transport transport = new Transport(config.options())) {
      SinkNotes notes = new SinkNotes(transport, config.name);
      String present = HistoryWatch.present(transport);
      if (present == null) {
        LOG.warn("Skald is not ready to be told that the sink's offsets are being set");
      } else if (offsets.isEmpty()) {
        notes.history().write(present);
      } else if (!notes.history().read(present).equals(present)) {
        for (var set : offsets.entrySet()) {
          Long offset = set.getValue();
          Note note = notes.partition(set.getKey());
          if (offset != null && !note.read(setTo(offset, present)).equals(present)) {
            note.write(setTo(offset, present));
          }
        }
      }
    } catch (ExecutionException failure) {
      // The cluster may be gone, and about to be restored. If it is not, its tasks will object.
      LOG.warn("Could not tell Skald that the sink's offsets are being set", failure);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException(e);
    }
  }

  private static String setTo(long offset, String history) {
    return "offset " + offset + " in " + history;
  }

  /** Hears where the partition is. Only the first offset of each assignment counts. */
  void isAt(TopicPartition partition, long offset) {
    if (!admitsAll) {
      starts.computeIfAbsent(partition, unused -> new Start(offset));
    }
  }

  void revoke(TopicPartition partition) {
    starts.remove(partition);
  }

  boolean admits(TopicPartition partition) {
    Start start = admitsAll ? null : starts.get(partition);
    return admitsAll || (start != null && start.admitted);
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
        } catch (ExecutionException failure) {
          Outcome outcome = Outcome.of(failure);
          if (!outcome.passing() && ++errors == MOST_ERRORS) {
            objection = "The sink could not read its notes in Skald: " + outcome;
          } else if (++failures % FAILURES_A_WARNING == 0) {
            LOG.warn("Still trying to read the sink's notes in Skald", failure);
          }
        }
        Thread.sleep(ASK_EVERY_MILLIS);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private void decide() throws ExecutionException, InterruptedException {
    String present = history.own();
    if (began == null) {
      if (!acceptsSettings()) {
        return;
      }
      began = notes.history().read(present);
    }
    if (began.equals(present)) {
      admitsAll = true;
      return;
    }
    for (var each : starts.entrySet()) {
      if (!each.getValue().admitted) {
        judge(each.getKey(), each.getValue(), present);
      }
    }
  }

  /** A note that holds no digest was made after a loss, for a sink that had none. */
  private boolean acceptsSettings() throws ExecutionException, InterruptedException {
    String digest = config.digest();
    String last = notes.settings().read(digest);
    if (last.equals(digest)) {
      return true;
    }
    String leave = last + ":" + digest;
    if (SinkConfig.isDigest(last) && !leave.equals(config.getString(SinkConfig.ALLOW_CHANGE))) {
      objection =
          ("The sink's object, saga, handlers, converters or transforms have changed, so a record"
                  + " that is read again could be applied again. Run it with its earlier settings, and"
                  + " stop it, so that it commits its offsets. Then change them, and set %s to %s")
              .formatted(SinkConfig.ALLOW_CHANGE, leave);
      return false;
    }
    notes.settings().write(digest);
    return true;
  }

  private void judge(TopicPartition partition, Start start, String present)
      throws ExecutionException, InterruptedException {
    Note note = notes.partition(partition);
    String noted = note.read("no offset");
    if (noted.equals(present)) {
      start.admitted = true;
    } else if (start.offset == 0 || noted.equals(setTo(start.offset, present))) {
      note.write(present);
      start.admitted = true;
    } else {
      objection =
          ("Skald's history has changed from %s to %s, so it may have lost records whose offsets are"
                  + " committed. %s is at offset %d, which nobody has set since. %s")
              .formatted(began, present, partition, start.offset, HistoryWatch.MEND);
    }
  }
}
