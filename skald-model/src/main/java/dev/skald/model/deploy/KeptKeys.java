package dev.skald.model.deploy;

/**
 * How far back the cluster can tell that an event has come before. A longer retention brings back
 * no key that has already expired.
 *
 * @param retentionMillis the shortest retention of any node, or 0 if unknown
 * @param from an event dated before this may have lost its key under an earlier retention
 */
public record KeptKeys(long retentionMillis, long from) {
  /** A tenth of the old retention allows for clocks, and for events that came before their date. */
  public KeptKeys under(long retention, long now) {
    boolean raised = retentionMillis != 0 && retention > retentionMillis;
    return new KeptKeys(retention, raised ? Math.max(from, now - retentionMillis / 10 * 9) : from);
  }
}
