package dev.skald.kafka;

import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.connect.sink.SinkRecord;
import tools.jackson.databind.JsonNode;

/**
 * Holds back a record whose idempotency key the cluster may have forgotten. No record is sent long
 * before its timestamp, so its key lasts until nearly a retention after that.
 */
final class ReplayGuard {
  private static final long ASK_EVERY_NANOS = Duration.ofMinutes(1).toNanos();

  /** The timestamps that may be sent now. A record with none has {@code Long.MIN_VALUE}. */
  record Window(long from, long to) {
    boolean admits(SinkRecord record) {
      long time = Objects.requireNonNullElse(record.timestamp(), Long.MIN_VALUE);
      return from <= time && time <= to;
    }

    String objection(SinkRecord record) {
      return ("Its timestamp is %s, and Skald can tell a repeat only from %s to %s. To apply such"
              + " records, perhaps for a second time, set %s")
          .formatted(
              record.timestamp() == null ? "missing" : Instant.ofEpochMilli(record.timestamp()),
              Instant.ofEpochMilli(from),
              Instant.ofEpochMilli(to),
              SinkConfig.REPLAY_UNTIL);
    }
  }

  private final Transport transport;
  private final Instant replayUntil;
  private final InstantSource clock;

  private long retentionMillis;
  private long keysFrom;
  private long askAt = System.nanoTime();

  ReplayGuard(Transport transport, SinkConfig config, InstantSource clock) {
    this.transport = transport;
    this.clock = clock;
    replayUntil = config.replayUntil;
  }

  /** A twentieth of the retention is left over, for clocks' errors and requests under way. */
  synchronized Window window() throws ExecutionException, InterruptedException {
    if (System.nanoTime() - askAt >= 0) {
      while (!learnWhichKeysAreKept()) {
        Thread.sleep(100);
      }
      askAt = System.nanoTime() + ASK_EVERY_NANOS;
    }
    Instant now = clock.instant();
    return now.isBefore(replayUntil)
        ? new Window(Long.MIN_VALUE, Long.MAX_VALUE)
        : new Window(
            Math.max(keysFrom, now.toEpochMilli() - retentionMillis / 10 * 9),
            now.toEpochMilli() + retentionMillis / 20);
  }

  /** False if no node knows yet, as while a cluster starts. */
  private boolean learnWhichKeysAreKept() throws ExecutionException, InterruptedException {
    JsonNode cluster = transport.send(HttpCall.of("GET", "v1", "admin", "cluster")).get();
    retentionMillis = Long.MAX_VALUE;
    for (JsonNode node : cluster.required("nodes")) {
      long its = node.path("keys").path("retentionMillis").asLong(0);
      if (its > 0) {
        retentionMillis = Math.min(retentionMillis, its);
        keysFrom = Math.max(keysFrom, node.path("keys").required("from").asLong());
      }
    }
    return retentionMillis < Long.MAX_VALUE;
  }
}
