package dev.skald.core.host;

import dev.skald.core.directory.NodeSpeed;
import dev.skald.core.port.Loop;
import dev.skald.core.scheduler.Load;
import java.util.Arrays;

/** Turns the loops' counts into the {@link NodeSpeed} that a heartbeat carries. */
final class PaceMeter {
  /** Heartbeats may follow each other closely, and a shorter time holds too few turns. */
  private static final long LEAST_MILLIS = 500;

  private final Loop loop;
  private long[] before = {};
  private long countedAt;
  private long rate;

  PaceMeter(Loop loop) {
    this.loop = loop;
    countedAt = loop.millis();
  }

  /** {@code turns} has what each loop has run since it started. */
  NodeSpeed read(long[] turns, Load load, boolean outpaced, boolean training) {
    long elapsed = loop.millis() - countedAt;
    if (elapsed >= LEAST_MILLIS) {
      long[] earlier = Arrays.copyOf(before, turns.length);
      rate = 0;
      for (int i = 0; i < turns.length; i++) {
        rate = Math.max(rate, (turns[i] - earlier[i]) * 1000 / elapsed);
      }
      before = turns;
      countedAt += elapsed;
    }
    boolean warm = Arrays.stream(turns).sum() >= loop.turnsToWarmUp();
    return new NodeSpeed(load, rate, warm, outpaced, training);
  }
}
