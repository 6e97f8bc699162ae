package dev.skald.core.host;

import dev.skald.core.directory.NodeSpeed;
import dev.skald.core.environment.Environment;
import dev.skald.core.port.Loop;
import dev.skald.core.shard.ShardRunner;
import dev.skald.model.wire.Format;
import java.util.Arrays;
import java.util.List;

/** Turns the loops' counts into the {@link NodeSpeed} that a heartbeat carries. */
final class PaceMeter {
  /** Heartbeats may follow each other closely, and a shorter time holds too few turns. */
  private static final long LEAST_MILLIS = 500;

  /** The highest rate a second, among the loops, at which a total has lately grown. */
  private static final class Rate {
    private long[] before = {};
    long perSecond;

    void update(long[] totals, long elapsedMillis) {
      long[] earlier = Arrays.copyOf(before, totals.length);
      perSecond = 0;
      for (int i = 0; i < totals.length; i++) {
        perSecond = Math.max(perSecond, (totals[i] - earlier[i]) * 1000 / elapsedMillis);
      }
      before = totals;
    }
  }

  private final Environment env;
  private final Loop loop;
  private final Rate turns = new Rate();
  private final Rate codeNanos = new Rate();
  private long countedAt;

  PaceMeter(Environment env, Loop loop) {
    this.env = env;
    this.loop = loop;
    countedAt = loop.millis();
  }

  NodeSpeed read(List<ShardRunner> loops, boolean outpaced) {
    long[] ran = loops.stream().mapToLong(ShardRunner::turns).toArray();
    long elapsed = loop.millis() - countedAt;
    if (elapsed >= LEAST_MILLIS) {
      turns.update(ran, elapsed);
      codeNanos.update(loops.stream().mapToLong(ShardRunner::codeNanos).toArray(), elapsed);
      countedAt += elapsed;
    }
    return new NodeSpeed(
        env.load().now(),
        turns.perSecond,
        env.clusterMap().agreement().writes(Format.V7) ? codeNanos.perSecond / 1e9 : 0,
        Arrays.stream(ran).sum() >= loop.turnsToWarmUp(),
        outpaced,
        env.rejoinPacer().cold());
  }
}
