package dev.skald.kafka;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * One partition's records, from the oldest that is not settled, while it is assigned to this task.
 * Only the task's thread uses the queue. Lanes mark its entries.
 */
final class Backlog {
  /** About what a record's objects take, beside its value. */
  private static final int OVERHEAD = 1024;

  /** How often a dead letter is sent while Connect gives no proof of its write. */
  private static final int MAX_REPORTS = 5;

  private static final String UNWRITTEN = "It could not be written to the dead-letter topic: ";

  /** A record is settled once it is durable, in Skald or in the dead-letter topic. */
  final class Entry {
    final SinkRecord record;
    private final int size;
    private volatile @Nullable Future<?> stored;
    private volatile @Nullable String obstacle;

    private Entry(SinkRecord record, int size) {
      this.record = record;
      this.size = size;
    }

    void applied() {
      stored = CompletableFuture.completedFuture(null);
    }

    void rejected(String reason) {
      if (deadLetters == null) {
        stuck(
            reason
                + ". To pass over bad records, set errors.tolerance to all"
                + " and name a topic in errors.deadletterqueue.topic.name");
      } else {
        unreported.add(new DeadLetter(this, reason));
      }
    }

    /** The task will fail for this reason, once all before this record are settled. */
    void stuck(String reason) {
      obstacle = reason;
    }

    boolean isStuck() {
      return obstacle != null;
    }

    boolean isRevoked() {
      return revoked;
    }

    private boolean settled() {
      Future<?> write = stored;
      if (write == null || !write.isDone()) {
        return false;
      }
      if (write.state() != Future.State.SUCCESS) {
        stuck(UNWRITTEN + write.exceptionNow());
        return false;
      }
      return true;
    }
  }

  private record DeadLetter(Entry entry, String reason) {}

  /** They wait for the task's thread, since Connect's reporter is not safe for any other. */
  private final Queue<DeadLetter> unreported = new ConcurrentLinkedQueue<>();

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final @Nullable ErrantRecordReporter deadLetters;
  private volatile boolean revoked;
  private long bytes;

  Backlog(@Nullable ErrantRecordReporter deadLetters) {
    this.deadLetters = deadLetters;
  }

  Entry add(SinkRecord record, int valueBytes) {
    Entry entry = new Entry(record, valueBytes + OVERHEAD);
    entries.add(entry);
    bytes += entry.size;
    return entry;
  }

  /** Sends the dead letters, drops the settled records at the front, and returns the bytes left. */
  long advance() {
    for (DeadLetter letter; (letter = unreported.poll()) != null; ) {
      report(letter.entry, new DataException(letter.reason));
    }
    while (!entries.isEmpty() && entries.getFirst().settled()) {
      bytes -= entries.removeFirst().size;
    }
    return bytes;
  }

  /**
   * Connect reports success for any write that is over by the time that it returns, even one that
   * the producer has refused. So only a write that was seen under way proves anything.
   */
  private void report(Entry entry, DataException reason) {
    try {
      for (int i = 0; i < MAX_REPORTS; i++) {
        Future<?> write = requireNonNull(deadLetters).report(entry.record, reason);
        if (!write.isDone() || write.state() != Future.State.SUCCESS) {
          entry.stored = write;
          return;
        }
      }
      entry.stuck(
          UNWRITTEN
              + "the producer refused it, and the worker's log says why. It may be too large, or"
              + " the topic forbidden. It is a dead letter because of this: "
              + reason.getMessage());
    } catch (KafkaException e) {
      entry.stuck(UNWRITTEN + e);
    }
  }

  /** Where another task would have to begin, given that this one has read up to {@code read}. */
  OffsetAndMetadata resumeAt(OffsetAndMetadata read) {
    return new OffsetAndMetadata(
        entries.stream()
            .mapToLong(entry -> entry.record.originalKafkaOffset())
            .reduce(read.offset(), Math::min));
  }

  /** Only the oldest record fails the task, so an operator who skips it skips nothing else. */
  void failIfStuck() {
    Entry oldest = entries.peekFirst();
    if (oldest != null && oldest.isStuck()) {
      SinkRecord record = oldest.record;
      throw new ConnectException(
          "Stopped at offset %s of %s-%s. %s"
              .formatted(
                  record.originalKafkaOffset(),
                  record.originalTopic(),
                  record.originalKafkaPartition(),
                  oldest.obstacle));
    }
  }

  void revoke() {
    revoked = true;
  }
}
