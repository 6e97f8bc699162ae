package dev.skald.kafka;

import static java.util.Objects.requireNonNullElse;

import dev.skald.client.Transport;
import dev.skald.kafka.SinkNotes.Note;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a task may take a partition's records. There are two conditions.
 *
 * <p>The sink's settings are those that it last ran with, or {@link SettingsChange} grants them.
 *
 * <p>The cluster is in the history in which the sink began. A later history may lack records whose
 * offsets are committed. There a partition goes on only from an offset that the operator has set,
 * and that every shard has in its {@link SettledMarks}, or else with the operator's leave. Marks
 * alone would not do, since they can't know of a rewind or a new topic in the time that was lost.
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

  private volatile Map<String, Mark> floors = Map.of();

  /** The offsets below which the present history has lost nothing, once they have been needed. */
  private @Nullable Map<String, Long> intact;

  Admission(SinkConfig config, SinkNotes notes, HistoryWatch history) {
    this.config = config;
    this.notes = notes;
    this.history = history;
  }

  /**
   * Notes the offsets that an operator has asked for. Connect sets them only afterwards, and may
   * fail to, so this admits nothing by itself.
   */
  static void expect(SinkConfig config, Map<TopicPartition, @Nullable Long> offsets) {
    try (Transport transport = new Transport(config.options())) {
      SinkNotes notes = new SinkNotes(transport, config.name);
      String present = HistoryWatch.present(transport);
      if (present == null) {
        LOG.warn("Skald is not ready to be told that the sink's offsets are being set");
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

  /** Whether a record of an admitted partition was settled under the sink's earlier settings. */
  boolean isBelowFloor(TopicPartition partition, SinkRecord record) {
    Mark floor = floors.isEmpty() ? null : floors.get(partition.toString());
    // The time tells it from a record of a topic that has been made again.
    return floor != null
        && record.originalKafkaOffset() < floor.offset()
        && requireNonNullElse(record.timestamp(), 0L) <= floor.time();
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
        }
        Thread.sleep(ASK_EVERY_MILLIS);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private void decide() throws Objection, ExecutionException, InterruptedException {
    String present = history.own();
    ShardLists shards = new ShardLists(notes.transport(), present);
    if (began == null) {
      floors = new SettingsChange(config, notes, shards).admit();
      began = notes.history().read(present);
    }
    if (began.equals(present)) {
      admitsAll = true;
      return;
    }
    for (var each : starts.entrySet()) {
      if (!each.getValue().admitted) {
        judge(each.getKey(), each.getValue().offset, shards);
        each.getValue().admitted = true;
      }
    }
  }

  private void judge(TopicPartition partition, long start, ShardLists shards)
      throws Objection, ExecutionException, InterruptedException {
    String present = shards.history();
    Note note = notes.partition(partition);
    String noted = note.read("no offset");
    if (noted.equals(present)) {
      return;
    }
    Mark floor = floors.get(partition.toString());
    long first = floor == null ? start : Math.max(start, floor.offset());
    String leave = SinkConfig.digestOf(present);
    if (first > 0 && !leave.equals(config.getString(SinkConfig.ALLOW_LOSS))) {
      if (intact == null) {
        intact = shards.lowest(SettledMarks.listOf(config));
      }
      long safe = intact.getOrDefault(partition.toString(), 0L);
      if (first > safe || !noted.equals(setTo(start, present))) {
        throw new Objection(
            ("Skald's history has changed from %s to %s, so it may have lost records whose offsets"
                    + " are committed. %s is at offset %d%s, and may lack records from offset %d on."
                    + " Stop the connector, set the offsets with PATCH /connectors/NAME/offsets, and"
                    + " resume it. These or earlier ones are safe: %s, and 0 for any other partition. But if you have rewound the sink or made its topic again since the loss began, go back to where it then started."
                    + " To go on from where it is, without whatever is lost before that, set %s to %s")
                .formatted(
                    began,
                    present,
                    partition,
                    first,
                    first > start ? ", where its settings changed" : "",
                    Math.min(first, safe),
                    intact,
                    SinkConfig.ALLOW_LOSS,
                    leave));
      }
    }
    note.write(present);
  }
}
