package dev.skald.core.cluster;

/** When a node heard something, by both its clocks: the monotonic one stops while it sleeps. */
public record Moment(long millis, long wallMillis) {
  /** One heartbeat may be lost. */
  private static final long RECENT_MILLIS = 2500;

  public boolean isRecentAt(Moment now) {
    return now.millis - millis <= RECENT_MILLIS && now.wallMillis - wallMillis <= RECENT_MILLIS;
  }
}
