package dev.skald.core.time;

/** A span of time in which a shard may not have run. */
public record Outage(long from, long until) {
  /** A gap of up to this long is just a change of leader. */
  public static final long LEAST_MILLIS = 2000;

  public long millis() {
    return until - from;
  }

  /** Its part from {@code time} on, which may be empty. */
  public Outage since(long time) {
    return new Outage(Math.max(from, time), until);
  }

  public boolean counts() {
    return millis() > LEAST_MILLIS;
  }
}
