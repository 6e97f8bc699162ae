package dev.skald.core.directory;

import dev.skald.core.cluster.Moment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the answers to a node's heartbeats whether its agreement is the latest. One answer
 * shows nothing: it may have waited out a pause, or come from a leader that has been replaced. So
 * answers count only once they have come without a break for longer than such a leader lasts.
 */
final class Witnesses {
  private static final long STEADY_MILLIS = 3000;

  /** Answers with no break between them. */
  private record Streak(long since, Moment last) {
    static Streak extend(@Nullable Streak streak, Moment now) {
      return new Streak(
          streak != null && streak.last.isRecentAt(now) ? streak.since : now.millis(), now);
    }

    boolean steadyAt(Moment now) {
      return last.isRecentAt(now) && last.millis() - since >= STEADY_MILLIS;
    }
  }

  private final Map<Integer, Streak> byHolder = new HashMap<>();
  private @Nullable Streak ofLeaders;

  /** The directory's leader has answered. Returns whether that confirms the agreement. */
  boolean leaderAnswered(Moment now) {
    ofLeaders = Streak.extend(ofLeaders, now);
    return ofLeaders.steadyAt(now);
  }

  /**
   * A node that does not lead the directory knows of no later agreement. A majority of its {@code
   * holders} confirms that, so that keys expire even when every disk is too full for an election.
   */
  boolean knowsNoLater(int node, List<Integer> holders, Moment now) {
    byHolder.put(node, Streak.extend(byHolder.get(node), now));
    byHolder.keySet().retainAll(holders);
    return 2 * byHolder.values().stream().filter(each -> each.steadyAt(now)).count()
        > holders.size();
  }
}
