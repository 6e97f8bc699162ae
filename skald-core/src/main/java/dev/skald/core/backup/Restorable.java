package dev.skald.core.backup;

import dev.skald.core.cluster.Topology;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The latest time that the whole cluster is known to be restorable to, from one destination. The
 * directory's leader works it out from what replicas report, and the other nodes learn it from
 * there. A report stays true, so a shard that falls silent holds the time where it last was. Only a
 * loss in the bucket sets it back. Any thread may use it.
 */
public final class Restorable {
  /**
   * How far the archive has the hashes from {@code shard} to {@code end}.
   *
   * @param since see {@link Archived#since}
   * @param doubted see {@link CutDoubt#cut}
   */
  public record Reach(int shard, int end, long since, long cut, long doubted) {}

  private static final Comparator<Reach> AGE =
      Comparator.comparingLong(Reach::since).thenComparingLong(Reach::cut);

  private final Map<Integer, Reach> shards = new HashMap<>();
  private long needsBaseAfter = -1;
  private long time;

  // While the bucket lacks something: the time that it still gives, and the time that it should.
  private long intactUpTo = Long.MAX_VALUE;
  private long lostUpTo;

  public synchronized void take(List<Reach> reports) {
    for (Reach report : reports) {
      shards.merge(report.shard, report, (old, next) -> AGE.compare(old, next) > 0 ? old : next);
      needsBaseAfter = Math.max(needsBaseAfter, report.since);
    }
  }

  /** Only a backup of a later cut than this can be the base of every shard. */
  public synchronized long needsBaseAfter() {
    return needsBaseAfter;
  }

  /** Works the time out afresh, given the cut of the latest backup or 0. */
  public synchronized long advance(long base) {
    if (base > lostUpTo) {
      intactUpTo = Long.MAX_VALUE;
    }
    long second = Long.MAX_VALUE;
    long doubted = 0;
    for (int hash = 0; hash < Topology.HASHES; ) {
      Reach shard = shards.get(hash);
      if (shard == null) {
        return time;
      }
      second = Math.min(second, shard.since < base ? Cuts.secondOf(shard.cut) : 0);
      doubted = Math.max(doubted, shard.doubted);
      hash = shard.end;
    }
    return learn(second > doubted ? Math.max(base, second) : base);
  }

  /** Takes what another node knows, and gives the later of the two. */
  public synchronized long learn(long other) {
    time = Math.min(intactUpTo, Math.max(time, other));
    return time;
  }

  /** Takes the word of the directory's leader, which has heard this node's. */
  public synchronized void follow(long leaders) {
    intactUpTo = Long.MAX_VALUE;
    time = leaders;
  }

  /** The bucket gives only {@code found} of what was {@code claimed}, until a later backup. */
  public synchronized void noteLoss(long found, long claimed) {
    intactUpTo = Math.min(intactUpTo, found);
    lostUpTo = Math.max(lostUpTo, claimed);
    needsBaseAfter = Math.max(needsBaseAfter, claimed);
    time = Math.min(time, intactUpTo);
  }

  /** In epoch milliseconds, or 0 while none is known. */
  public synchronized long time() {
    return time;
  }
}
