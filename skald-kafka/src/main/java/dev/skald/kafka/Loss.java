package dev.skald.kafka;

import dev.skald.client.Transport;
import dev.skald.kafka.SinkNotes.Note;
import dev.skald.model.wire.SinkMarks.Mark;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A history later than the one in which the sink began, which may lack records whose offsets are
 * committed. A partition goes on only from an offset that the operator has set, that the topic
 * still has, and before which every shard's {@link SettledMarks} cover all that the sink could have
 * read. Anything else needs the operator's leave.
 */
final class Loss {
  private static final Logger LOG = LoggerFactory.getLogger(Loss.class);
  private static final String REPLAYS = " replays ";
  private static final Mark UNMARKED = new Mark(0, 0);

  /** The offsets of one partition that may have been settled in the time that was lost. */
  record Replay(long from, long to) {}

  /**
   * What can be proved of one partition.
   *
   * @param first the earliest offset that the topic has
   * @param begins the earliest that the sink would take, given its floor
   * @param from where the records that every shard has begin
   * @param to where they end
   */
  private record Proof(long first, long begins, long from, long to) {
    boolean hasLostForGood() {
      return to < begins;
    }

    /** A rewind in the time that was lost may have applied the records before {@link #from}. */
    boolean hasGap() {
      return begins < Math.min(from, to);
    }

    long safe() {
      return hasLostForGood() || hasGap() ? begins : to;
    }

    /** Whether the marks say where to go on, so that the partition need not be read whole. */
    boolean isMarked() {
      return to > 0 && !hasGap();
    }

    boolean allows(long start) {
      return !hasLostForGood() && first <= start && start <= safe();
    }
  }

  private final SinkConfig config;
  private final SinkNotes notes;
  private final ShardLists shards;
  private final Topics topics;
  private final String began;
  private final String present;

  /** What every shard has, once it has been needed. */
  private @Nullable Map<String, Mark> intact;

  Loss(SinkConfig config, SinkNotes notes, ShardLists shards, Topics topics, String began) {
    this.config = config;
    this.notes = notes;
    this.shards = shards;
    this.topics = topics;
    this.began = began;
    present = shards.history();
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
          if (offset != null && replayIn(note.read(setTo(offset, present)), present) == null) {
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

  /** Null unless the note admits its partition in that history. 0.6.0 noted the history alone. */
  private static @Nullable Replay replayIn(String noted, String history) {
    if (!noted.startsWith(history + REPLAYS)) {
      return noted.equals(history) ? new Replay(0, 0) : null;
    }
    String[] offsets = noted.substring(history.length() + REPLAYS.length()).split(" ", -1);
    return new Replay(Long.parseLong(offsets[0]), Long.parseLong(offsets[1]));
  }

  private String noteOf(TopicPartition partition) throws ExecutionException, InterruptedException {
    return notes.partition(partition).read("no offset");
  }

  /** Whether every partition that the sink has marked and still reads has been admitted. */
  boolean isRewound() throws ExecutionException, InterruptedException {
    List<TopicPartition> partitions =
        shards.highest(SettledMarks.listOf(config)).keySet().stream()
            .map(Topics::partitionNamed)
            .filter(config::reads)
            .toList();
    for (TopicPartition partition : partitions) {
      if (replayIn(noteOf(partition), present) == null) {
        return false;
      }
    }
    return !partitions.isEmpty();
  }

  /** Whether a partition that the sink reads has yet to pass the records that may be lost. */
  boolean isReplaying() throws ExecutionException, InterruptedException {
    for (var each : intact().entrySet()) {
      TopicPartition partition = Topics.partitionNamed(each.getKey());
      Replay replay = config.reads(partition) ? replayIn(noteOf(partition), present) : null;
      if (replay != null && each.getValue().offset() < replay.to) {
        return true;
      }
    }
    return false;
  }

  boolean isAnswered() throws ExecutionException, InterruptedException {
    return hasLeave() || takesAll() || isRewound();
  }

  private String leave() {
    return SinkConfig.digestOf(present);
  }

  private boolean hasLeave() {
    return leave().equals(config.getString(SinkConfig.ALLOW_LOSS));
  }

  /** A leave for any settings to have the lost records. Unlike {@link #leave}, it gives up none. */
  private String leaveToTakeAll() {
    return SinkConfig.digestOf("all that is lost in " + present);
  }

  boolean takesAll() {
    return leaveToTakeAll().equals(config.getString(SinkConfig.ALLOW_LOSS));
  }

  String offerToTakeAll() {
    return "set %s to %s".formatted(SinkConfig.ALLOW_LOSS, leaveToTakeAll());
  }

  String news() {
    return "Skald's history has changed from %s to %s, so it may have lost records whose offsets are committed."
        .formatted(began, present);
  }

  /** Admits the partition for the rest of this history. An objection covers those assigned too. */
  Replay admit(
      TopicPartition partition, long start, Tenure tenure, Collection<TopicPartition> assigned)
      throws Objection, ExecutionException, InterruptedException {
    String noted = noteOf(partition);
    Replay earlier = replayIn(noted, present);
    if (earlier != null) {
      return earlier;
    }
    Proof proof = prove(partition, tenure);
    boolean chosen = start == 0 || noted.equals(setTo(start, present));
    boolean safe = chosen && proof.allows(start) && !mayCrossChange(proof);
    // From an offset that has left the topic, the consumer may jump to its end.
    if (hasLeave() ? start < proof.first : !safe) {
      throw new Objection(
          "%s %s is at offset %d%s, and may lack records from offset %d on. %s"
              .formatted(
                  news(),
                  partition,
                  start,
                  start < proof.first ? ", which has left the topic" : "",
                  Math.min(start, proof.to),
                  advice(tenure, assigned)));
    }
    Replay replay = new Replay(proof.safe(), topics.end(partition));
    notes.partition(partition).write(present + REPLAYS + replay.from + " " + replay.to);
    return replay;
  }

  private boolean mayCrossChange(Proof proof) {
    return config.hasUnplacedChange() && !proof.isMarked();
  }

  private Map<String, Mark> intact() throws ExecutionException, InterruptedException {
    if (intact == null) {
      intact = shards.common(SettledMarks.listOf(config));
    }
    return intact;
  }

  private Proof prove(TopicPartition partition, Tenure tenure)
      throws ExecutionException, InterruptedException {
    long first = topics.first(partition);
    Mark kept = intact().getOrDefault(partition.toString(), UNMARKED);
    long begins = tenure.floorFrom(first, partition, topics);
    return new Proof(first, begins, kept.from(), topics.endOf(partition, kept));
  }

  private String advice(Tenure tenure, Collection<TopicPartition> assigned)
      throws ExecutionException, InterruptedException {
    Set<String> partitions = new TreeSet<>(intact().keySet());
    assigned.forEach(partition -> partitions.add(partition.toString()));
    Map<String, Long> safe = new TreeMap<>();
    Map<String, Long> gaps = new TreeMap<>();
    Map<String, Long> gone = new TreeMap<>();
    Map<String, Long> marked = new TreeMap<>();
    boolean mayCross = false;
    for (String partition : partitions) {
      Proof proof = prove(Topics.partitionNamed(partition), tenure);
      marked.put(partition, proof.to);
      mayCross |= mayCrossChange(proof);
      if (proof.hasGap()) {
        gaps.put(partition, proof.to);
      } else {
        (proof.hasLostForGood() ? gone : safe).put(partition, proof.safe());
      }
    }
    if (mayCross) {
      return ("The sink was changed before 0.7.0, at offsets that Skald does not know, and records"
              + " from before that change would be applied twice. Stop the connector, and with PATCH"
              + " /connectors/NAME/offsets set offsets that lie after the change and before the first"
              + " lost record. Skald's marks end at %s, where 0 means that it has none. Only then"
              + " set %s to %s")
          .formatted(marked, SinkConfig.ALLOW_LOSS, leave());
    }
    StringBuilder advice =
        new StringBuilder(
            "Stop the connector, set the offsets with PATCH /connectors/NAME/offsets, and resume it. These are safe: %s."
                .formatted(safe));
    if (!gaps.isEmpty()) {
      advice.append(
          (" These need your leave, since Skald has no record of earlier offsets that the topic still"
                  + " has, as after a skip: %s. If you rewound the sink in the time that was lost,"
                  + " go back as far again.")
              .formatted(gaps));
    }
    if (!gone.isEmpty()) {
      advice.append(
          " These need your leave, since records before them may be lost and can't be read again: %s."
              .formatted(gone));
    }
    if (tenure.returns()) {
      advice.append(
          " For a part of that time the sink had other settings. Put those back when the status asks.");
    }
    return advice
        + " With your leave every partition goes on from where it is, without whatever is lost before that. To give it, set %s to %s"
            .formatted(SinkConfig.ALLOW_LOSS, leave());
  }
}
