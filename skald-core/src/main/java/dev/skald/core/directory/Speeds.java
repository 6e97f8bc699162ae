package dev.skald.core.directory;

import static java.util.stream.Collectors.toSet;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.Relief;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.scheduler.Load;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares each node with the whole cluster, and decides on its {@link Relief}. A node rests when
 * its work queues and the typical node would run that work much faster. So a slow node that copes
 * is left alone. So is any node while most others can't keep up, since a rest takes capacity away
 * and its copies add work. A verdict is a guess, so all that follows from it is undone when the
 * rest ends. See journal/slow-trios.md.
 *
 * <p>Only the reliefs are stored. A new leader of the directory gathers its evidence afresh.
 */
final class Speeds {
  /** How long a node must lag, beyond the time in which it keeps up. A pause is over sooner. */
  private static final long EVIDENCE_MILLIS = 3500;

  /** It is enough on trial, and beside a partner that is given a rest. */
  private static final long SUSPICION_MILLIS = 1500;

  /** A longer gap between two reports says nothing of the time in between. */
  private static final long LONGEST_STEP_MILLIS = 3 * Heartbeater.HEARTBEAT_MILLIS / 2;

  /**
   * A node that has handed its shards to its partners keeps up, which counts for this much less.
   */
  private static final long IDLE_PARTS = 10;

  /** A rest pays if the node's speed is under this part of the share of nodes that still lead. */
  private static final double WORTH_RESTING = 0.75;

  /** A node that leads more than this multiple of the mean has a reason to be behind. */
  private static final double OVERLOAD = 1.1;

  /** How long a guest must have carried its shards before a lag is taken to be its own fault. */
  private static final long PROOF_MILLIS = 10_000;

  /** Only a trial can show that a whole copyset has recovered. Each verdict doubles the rest. */
  private static final int MOST_DOUBLINGS = 4;

  /** How long verdicts are held against a node that keeps up again. */
  private static final long MEMORY_MILLIS = 3_600_000;

  /** What has been heard of one node. */
  private static final class Watch {
    NodeSpeed pace;
    List<ShardSpec> led = List.of();
    long heardAt;
    double busy;
    double queueing;

    /** For how long it has queued its work and been slow, less the time in which it has not. */
    long lagging;

    /** Its speed beside the typical node's, over that time. No one report decides on a rest. */
    double laggingSpeed;

    /** Like {@link #lagging}, for the shards that it should lead, whoever led them. */
    long behind;

    /** How long it has kept up since its shards last changed. */
    long carried;

    /** Whether, when it last led, it queued its work though it ran that at a fair speed. */
    boolean overworked;

    boolean outpacedAtRest;

    Watch(NodeSpeed pace, long now) {
      this.pace = pace;
      heardAt = now;
      busy = pace.load().busy();
      queueing = pace.load().queueing();
    }
  }

  private final Map<Integer, Watch> watches = new TreeMap<>();
  private final long firstRestMillis;
  private double typicalSpeed;
  private double typicalCodePart;
  private long reviewedAt;

  Speeds(Duration firstRest) {
    firstRestMillis = firstRest.toMillis();
  }

  /** Takes a heartbeat. */
  void report(int node, NodeSpeed pace, List<ShardSpec> led, long now) {
    Watch watch = watches.computeIfAbsent(node, absent -> new Watch(pace, now));
    long step = Math.min(now - watch.heardAt, LONGEST_STEP_MILLIS);
    if (!led.equals(watch.led)) {
      watch.carried = 0;
    }
    watch.pace = pace;
    watch.led = led;
    watch.heardAt = now;
    watch.busy += (pace.load().busy() - watch.busy) / 4;
    watch.queueing += (pace.load().queueing() - watch.queueing) / 4;
    double speed = relativeSpeed(pace);
    boolean lags = pace.queues() && speed < WORTH_RESTING;
    if (pace.queues()) {
      watch.laggingSpeed += (speed - watch.laggingSpeed) / (watch.lagging == 0 ? 1 : 4);
    }
    long credit = led.isEmpty() ? step / IDLE_PARTS : step;
    watch.lagging = Math.clamp(watch.lagging + (lags ? step : -credit), 0, EVIDENCE_MILLIS);
    watch.overworked = led.isEmpty() ? watch.overworked : pace.queues() && !lags;
    watch.carried += lags ? 0 : step;
  }

  /**
   * How long the typical node would need for a busy second of this one's work. A slow host is slow
   * at everything, so a larger part for the application's code shows that its turns are costlier,
   * and any node would need that time too.
   */
  private double relativeSpeed(NodeSpeed pace) {
    double extra = pace.codePart() - typicalCodePart;
    double costlier = extra > 0 ? extra / (1 - typicalCodePart) : 0;
    return typicalSpeed == 0 ? 1 : pace.speed() / typicalSpeed + costlier;
  }

  /** The share of its time that the node has lately been busy. */
  double busy(int node) {
    Watch watch = watches.get(node);
    return watch == null ? 1 : watch.busy;
  }

  /**
   * Gives the next revisions of the nodes whose relief is to change.
   *
   * @param orders those under way
   * @param time the shard's, which outlasts this leader
   */
  Collection<NodeSpec> review(
      ClusterState state,
      List<List<Integer>> copysets,
      Collection<Order> orders,
      long now,
      LongSupplier time) {
    watches.keySet().removeIf(node -> !state.takes(node));
    typicalSpeed = typical(watch -> watch.pace.speed());
    typicalCodePart = typical(watch -> watch.pace.codePart());
    countBehind(state, orders, Math.min(now - reviewedAt, LONGEST_STEP_MILLIS));
    reviewedAt = now;
    Review review = new Review(state, copysets);
    state.nodes().forEach(node -> review.advance(node, time));
    // With no node besides a shard's own, its replicas' comparison of each other says it all.
    if (watches.size() > state.copies()) {
      watches.forEach(review::excuse);
      if (halfKeepUp()) {
        watches.forEach(review::judge);
      }
    }
    return review.changed.values();
  }

  /** Whether half of the nodes that have work, or more, have lately kept up with it. */
  private boolean halfKeepUp() {
    List<Watch> working = watches.values().stream().filter(w -> w.pace.turns() > 0).toList();
    long keepingUp = working.stream().filter(w -> new Load(w.busy, w.queueing).keepsUp()).count();
    return 2 * keepingUp >= working.size();
  }

  /** The median among the nodes that have work. */
  private double typical(ToDoubleFunction<Watch> measure) {
    double[] sorted =
        watches.values().stream()
            .filter(watch -> watch.pace.turns() > 0)
            .mapToDouble(measure)
            .sorted()
            .toArray();
    return sorted.length == 0 ? 0 : sorted[sorted.length / 2];
  }

  /** A shard is not behind while its nodes carry out orders, which may be the remedy. */
  private void countBehind(ClusterState state, Collection<Order> orders, long step) {
    Set<Integer> changing =
        orders.stream()
            .flatMap(order -> state.topology().shardOf(order.shard()).nodes().stream())
            .collect(toSet());
    Set<Integer> behind =
        watches.values().stream()
            .filter(watch -> watch.pace.queues())
            .flatMap(watch -> watch.led.stream())
            .filter(shard -> shard.nodes().stream().noneMatch(changing::contains))
            .map(shard -> shard.nodes().getFirst())
            .collect(toSet());
    watches.forEach(
        (node, watch) ->
            watch.behind =
                Math.clamp(
                    watch.behind + (behind.contains(node) ? step : -step), 0, 2 * EVIDENCE_MILLIS));
  }

  private final class Review {
    private static final Logger LOG = LoggerFactory.getLogger(Speeds.class);

    private final ClusterState state;
    private final List<List<Integer>> copysets;
    private final double[] leading;
    private final Map<Integer, NodeSpec> changed = new TreeMap<>();

    Review(ClusterState state, List<List<Integer>> copysets) {
      this.state = state;
      this.copysets = copysets;
      leading = state.leading(state.weights());
    }

    private Relief reliefOf(int node) {
      return changed.getOrDefault(node, state.nodes().get(node)).relief();
    }

    private void set(int node, Relief relief) {
      changed.put(node, state.nodes().get(node).with(relief));
    }

    /** Ends the stage that the node is at, if that is due. */
    void advance(NodeSpec node, LongSupplier time) {
      Relief relief = node.relief();
      if (relief.equals(Relief.NONE)) {
        return;
      }
      if (relief.since() == 0) {
        set(node.id(), relief.begunAt(time.getAsLong()));
        return;
      }
      long lasts =
          switch (relief.stage()) {
            case RESTING -> firstRestMillis << Math.clamp(relief.verdicts() - 1, 0, MOST_DOUBLINGS);
            case ON_TRIAL -> firstRestMillis / 2;
            case OVER -> MEMORY_MILLIS;
          };
      if (Math.abs(time.getAsLong() - relief.since()) >= lasts
          || (relief.resting() && (hasCaughtUp(node.id()) || !mayRest(node.id())))) {
        set(node.id(), relief.next());
        if (relief.resting()) {
          LOG.info("{} has rested, and leads again on trial.", node.name());
        } else if (relief.underWay()) {
          LOG.info("{} has kept up on trial, and takes its copies back.", node.name());
        }
      }
    }

    /** Beside partners that are sound, a node can tell that it has recovered. Once, it may. */
    private boolean hasCaughtUp(int node) {
      Watch watch = watches.get(node);
      if (watch == null) {
        return false;
      }
      watch.outpacedAtRest |= watch.pace.outpaced();
      return watch.outpacedAtRest
          && !watch.pace.outpaced()
          && reliefOf(node).verdicts() == 1
          && partnersOf(node).noneMatch(partner -> reliefOf(partner).underWay());
    }

    /**
     * Whether the node is up and warm, as is each partner that would lead for it. Otherwise one
     * host would be left to lead for all. A guest that fails is replaced instead.
     */
    private boolean mayRest(int node) {
      List<Integer> copyset =
          copysets.stream().filter(set -> set.contains(node)).findAny().orElse(List.of());
      return isUpAndWarm(node)
          && partnersOf(node)
              .filter(partner -> copyset.isEmpty() || copyset.contains(partner))
              .allMatch(partner -> reliefOf(partner).resting() || isUpAndWarm(partner));
    }

    /** One that leads nothing would never get warmer than its training has made it. */
    private boolean isUpAndWarm(int node) {
      Watch watch = watches.get(node);
      return state.live().contains(node)
          && (watch == null
              || (!watch.pace.training() && (watch.pace.warm() || watch.led.isEmpty())));
    }

    void judge(int node, Watch watch) {
      long needed = reliefOf(node).underWay() ? SUSPICION_MILLIS : EVIDENCE_MILLIS;
      if (watch.lagging >= needed) {
        // A partner that is as slow would only be handed the node's shards.
        Set<Integer> slow = new TreeSet<>(Set.of(node));
        partnersOf(node).filter(this::isSuspect).forEach(slow::add);
        rest(slow, watch.laggingSpeed);
      } else if (watch.behind >= EVIDENCE_MILLIS
          && watch.led.isEmpty()
          && watch.pace.outpaced()
          && watch.pace.warm()
          && !watch.overworked
          && leading[node] <= OVERLOAD) {
        rest(Set.of(node), 0); // Its partners found it slow first, and can't lead for it too.
      }
    }

    private boolean isSuspect(int node) {
      Watch watch = watches.get(node);
      return watch != null && (reliefOf(node).underWay() || watch.lagging >= SUSPICION_MILLIS);
    }

    /** A shard whose turns are dear would make each node that it came to look slow. */
    void excuse(int node, Watch watch) {
      if (watch.lagging > 0 && isUnprovenGuest(node, watch)) {
        watch.lagging = 0;
      }
    }

    private boolean isUnprovenGuest(int node, Watch watch) {
      return watch.carried < PROOF_MILLIS
          && !reliefOf(node).underWay()
          && watch.led.stream()
              .flatMap(shard -> shard.nodes().stream())
              .filter(member -> state.nodes().get(member).relief().underWay())
              .anyMatch(
                  member ->
                      copysets.stream().noneMatch(set -> set.containsAll(List.of(node, member))));
    }

    private Stream<Integer> partnersOf(int node) {
      return state.topology().shardsOn(node).stream()
          .flatMap(shard -> shard.nodes().stream())
          .distinct()
          .filter(partner -> partner != node);
    }

    /** Rests those nodes, if the others would then run more than their speed allows now. */
    private void rest(Set<Integer> slow, double speed) {
      List<Integer> able = watches.keySet().stream().filter(state::meantToLeadOnceRested).toList();
      double left =
          (double) able.stream().filter(n -> !slow.contains(n) && !reliefOf(n).resting()).count()
              / able.size();
      if (left < 0.5 || speed >= WORTH_RESTING * left || !slow.stream().allMatch(this::mayRest)) {
        return;
      }
      for (int node : slow) {
        Watch watch = watches.get(node);
        if (watch != null && !reliefOf(node).resting()) {
          watch.lagging = 0;
          watch.outpacedAtRest = false;
          set(node, reliefOf(node).renewed((int) Math.round(100 * speed)));
          LOG.warn("{}", Overview.reasonFor(changed.getOrDefault(node, state.nodes().get(node))));
        }
      }
    }
  }
}
