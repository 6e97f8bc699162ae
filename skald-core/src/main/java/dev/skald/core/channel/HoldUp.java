package dev.skald.core.channel;

/**
 * Says whether other shards' silence holds up enough of this shard's sagas to count as a fault.
 * Among a hundred hosts some shard is nearly always silent, and the few sagas that wait for it make
 * no surge when it answers.
 */
final class HoldUp {
  /** A channel is silent once it has been owed a receipt for this long. */
  static final long SILENT_MILLIS = 250;

  /** Silence counts once it has kept back one part in this many of what was sent meanwhile. */
  private static final int PARTS = 20;

  private static final double AVERAGE_MILLIS = 1000;

  private long tickedAt;
  private long confirmedBytes;
  private double confirmedPerMilli;
  private long millis;

  HoldUp(long now) {
    tickedAt = now;
  }

  void confirmed(long bytes) {
    confirmedBytes += bytes;
  }

  /** Takes the longest silence of any channel, and the backlog of all that are silent. */
  void tick(long silenceMillis, long silentBytes, long now) {
    long elapsed = now - tickedAt;
    confirmedPerMilli +=
        (confirmedBytes - confirmedPerMilli * elapsed) / Math.max((double) elapsed, AVERAGE_MILLIS);
    confirmedBytes = 0;
    tickedAt = now;
    // The backlog stops growing once starts are refused, but their clients will be back.
    boolean goesOn = millis > 0 && silenceMillis >= millis;
    millis = goesOn || PARTS * silentBytes > confirmedPerMilli * silenceMillis ? silenceMillis : 0;
  }

  long millis() {
    return millis;
  }
}
