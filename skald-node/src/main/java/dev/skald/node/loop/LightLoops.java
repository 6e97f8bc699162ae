package dev.skald.node.loop;

import dev.skald.core.scheduler.Load;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntFunction;
import java.util.function.IntToLongFunction;

/**
 * Finds the loops that can best afford to share their cores, when some lead far more than others.
 * That is so after a node's death, and under a hot shard.
 *
 * <p>It goes by turns. A loop that shares its core runs for less of its time, and by that measure
 * would stay the lightest however far behind it fell.
 */
public final class LightLoops {
  /** A loop is heavy if it runs over this many times the turns of the lightest. */
  private static final double HEAVY = 1.4;

  /** The past fades over about so many looks. */
  private static final int MEMORY = 4;

  private final int loops;
  private final IntToLongFunction turns;
  private final IntFunction<Load> loads;
  private final long[] turnsBefore;
  private final double[] recentTurns;

  /**
   * @param shardLoops how many of the first {@code loops} hold shards
   * @param turns how many each loop has run in all
   */
  public LightLoops(int loops, int shardLoops, IntToLongFunction turns, IntFunction<Load> loads) {
    this.loops = loops;
    this.turns = turns;
    this.loads = loads;
    turnsBefore = new long[shardLoops];
    recentTurns = new double[shardLoops];
  }

  /** Call it at even intervals. It is empty if no loop is heavy, or no other keeps up. */
  BitSet look() {
    for (int i = 0; i < turnsBefore.length; i++) {
      long total = turns.applyAsLong(i);
      recentTurns[i] += (total - turnsBefore[i] - recentTurns[i]) / MEMORY;
      turnsBefore[i] = total;
    }
    double most = HEAVY * Arrays.stream(recentTurns).min().orElse(0);
    BitSet light = new BitSet();
    if (Arrays.stream(recentTurns).anyMatch(each -> each > most)) {
      for (int i = 0; i < loops; i++) {
        boolean heavy = i < recentTurns.length && recentTurns[i] > most;
        light.set(i, !heavy && !loads.apply(i).congested());
      }
    }
    return light.nextSetBit(0) < recentTurns.length ? light : new BitSet();
  }
}
