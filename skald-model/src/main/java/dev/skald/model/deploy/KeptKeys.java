package dev.skald.model.deploy;

import java.time.Instant;

/**
 * Which of webhooks' events may have been delivered under clients' keys, as format 4 has it, and
 * how far back those keys reach. A longer retention brings back no key that has already expired.
 *
 * @param retentionMillis the shortest retention of any node, or 0 if no event has been allowed
 *     under such a key
 * @param from an event dated before this may have lost its key under an earlier retention
 * @param until no event dated after this has had such a key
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
    return new KeptKeys(retentionMillis, from, Math.min(until, now + retentionMillis / 10));
  }

  public boolean mayCover(Instant created) {
    return retentionMillis != 0 && !created.isAfter(Instant.ofEpochMilli(until));
  }

  public boolean mayHaveForgotten(Instant created, Instant now) {
    return created.isBefore(Instant.ofEpochMilli(oldest(now.toEpochMilli())));
  }

  private long oldest(long now) {
    return Math.max(from, now - retentionMillis / 10 * 9);
  }
}
