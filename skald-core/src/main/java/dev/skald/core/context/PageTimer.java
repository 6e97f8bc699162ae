package dev.skald.core.context;

import dev.skald.core.port.Loop;

/**
 * Limits the time that one page of a list or a feed takes. Its items may need cold reads and the
 * application's code, and a leader whose loop is held for long loses its shards.
 *
 * <p>The slowest item does not count, so that neither a pause of the process nor the loading of a
 * class cuts a quick page short.
 */
public final class PageTimer {
  private static final long LIMIT_NANOS = 50_000_000;

  private final Loop loop;
  private final long beganAt;
  private long lastAt;
  private long slowest;

  public PageTimer(Loop loop) {
    this.loop = loop;
    beganAt = lastAt = loop.nanos();
  }

  /** Ask it before each item. It is false at first, so every page makes progress. */
  public boolean ranOut() {
    long now = loop.nanos();
    slowest = Math.max(slowest, now - lastAt);
    lastAt = now;
    return now - beganAt - slowest >= LIMIT_NANOS;
  }
}
