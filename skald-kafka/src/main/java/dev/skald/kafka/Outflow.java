package dev.skald.kafka;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/**
 * Hands records to Connect in waves, each once the one before is written. A producer goes on past a
 * record that the broker refuses, so a wave has only one change of each object, unless it is
 * written in a transaction.
 */
final class Outflow {
  private static final long WAIT_MILLIS = 50;

  private final Queue<List<SourceRecord>> waves = new ArrayDeque<>();
  private final Semaphore confirmations = new Semaphore(0);
  private int unconfirmed;
  private volatile @Nullable Thread poller;
  private volatile boolean transactional;

  /** Divides changes into those that may go together. */
  List<List<Feed.Entry>> divide(List<Feed.Entry> entries) {
    List<List<Feed.Entry>> groups = new ArrayList<>();
    Map<String, Integer> counts = new HashMap<>();
    for (Feed.Entry entry : entries) {
      int index = transactional ? 0 : counts.merge(entry.key(), 1, Integer::sum) - 1;
      if (index == groups.size()) {
        groups.add(new ArrayList<>());
      }
      groups.get(index).add(entry);
    }
    return groups;
  }

  void add(List<SourceRecord> wave) {
    waves.add(wave);
  }

  /** It is known once a record has been written. */
  boolean isTransactional() {
    return transactional;
  }

  boolean isEmpty() {
    return waves.isEmpty();
  }

  /** Waits briefly, and returns whether the next wave may go. */
  boolean awaitWritten() throws InterruptedException {
    if (transactional) {
      confirmations.drainPermits();
    } else if (!confirmations.tryAcquire(unconfirmed, WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
      return false;
    }
    unconfirmed = 0;
    return true;
  }

  List<SourceRecord> next() {
    poller = Thread.currentThread();
    List<SourceRecord> wave = waves.remove();
    unconfirmed = wave.size();
    return wave;
  }

  /**
   * Connect does not tell a task whether it has transactions. But it confirms a write on the
   * polling thread only when it has committed one there. Otherwise the producer's own thread does
   * that.
   */
  void written() {
    if (Thread.currentThread().equals(poller)) {
      transactional = true;
    }
    confirmations.release();
  }

  void filteredOut() {
    confirmations.release();
  }
}
