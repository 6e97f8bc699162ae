package dev.skald.model.deploy;

/**
 * How far back clients' keys reach, which the Kafka sink relies on. A longer retention brings back
 * no key that has already expired.
 *
 * @param retentionMillis the shortest retention of any node. While it is 0, they send nothing.
 * @param from an event dated before this may have lost its key under an earlier retention
 * @param until the latest date of a webhook's event that format 4 may have given such a key, and
 *     left out of the ledger. It is 0 if there has always been a ledger, and {@link #UNKNOWN} until
 *     it is decided.
 */
public record KeptKeys(long retentionMillis, long from, long until) {
  /** The first format that keeps events in a ledger, and stores {@link #until}. */
  static final int LEDGER_FORMAT = 5;

  public static final long UNKNOWN = Long.MAX_VALUE;

  public KeptKeys(long retentionMillis, long from) {
    this(retentionMillis, from, UNKNOWN);
  }

  /** A tenth of the old retention allows for clocks, and for events that came before their date. */
  public KeptKeys under(long retention, long now) {
    long oldest = Math.max(from, now - retentionMillis / 10 * 9);
    boolean raised = retentionMillis != 0 && retention > retentionMillis;
    return new KeptKeys(retention, raised ? oldest : from, until);
  }

  /**
   * Format 4 has taken no event since {@code now}. It took those that were dated up to a twentieth
   * of the retention ahead. A cluster with no retention yet is a new one.
   */
  public KeptKeys endedAt(long now) {
    long latest = retentionMillis == 0 ? 0 : now + retentionMillis / 20;
    return new KeptKeys(retentionMillis, from, Math.min(until, latest));
  }
}
