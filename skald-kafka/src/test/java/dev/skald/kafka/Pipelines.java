package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AfterEach;

/** Runs a sink's pipelines against the node, as Connect would. */
abstract class Pipelines extends EmbeddedNode {
  static final TopicPartition PARTITION = new TopicPartition("topic", 0);
  static final Duration LONG = Duration.ofMinutes(2);

  final long now = System.currentTimeMillis();
  final AtomicLong clock = new AtomicLong(now);
  final CompletableFuture<Void> deadLetter = new CompletableFuture<>();
  private final List<Pipeline> pipelines = new ArrayList<>();
  final FakeTopics topics = new FakeTopics();
  ErrantRecordReporter reporter = (record, reason) -> deadLetter;

  /** A write to Kafka that is under way when it is first looked at, and then succeeds. */
  static final class Write extends CompletableFuture<Void> {
    @Override
    public boolean isDone() {
      return !complete(null);
    }
  }

  @AfterEach
  void closeAll() {
    pipelines.forEach(Pipeline::close);
  }

  Pipeline pipeline(String... more) {
    return start(noted(settings(more)));
  }

  Pipeline start(Map<String, String> settings) {
    pipelines.add(
        new Pipeline(
            new SinkConfig(settings),
            reporter,
            new DeadLetterWatch(new SinkConfig(settings()), false),
            topics,
            () -> Instant.ofEpochMilli(clock.get())));
    return pipelines.getLast();
  }

  static SinkRecord record(long offset, Long time, String key, String value) {
    return new SinkRecord(
        "topic", 0, null, key, null, value, offset, time, TimestampType.CREATE_TIME);
  }

  static long safeOffset(Pipeline pipeline, long read, Duration patience) {
    return pipeline
        .settled(Map.of(PARTITION, new OffsetAndMetadata(read)), patience)
        .get(PARTITION)
        .offset();
  }

  static String failure(Pipeline pipeline) throws Exception {
    try {
      eventually(
          "a failure",
          () -> {
            pipeline.awaitRoom(Duration.ZERO);
            return false;
          });
    } catch (ConnectException e) {
      return e.getMessage();
    }
    throw new AssertionError("The task did not fail");
  }

  /** Has a new task settle the records, and returns the reasons for its dead letters. */
  List<String> replay(List<SinkRecord> records, String... settings) {
    return replay(records, noted(settings(settings)));
  }

  List<String> replay(List<SinkRecord> records, Map<String, String> settings) {
    List<String> dead = new ArrayList<>();
    reporter =
        (record, reason) -> {
          dead.add(reason.getMessage());
          return new Write();
        };
    try (Pipeline pipeline = start(settings)) {
      records.forEach(pipeline::add);
      assertThat(safeOffset(pipeline, records.size(), LONG)).isEqualTo(records.size());
    }
    return dead;
  }

  List<SinkRecord> appends(String key, long... numbers) {
    List<SinkRecord> records = new ArrayList<>();
    for (long n : numbers) {
      records.add(record(records.size(), now, key, Tape.append(n)));
    }
    return records;
  }

  /** The settings, with the leave that a task asks for when it is given them. */
  Map<String, String> allowed(Map<String, String> settings) {
    try (Pipeline asking = start(settings)) {
      settings.put(SinkConfig.ALLOW_CHANGE, lastWord(failure(asking)));
    } catch (Exception e) {
      throw new AssertionError(e);
    }
    return settings;
  }

  static String lastWord(String text) {
    return text.substring(text.lastIndexOf(' ') + 1);
  }
}
