package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.junit.jupiter.api.Test;

class SkaldSinkTaskTest extends EmbeddedNode {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);

  private final Set<TopicPartition> paused = new HashSet<>();

  private SinkTaskContext context() {
    return (SinkTaskContext)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {SinkTaskContext.class},
            (proxy, method, args) ->
                switch (method.getName()) {
                  case "assignment" -> Set.of(PARTITION);
                  case "pause" -> paused.addAll(List.of((TopicPartition[]) args[0]));
                  case "resume" -> paused.removeAll(Set.of((TopicPartition[]) args[0]));
                  case "errantRecordReporter" ->
                      (ErrantRecordReporter) (record, why) -> new CompletableFuture<>();
                  default -> null;
                });
  }

  private static List<SinkRecord> batch(long offset, String value) {
    long now = System.currentTimeMillis();
    return List.of(
        new SinkRecord("topic", 0, null, "k", null, value, offset, now, TimestampType.CREATE_TIME));
  }

  @Test
  void aTolerantTaskDoesNotStartWhereItCannotFollowConnectsDeadLetters() {
    SkaldSinkTask task = new SkaldSinkTask();
    task.initialize(context());
    Map<String, String> tolerant =
        settings("errors.tolerance=all", "errors.deadletterqueue.topic.name=dead");
    try {
      assertThatThrownBy(() -> task.start(tolerant))
          .isInstanceOf(ConnectException.class)
          .hasMessageContainingAll("metric.reporters", "client.id");
    } finally {
      task.stop();
    }
  }

  @Test
  void aFullTaskPausesItsPartitionsAndLeavesNoBatchWithConnect() throws Exception {
    SkaldSinkTask task = new SkaldSinkTask();
    task.initialize(context());
    task.start(settings("skald.buffer.bytes=1"));
    task.open(List.of(PARTITION));
    beginUpgrade(); // So that the invalid record stays in the buffer.
    try {
      task.put(batch(0, "{\"m\":0}"));
      task.put(batch(1, Tape.append(0)));
      assertThat(paused).containsExactly(PARTITION);

      task.close(List.of(PARTITION));
      task.open(List.of(PARTITION));
      task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(0)));
      eventually(
          "room",
          () -> {
            task.put(List.of());
            return paused.isEmpty();
          });
    } finally {
      endUpgrade();
      task.stop();
    }
  }
}
