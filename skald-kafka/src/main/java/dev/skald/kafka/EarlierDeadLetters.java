package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.kafka.Loss.Replay;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.TimestampType;

/**
 * Finds the records of a replay that are in the dead-letter topic. The cluster may have lost the
 * refusals that made them final, so only Kafka still knows.
 */
final class EarlierDeadLetters {
  private static final String CONTEXT = "__connect.errors.";

  /** Stands for the timestamp of a dead letter whose topic gave it a new one. */
  private static final long ANY_TIME = Long.MIN_VALUE;

  /** Stands for the offset of a dead letter that has no headers of context. */
  private static final long ANY_OFFSET = -1;

  enum Match {
    /** A dead letter of this sink names the record. */
    NAMED,
    /** One that names no record or sink has its key, value and timestamp. */
    ALIKE
  }

  private record Letter(String partition, long offset, long time, UUID content) {}

  private final SinkConfig config;
  private final Topics topics;
  private final Map<String, Replay> replays = new HashMap<>();
  private final Set<Letter> letters = new HashSet<>();

  /** Reads the dead-letter topic, once for all those replays. */
  EarlierDeadLetters(SinkConfig config, Topics topics, Map<TopicPartition, Replay> replays)
      throws Objection {
    this.config = config;
    this.topics = topics;
    replays.forEach(
        (partition, replay) -> {
          if (replay.from() < replay.to()) {
            this.replays.put(partition.toString(), replay);
          }
        });
    String topic = config.deadLetterTopic;
    if (topic.isEmpty() || this.replays.isEmpty()) {
      return;
    }
    List<TopicPartition> partitions = topics.partitionsOf(topic);
    if (partitions.isEmpty() && config.toleratesErrors) {
      throw new Objection(
          "The sink's consumer can't find %s, so it can't tell which records have been dead letters"
              .formatted(topic));
    }
    partitions.forEach(each -> topics.read(each, topics.first(each), topics.end(each), this::add));
  }

  private void add(ConsumerRecord<byte[], byte[]> letter) {
    long time = letter.timestampType() == TimestampType.CREATE_TIME ? letter.timestamp() : ANY_TIME;
    String offset = context(letter, "offset");
    if (!offset.matches("\\d{1,18}")) {
      letters.add(new Letter("", ANY_OFFSET, time, contentOf(letter)));
      return;
    }
    String partition = context(letter, "topic") + "-" + context(letter, "partition");
    Replay replay = replays.get(partition);
    // A converter or a transform fails at its own dead letters again, with no help from Skald.
    if (replay != null
        && Long.parseLong(offset) >= replay.from()
        && context(letter, "connector.name").equals(config.name)
        && context(letter, "stage").equals("TASK_PUT")) {
      letters.add(new Letter(partition, Long.parseLong(offset), time, contentOf(letter)));
    }
  }

  /** The matches by their offsets. Contents are compared too, since a topic can be made again. */
  Map<Long, Match> in(TopicPartition partition) {
    Replay replay = replays.get(partition.toString());
    Map<Long, Match> matches = new HashMap<>();
    if (replay == null || letters.isEmpty()) {
      return matches;
    }
    topics.read(
        partition,
        replay.from(),
        Math.min(replay.to(), topics.end(partition)),
        record -> {
          UUID content = contentOf(record);
          if (has(partition.toString(), record.offset(), record.timestamp(), content)) {
            matches.put(record.offset(), Match.NAMED);
          } else if (has("", ANY_OFFSET, record.timestamp(), content)) {
            matches.put(record.offset(), Match.ALIKE);
          }
        });
    return matches;
  }

  private boolean has(String partition, long offset, long time, UUID content) {
    return letters.contains(new Letter(partition, offset, time, content))
        || letters.contains(new Letter(partition, offset, ANY_TIME, content));
  }

  private static String context(ConsumerRecord<byte[], byte[]> letter, String name) {
    Header header = letter.headers().lastHeader(CONTEXT + name);
    return header == null || header.value() == null ? "" : new String(header.value(), UTF_8);
  }

  private static UUID contentOf(ConsumerRecord<byte[], byte[]> record) {
    byte[] key = Objects.requireNonNullElse(record.key(), new byte[0]);
    byte[] value = Objects.requireNonNullElse(record.value(), new byte[0]);
    ByteBuffer both = ByteBuffer.allocate(Integer.BYTES + key.length + value.length);
    return UUID.nameUUIDFromBytes(both.putInt(key.length).put(key).put(value).array());
  }
}
