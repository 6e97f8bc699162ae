package dev.skald.core.usercode;

import java.util.HashSet;
import java.util.Set;

/**
 * The work that a shard's leader has committed while the last leader was silent. That one may have
 * been killed in it, and can say so only later, when the commit must still clear that death.
 */
public final class SoundWork {
  /** What a kill has cut short is among the first work that the next leader runs. */
  private static final int MOST = 4096;

  private Set<Long> committed = new HashSet<>();
  private boolean collecting;

  /** The shard has another leader, whose deaths no earlier commit may clear. */
  public void leaderChanged(boolean leads) {
    committed = new HashSet<>();
    collecting = leads;
  }

  public boolean isCollecting() {
    return collecting;
  }

  /** The last leader has spoken, so later commits clear its deaths in the usual way. */
  public void stopCollecting() {
    collecting = false;
  }

  /** Clears the deaths in this work that peers have reported, which came before its commit. */
  public void acquitIn(Suspects suspects) {
    for (long work : committed.stream().filter(suspects::contains).toList()) {
      suspects.acquit(work);
      committed.remove(work);
    }
  }

  boolean wants(long work) {
    return collecting && committed.size() < MOST && !committed.contains(work);
  }

  void add(long work) {
    if (wants(work)) {
      committed.add(work);
    }
  }

  /**
   * Whether the work runs unnoted. This leader's death would take the commit's evidence with it, so
   * that would be added to the last one's, when it should replace it.
   */
  boolean isExcused(long work) {
    return collecting && committed.contains(work);
  }
}
