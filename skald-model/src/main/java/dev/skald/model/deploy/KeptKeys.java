package dev.skald.model.deploy;

import java.time.Instant;

/**
 * How far back clients' keys reach, which the Kafka sink and format 4's webhooks rely on. A longer
 * retention brings back no key that has already expired.
 *
 * @param retentionMillis the shortest retention of any node. While it is 0, they send nothing.
 * @param from an event dated before this may have lost its key under an earlier retention
 * @param until no webhook's event dated after this has had such a key, nor any at all if it is 0
 */
public record KeptKeys(long retentionMillis, long from, long until) {
  /** The first format that keeps events in a ledger, for ever. */
  public static final int LEDGER_FORMAT = 5;

  public KeptKeys(long retentionMillis, long from) {
    this(retentionMillis, from, Long.MAX_VALUE);
  }

  /** A tenth of the old retention allows for clocks, and for events that came before their date. */
  public KeptKeys under(long retention, long now) {
    boolean raised = retentionMillis != 0 && retention > retentionMillis;
    return new KeptKeys(retention, raised ? oldest(now) : from, until);
  }

  /** Allows the same tenth. */
  public KeptKeys endedAt(long now) {
    long last = retentionMillis == 0 ? 0 : now + retentionMillis / 10;
    return new KeptKeys(retentionMillis, from, Math.min(until, last));
  }

  public boolean mayCover(Instant created) {
    return until != 0 && !created.isAfter(Instant.ofEpochMilli(until));
  }

  public boolean mayHaveForgotten(Instant created, Instant now) {
    return created.isBefore(Instant.ofEpochMilli(oldest(now.toEpochMilli())));
  }

  private long oldest(long now) {
    return Math.max(from, now - retentionMillis / 10 * 9);
  }
}
