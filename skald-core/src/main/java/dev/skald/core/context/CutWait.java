package dev.skald.core.context;

import dev.skald.core.port.Loop;
import dev.skald.core.time.ShardTime;
import java.util.ArrayList;
import java.util.List;

/**
 * Keeps what follows a cut from the world outside, until the cut's time has certainly come. Every
 * other shard would then cut before its next turn. A client could otherwise hear of a write that
 * the cut lacks, and then make one that it holds. The wait is for this shard's clocks alone.
 *
 * <p>Commits wait only until those clocks have passed the time, so that no stamp makes another
 * shard cut early. Answers and outside calls also wait out what other shards' clocks may lag.
 */
public final class CutWait {
  /** Two right clocks may be 20 ms apart, and a shard's ceiling may be rounded down by 10. */
  private static final long MARGIN_MILLIS = 30;

  /** A shard that knows the time no better than this does not wait for it. */
  public static final long LONGEST_MILLIS = 2000;

  /** Once so much of answers waits, commits do too. */
  private static final int MOST_KEPT_BYTES = 1 << 20;

  private final Loop loop;
  private final ShardTime time;
  private List<Runnable> answers = new ArrayList<>();
  private long keptBytes;
  private boolean lasts;
  private boolean waking;

  // By the monotonic clock: when the cut has come by the shard's clocks at the latest, and when a
  // backup's window ends.
  private long cutBy = Long.MIN_VALUE / 2;
  private long windowEnd = Long.MIN_VALUE / 2;

  private long cut;

  CutWait(Loop loop, ShardTime time) {
    this.loop = loop;
    this.time = time;
  }

  /** Waits for the shard's clocks to pass that cut, or else gives false. */
  public boolean awaitTime(long nextCut) {
    long toCut = nextCut - time.reached();
    if (toCut > LONGEST_MILLIS) {
      return false;
    }
    cut = nextCut;
    cutBy = loop.millis() + toCut;
    lasts = true;
    look();
    return true;
  }

  /** Waits for a cut that has come after so long, whatever the clocks say. */
  public void awaitMillis(long millis) {
    windowEnd = Math.max(windowEnd, loop.millis() + millis);
    lasts = true;
    look();
  }

  /** Whether answers must be {@linkplain #keep kept}, and no outside call may begin. */
  public boolean lasts() {
    return lasts;
  }

  /** Whether the open batch must not be sealed. */
  public boolean holdsCommits() {
    return lasts && (toCut() > 0 || keptBytes > MOST_KEPT_BYTES);
  }

  /** Sends a committed answer once the wait is over, even if the leader has gone by then. */
  public void keep(long bytes, Runnable send) {
    answers.add(send);
    keptBytes += bytes;
  }

  private long toCut() {
    long now = loop.millis();
    return Math.max(windowEnd - now, Math.min(cutBy - now, cut - time.reached()));
  }

  /** Ends the wait, or else has the loop wake when the next part of it may be over. */
  private void look() {
    long toCut = toCut();
    long left = toCut > 0 ? toCut : toCut + MARGIN_MILLIS;
    if (left <= 0) {
      lasts = false;
      List<Runnable> due = answers;
      answers = new ArrayList<>();
      keptBytes = 0;
      due.forEach(Runnable::run);
    } else if (!waking) {
      waking = true;
      loop.schedule(Math.min(left, MARGIN_MILLIS), this::wake);
    }
  }

  private void wake() {
    waking = false;
    if (lasts) {
      time.readClocks();
      look();
    }
  }
}
