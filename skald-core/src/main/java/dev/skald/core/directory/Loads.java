package dev.skald.core.directory;

import dev.skald.core.cluster.ShardSpec;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;

/**
 * Measures the shards' work. The planner is given new {@link Weights} only when some node has been
 * overloaded or deserted for twenty seconds on end, so noise and short bursts move nothing.
 */
final class Loads {
  /** A node is overloaded when it leads more than this multiple of the mean. */
  static final double OVERLOAD = 1.15;

  static final long WINDOW_MILLIS = 5000;
  private static final int LASTING_WINDOWS = 4;

  /** A node is deserted when it leads less than this part of what was planned for it. */
  private static final double DESERTED = 0.7;

  /** A change in a shard's load of less than this part is a small one. */
  private static final double DRIFT = 0.15;

  /** So few turns a second burden no node, and every shard counts for its part of them. */
  private static final double LEAST_TURNS_A_NODE = 200;

  private final Map<ShardSpec, LongSummaryStatistics> reports = new HashMap<>();
  private final Set<ShardSpec> saturated = new HashSet<>();
  private final Deque<Weights> windows = new ArrayDeque<>();
  private Weights planned;
  private long windowStart;

  /** By node, for how many windows it has been overloaded or deserted. */
  private int[] streaks = {};

  Loads(Weights stored, long now) {
    planned = stored;
    windows.add(stored);
    windowStart = now;
  }

  /** Takes a leader's count of its shard's turns in the last second. */
  void report(ShardSpec shard, long turns, boolean strained) {
    if (strained) {
      saturated.add(shard);
    }
    reports.computeIfAbsent(shard, absent -> new LongSummaryStatistics()).accept(turns);
  }

  /** What the planner is to go by. */
  Weights planned() {
    return planned;
  }

  /** As of the last window in which every shard reported. */
  Weights measured() {
    return windows.getLast();
  }

  /** Ends the window if it is due, and says whether the planner has new weights. */
  boolean review(ClusterState state, long now) {
    if (now - windowStart < WINDOW_MILLIS) {
      return false;
    }
    streaks = Arrays.copyOf(streaks, state.nodes().size());
    if (reports.keySet().containsAll(state.topology().shards())) {
      weigh(state);
    }
    reports.clear();
    saturated.clear();
    windowStart = now;
    if (Arrays.stream(streaks).allMatch(streak -> streak < LASTING_WINDOWS)) {
      return false;
    }
    double[] expected = state.leading(planned);
    planned =
        Weights.measure(
            state.topology(),
            shard -> revised(shard, expected),
            shard -> windows.stream().allMatch(window -> window.strained(shard)));
    Arrays.fill(streaks, 0);
    return true;
  }

  /**
   * A shard keeps its weight unless it has changed by more than the windows differ. A node may stay
   * overloaded for good, so small changes count only where the plan is wrong about an overload.
   */
  private double revised(ShardSpec shard, double[] expected) {
    DoubleSummaryStatistics found =
        windows.stream().mapToDouble(window -> window.of(shard)).summaryStatistics();
    int leader = shard.nodes().getFirst();
    boolean foreseen = (streaks[leader] >= LASTING_WINDOWS) == (expected[leader] > OVERLOAD);
    double before = planned.of(shard);
    double noise = found.getMax() - found.getMin() + (foreseen ? DRIFT * before : 0);
    return Math.abs(found.getAverage() - before) > noise ? found.getAverage() : before;
  }

  private void weigh(ClusterState state) {
    long live = state.live().stream().filter(node -> !state.nodes().get(node).router()).count();
    double least = LEAST_TURNS_A_NODE * Math.max(1, live);
    double total = state.topology().shards().stream().mapToDouble(this::turns).sum();
    windows.add(
        Weights.measure(
            state.topology(),
            s -> Math.max(demand(s, total), least * s.share()),
            saturated::contains));
    if (windows.size() > LASTING_WINDOWS) {
      windows.remove();
    }
    double[] found = state.leading(measured());
    double[] expected = state.leading(planned);
    for (int node = 0; node < found.length; node++) {
      boolean wrong = found[node] > OVERLOAD || found[node] < DESERTED * expected[node];
      streaks[node] = total >= least && wrong ? streaks[node] + 1 : 0;
    }
  }

  /** A shard on a node that can't keep up runs few turns, which must not bring the node more. */
  private double demand(ShardSpec shard, double total) {
    return Math.max(turns(shard), saturated.contains(shard) ? total * planned.of(shard) : 0);
  }

  private double turns(ShardSpec shard) {
    LongSummaryStatistics counts = reports.get(shard);
    return counts == null ? 0 : counts.getAverage();
  }
}
