package dev.skald.core.port;

/**
 * The rhythm of a host whose work comes from a router. Its shards say how far apart they want their
 * commits, the router sends its bundles that far apart, and each bundle is committed as it comes.
 * So a frame waits once, and not for a write and then for a commit. Any thread may use it.
 */
public final class Beat {
  /** A wish that no shard has renewed for this long has lapsed. */
  private static final long WISH_NANOS = 500_000_000;

  private volatile long wantedNanos;
  private volatile long wantedAt;
  private volatile long bundledAt;
  private volatile boolean anyBundle;

  /** A shard wants its commits that far apart. Times are by {@link Loop#nanos}. */
  public void want(long nanos, long now) {
    wantedNanos = nanos;
    wantedAt = now;
  }

  /** The latest wish, or 0. */
  public long wantedNanos(long now) {
    return now - wantedAt < WISH_NANOS ? wantedNanos : 0;
  }

  /** A router has brought frames. */
  public void bundled(long now) {
    bundledAt = now;
    anyBundle = true;
  }

  public long nanosSinceBundle(long now) {
    return anyBundle ? now - bundledAt : Long.MAX_VALUE;
  }
}
