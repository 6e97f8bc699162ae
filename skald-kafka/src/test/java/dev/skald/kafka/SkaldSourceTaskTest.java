package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.json.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The source without transactions, where Connect may save the offset of any record that it sent.
 */
class SkaldSourceTaskTest extends EmbeddedNode {
  private final List<SkaldSourceTask> tasks = new ArrayList<>();
  private Map<String, ?> saved;
  private boolean transactions;

  private final class Context implements SourceTaskContext, OffsetStorageReader {
    @Override
    public OffsetStorageReader offsetStorageReader() {
      return this;
    }

    @Override
    public <T> Map<String, Object> offset(Map<String, T> partition) {
      return saved == null ? null : Map.copyOf(saved);
    }

    @Override
    public <T> Map<Map<String, T>, Map<String, Object>> offsets(
        Collection<Map<String, T>> partitions) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Map<String, String> configs() {
      throw new UnsupportedOperationException();
    }

    @Override
    public PluginMetrics pluginMetrics() {
      throw new UnsupportedOperationException();
    }
  }

  @AfterEach
  void stopAll() {
    tasks.forEach(SkaldSourceTask::stop);
  }

  private SkaldSourceTask task() {
    return task("skald.object=tape");
  }

  private SkaldSourceTask task(String type) {
    return task(type, "transforms=");
  }

  private SkaldSourceTask task(String type, String other) {
    SkaldSourceTask task = new SkaldSourceTask();
    task.initialize(new Context());
    task.start(
        settings("topic=out", "skald.heartbeat.interval.ms=1", "skald.object=", type, other));
    tasks.add(task);
    return task;
  }

  private static List<SourceRecord> unconfirmed(SkaldSourceTask task) throws InterruptedException {
    return Objects.requireNonNullElse(task.poll(), List.of());
  }

  /** Confirms the records on a producer's thread, or on the task's own as a transaction does. */
  private List<SourceRecord> written(SkaldSourceTask task, List<SourceRecord> records) {
    RecordMetadata where = new RecordMetadata(new TopicPartition("out", 0), 0, 0, 0, 0, 0);
    CompletableFuture.runAsync(
            () -> records.forEach(record -> task.commitRecord(record, where)),
            transactions ? Runnable::run : Thread::startVirtualThread)
        .join();
    return records;
  }

  /** The next poll that has changes, which is left unconfirmed. */
  private List<SourceRecord> nextChanges(SkaldSourceTask task) throws Exception {
    List<SourceRecord> records = new ArrayList<>();
    eventually(
        "changes",
        () -> {
          written(task, records).clear();
          records.addAll(unconfirmed(task));
          return records.stream().anyMatch(record -> record.topic().equals("out"));
        });
    return records;
  }

  private List<SourceRecord> poll(SkaldSourceTask task, String topic, int count) throws Exception {
    List<SourceRecord> records = new ArrayList<>();
    eventually(
        count + " records",
        () -> {
          records.addAll(written(task, unconfirmed(task)));
          records.removeIf(record -> !record.topic().equals(topic));
          return records.size() >= count;
        });
    return records;
  }

  private Map<String, ?> heartbeat(SkaldSourceTask task) throws Exception {
    return poll(task, "skald-heartbeats", 1).getLast().sourceOffset();
  }

  @Test
  void noChangeGoesOutBeforeTheFirstPlaceIsSaved() throws Exception {
    SkaldSourceTask task = task();
    Map<String, ?> first = heartbeat(task);
    append("early", Long.MAX_VALUE);
    assertThat(task.poll()).isNull();
    assertThat(task.poll()).isNull();
    saved = first;
    SourceRecord change = poll(task, "out", 1).getFirst();
    assertThat(change.key()).isEqualTo("early");
    assertThat(change.value())
        .asString()
        .contains(Tape.append(Long.MAX_VALUE), "\"state\":{\"length\":1,");
  }

  @Test
  void aRestartFromAnyRecordsOffsetLeavesNoGap() throws Exception {
    saved = heartbeat(task());
    for (int n = 0; n < 4; n++) {
      append("gapless", n);
    }
    List<SourceRecord> sent = poll(task(), "out", 4);
    append("gapless", 4);
    for (SourceRecord last : sent) {
      saved = last.sourceOffset();
      assertThat(number(poll(task(), "out", 1).getFirst())).isLessThanOrEqualTo(number(last) + 1);
    }
    assertThat(number(poll(task(), "out", 1).getFirst())).isEqualTo(5);
  }

  @Test
  void aChangeWaitsUntilItsObjectsLastIsWritten() throws Exception {
    saved = heartbeat(task());
    append("waiting", 0);
    append("waiting", 1);
    SkaldSourceTask task = task();
    List<SourceRecord> first = nextChanges(task);
    assertThat(first).map(SkaldSourceTaskTest::number).containsExactly(1L);
    assertThat(unconfirmed(task)).isEmpty();
    written(task, first);
    assertThat(nextChanges(task)).map(SkaldSourceTaskTest::number).containsExactly(2L);
  }

  @Test
  void aTransactionHasAWholePageAndItsPlaceWhateverATransformDrops() throws Exception {
    transactions = true;
    saved = heartbeat(task());
    append("filtered", 0);
    append("filtered", 1);
    List<SourceRecord> records = nextChanges(task("skald.object=tape", "transforms=filter"));
    assertThat(records).map(SourceRecord::topic).containsExactly("out", "out", "skald-heartbeats");

    saved = records.getLast().sourceOffset();
    append("filtered", 2);
    assertThat(nextChanges(task())).map(SkaldSourceTaskTest::number).containsExactly(3L);
  }

  @Test
  void aTransformThatDropsHeartbeatsFailsTheTask() throws Exception {
    saved = heartbeat(task());
    SkaldSourceTask task = task();
    unconfirmed(task).forEach(record -> task.commitRecord(record, null));
    assertThatThrownBy(task::poll).hasMessageContaining("drops the records for skald-heartbeats");
  }

  @Test
  void aSagasOutcomeGoesOutUnderItsId() throws Exception {
    SkaldSourceTask task = task("skald.saga=splice");
    saved = heartbeat(task);
    splice("s1");

    SourceRecord outcome = poll(task, "out", 1).getFirst();
    assertThat(outcome.key()).isEqualTo("s1");
    assertThat(outcome.value()).asString().contains("\"status\":\"completed\"");
    assertThatThrownBy(() -> task("skald.saga=")).hasMessageContaining("Set either");
  }

  @Test
  void anIdleFeedRenewsItsPlace() throws Exception {
    SkaldSourceTask task = task();
    saved = heartbeat(task);
    eventually("a later place", () -> !heartbeat(task).equals(saved));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLossFailsATaskThatCannotKnowWhatTheLastOneWrote(boolean exactlyOnce) throws Exception {
    transactions = exactlyOnce;
    saved = heartbeat(task());
    try (Relay relay = new Relay(settings())) {
      SkaldSourceTask running = task("skald.object=tape", "skald.urls=" + relay.url());
      append("survivor" + exactlyOnce, 0);
      poll(running, "out", 1);
      Set<String> first = Set.of(saved.get("cursors").toString().split(" "));
      eventually(
          "every shard's page",
          () -> first.stream().noneMatch(heartbeat(running).get("cursors").toString()::contains));
      relay.answers = json -> json.replace("\"caughtUp\"", "\"afterLoss\":true,\"caughtUp\"");
      append("survivor" + exactlyOnce, 1);
      assertThat(number(poll(running, "out", 1).getFirst())).isEqualTo(2);

      SkaldSourceTask restarted = task("skald.object=tape", "skald.urls=" + relay.url());
      if (exactlyOnce) {
        assertThat(number(poll(restarted, "out", 1).getFirst())).isOne();
      } else {
        assertThatThrownBy(() -> poll(restarted, "out", 1)).hasMessageContaining("export again");
      }
    }
  }

  @Test
  void aCursorThatTheClusterRefusesFailsTheTask() {
    saved = Map.of("cursors", "AAAA");
    assertThatThrownBy(() -> poll(task(), "out", 1))
        .isInstanceOf(ConnectException.class)
        .hasMessageContaining("cursor");
  }

  private static long number(SourceRecord record) {
    return Json.tree(record.value().toString().getBytes(UTF_8)).path("number").asLong();
  }
}
