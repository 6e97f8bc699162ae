package dev.skald.kafka;

import dev.skald.client.Transport;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.SinkMarks.Mark;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/**
 * Tells every shard, in turn, between which offsets each partition is settled. A mark enters a
 * shard's log after the records that it covers, so a shard that has the mark has lost none of
 * those. No record waits for a mark: one that is late only asks for a longer rewind.
 */
final class SettledMarks {
  private static final Logger LOG = LoggerFactory.getLogger(SettledMarks.class);

  /** So a task makes at most 50 writes a second, however many shards there are. */
  private static final long REST_MILLIS = 20;

  private static final long RETRY_MILLIS = 1000;

  private final Transport transport;
  private final HistoryWatch history;
  private final String list;
  private final InstantSource clock;

  /** The marks that some shard has yet to take. */
  private final Map<String, Mark> pending = new ConcurrentHashMap<>();

  /** Only the task's thread uses this. */
  private final Map<TopicPartition, Long> offered = new HashMap<>();

  SettledMarks(Transport transport, HistoryWatch history, SinkConfig config, InstantSource clock) {
    this.clock = clock;
    this.transport = transport;
    this.history = history;
    list = listOf(config);
  }

  static String listOf(SinkConfig config) {
    return "settled-" + config.nameHash();
  }

  /** Connect keeps some records from the task, so the present stands for their timestamps. */
  void offer(TopicPartition partition, long start, long offset) {
    Long last = offered.put(partition, offset);
    if (last == null || last != offset) {
      pending.put(partition.toString(), new Mark(Math.min(start, offset), offset, clock.millis()));
    }
  }

  boolean allWritten() {
    return pending.isEmpty();
  }

  /** Another task may mark the partition before it comes back. */
  void revoke(TopicPartition partition) {
    offered.remove(partition);
  }

  /** Runs until it is interrupted. */
  void run() {
    try {
      while (true) {
        Map<String, Mark> round = Map.copyOf(pending);
        // The first shard hears of every stop, so it best knows where each run of offsets began.
        Map<String, Mark> joined = round;
        for (int hash = 0; !round.isEmpty() && hash < Address.HASHES; ) {
          JsonNode answer = write(hash, joined);
          joined = hash == 0 ? ShardLists.marksIn(answer) : joined;
          hash = ShardLists.endOf(answer);
        }
        round.forEach(pending::remove);
        Thread.sleep(REST_MILLIS);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  private JsonNode write(int hash, Map<String, Mark> round) throws InterruptedException {
    while (true) {
      try {
        JsonNode answer = new ShardLists(transport, history.own()).write(list, hash, round).get();
        Thread.sleep(REST_MILLIS);
        return answer;
      } catch (ExecutionException failure) {
        LOG.debug("Could not tell a shard how far the sink has got", failure);
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  /** Gives the last marks to one shard, which is all that a change of settings needs. */
  void flush() {
    try {
      if (!pending.isEmpty()) {
        new ShardLists(transport, history.own())
            .write(list, 0, Map.copyOf(pending))
            .get(RETRY_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (ExecutionException | TimeoutException failure) {
      LOG.debug("Could not tell Skald where the sink has stopped", failure);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
