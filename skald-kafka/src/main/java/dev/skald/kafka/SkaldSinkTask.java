package dev.skald.kafka;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/** Hands records to a {@link Pipeline}, and lets Connect commit only those that are settled. */
public final class SkaldSinkTask extends SinkTask {
  /** Less than the five seconds that Connect allows for a commit, and for a task to stop. */
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /** So that the task resumes, or fails at a stuck record, even if no more records arrive. */
  private static final long POLL_MILLIS = 200;

  private @Nullable Pipeline pipeline;
  private @Nullable BoundedPolls polls;

  @Override
  public String version() {
    return ClusterConfig.VERSION;
  }

  @Override
  public void start(Map<String, String> settings) {
    SinkConfig config = new SinkConfig(settings);
    // Connect also has a reporter when it would only log a bad record, or fail at once.
    ErrantRecordReporter deadLetters =
        config.toleratesErrors ? context.errantRecordReporter() : null;
    DeadLetterWatch writes = new DeadLetterWatch(config, deadLetters != null);
    pipeline =
        new Pipeline(
            config, deadLetters, writes, new Brokers(context, config), InstantSource.system());
    context.timeout(POLL_MILLIS);
  }

  /** Holds each partition until it is admitted. Only a commit shows a task where they start. */
  @Override
  public void open(Collection<TopicPartition> partitions) {
    context.pause(partitions.toArray(TopicPartition[]::new));
    context.requestCommit();
  }

  /**
   * Takes every record, and pauses the partitions while the buffer is full. A batch that was
   * refused would stay with Connect, which can deliver it after a rebalance, ahead of its turn.
   */
  @Override
  public void put(Collection<SinkRecord> records) {
    Pipeline running = requireNonNull(pipeline);
    context.timeout(POLL_MILLIS);
    records.forEach(running::add);
    if (polls != null) {
      polls.takeCut().forEach(running::exhaust);
    }
    Set<TopicPartition> assigned = context.assignment();
    if (running.awaitRoom(PATIENCE)) {
      resume(running, assigned.stream().filter(running::admits).toList());
    } else {
      context.pause(assigned.toArray(TopicPartition[]::new));
    }
  }

  /** No converter may see a record that is for other settings, or it could make a dead letter. */
  private void resume(Pipeline running, List<TopicPartition> admitted) {
    if (polls == null && running.hasCeilings()) {
      polls = BoundedPolls.install(context, running::ceilingOf);
    }
    context.offset(running.takeFloors(admitted));
    context.resume(admitted.toArray(TopicPartition[]::new));
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> read) {
    return requireNonNull(pipeline).settled(read, PATIENCE);
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    partitions.forEach(requireNonNull(pipeline)::revoke);
  }

  @Override
  public void stop() {
    if (pipeline != null) {
      pipeline.close();
    }
  }
}
