package dev.skald.core.directory;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Loop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** What one leader of the directory has heard of the nodes and the shards, and when. */
final class Census {
  /** A node or a shard that has not been heard of for this long is given no orders. */
  static final long SILENCE_MILLIS = 3 * Heartbeater.HEARTBEAT_MILLIS + 500;

  private record Report(int leader, long at) {}

  private final Loop loop;
  private final long rebuildAfter;
  private final long openedAt;
  private final long clock;
  private final Map<Integer, Long> heardAt = new HashMap<>();

  /** When each node was last known to be running, by its own word or a peer's. */
  private final Map<Integer, Long> aliveAt = new HashMap<>();

  /** Since when some shard's leader has missed each node, which may be before this opened. */
  private final Map<Integer, Long> missedSince = new HashMap<>();

  private final Map<Integer, Report> reports = new HashMap<>();

  /** By shard, a moment at which it was as its leader has reported, or in an earlier epoch. */
  private final Map<Integer, Long> currentAt = new HashMap<>();

  /** By shard, the followers that its leader finds idle. */
  private final Map<Integer, List<GroupReport.Idle>> idle = new HashMap<>();

  /** By shard, the learners that its leader finds idle. */
  private final Map<Integer, Set<Integer>> idleLearners = new HashMap<>();

  /** See {@link RebuildDelays}. */
  private final Map<Integer, Long> reprievedUntil = new HashMap<>();

  private boolean outage;

  Census(Loop loop, long clock, long rebuildAfter) {
    this.loop = loop;
    this.rebuildAfter = Math.max(SILENCE_MILLIS, rebuildAfter);
    openedAt = loop.millis();
    this.clock = clock;
  }

  long openedAt() {
    return openedAt;
  }

  Stamp stamp() {
    return new Stamp(clock, loop.millis());
  }

  /** Unless stamps are in use, a report must be taken to be as new as its arrival. */
  void take(int sender, Heartbeat heartbeat) {
    long now = loop.millis();
    heardAt.put(sender, now);
    aliveAt.put(sender, now);
    heartbeat.peers().forEach(peer -> aliveAt.put(peer, now));
    Stamp stamp = heartbeat.stamp();
    for (int i = 0; i < heartbeat.led().size(); i++) {
      ShardSpec shard = heartbeat.led().get(i);
      reports.put(shard.id(), new Report(sender, now));
      idle.remove(shard.id());
      idleLearners.remove(shard.id());
      if (stamp != null && i < heartbeat.groups().size()) {
        take(shard, heartbeat.groups().get(i), stamp, now);
      }
    }
  }

  private void take(ShardSpec shard, GroupReport group, Stamp stamp, long now) {
    if (stamp.clock() == clock) {
      currentAt.merge(shard.id(), Math.min(now, stamp.millis()) - group.age(), Math::max);
    }
    if (group.age() >= SILENCE_MILLIS) {
      return; // A leader that has itself been away has heard nobody.
    }
    for (GroupReport.Idle follower : group.quietest()) {
      boolean isIdle = follower.millis() >= SILENCE_MILLIS;
      if (shard.isOn(follower.node())) {
        missedSince.merge(follower.node(), now - follower.millis(), Math::min);
        if (isIdle) {
          idle.computeIfAbsent(shard.id(), none -> new ArrayList<>()).add(follower);
        }
      } else if (isIdle) {
        idleLearners.computeIfAbsent(shard.id(), none -> new HashSet<>()).add(follower.node());
      }
    }
  }

  /** Whether every live node has had time to find this leader. */
  boolean ready() {
    return loop.millis() - openedAt >= SILENCE_MILLIS;
  }

  /** How long {@code node} has not reported to this leader. */
  long unheardFor(int node) {
    return loop.millis() - heardAt.getOrDefault(node, openedAt);
  }

  boolean live(int node) {
    return heardAt.containsKey(node) && unheardFor(node) < SILENCE_MILLIS;
  }

  /** Whether {@code node} may only have yet to find this leader, since nobody has missed it. */
  boolean awaited(int node) {
    return !ready() && silence(node) < SILENCE_MILLIS;
  }

  /** Whether nobody has heard {@code node} for so long that it is replaced. */
  boolean dead(int node) {
    return ready() && silence(node) >= rebuildAfter && !spared(node);
  }

  /** Nothing is rebuilt in an outage anyway, and its leaders must still leave a dead home. */
  private boolean spared(int node) {
    return !outage && reprieveLeft(node) > 0;
  }

  /** Returns whether that is news. */
  boolean setOutage(boolean now) {
    boolean changed = outage != now;
    outage = now;
    return changed;
  }

  /** Outside an outage, {@code node} is not replaced for so long, however silent it has been. */
  void reprieve(int node, long millis) {
    reprievedUntil.merge(node, loop.millis() + millis, Math::max);
  }

  long reprieveLeft(int node) {
    return Math.max(0, reprievedUntil.getOrDefault(node, openedAt) - loop.millis());
  }

  /** How long nobody is known to have heard {@code node}. */
  long silence(int node) {
    long unheardSince = Math.min(openedAt, missedSince.getOrDefault(node, openedAt));
    return loop.millis() - aliveAt.getOrDefault(node, unheardSince);
  }

  /** An earlier leader had missed {@code node} for so long. */
  void wasSilent(int node, long millis) {
    missedSince.merge(node, openedAt - millis, Math::min);
  }

  long rebuildAfter() {
    return rebuildAfter;
  }

  /** The shards whose leaders have just reported. */
  Set<Integer> led() {
    long now = loop.millis();
    Set<Integer> led = new HashSet<>();
    reports.forEach(
        (shard, report) -> {
          if (now - report.at() < SILENCE_MILLIS) {
            led.add(shard);
          }
        });
    return led;
  }

  /** See {@link ClusterState#cutOff}. */
  Map<Integer, Set<Integer>> cutOff() {
    Map<Integer, Set<Integer>> lost = new HashMap<>();
    idle.forEach(
        (shard, followers) ->
            followers.stream()
                .filter(follower -> follower.millis() >= rebuildAfter && !spared(follower.node()))
                .forEach(
                    each -> lost.computeIfAbsent(shard, none -> new HashSet<>()).add(each.node())));
    return lost;
  }

  /**
   * The members that the shard's leader has not heard, or not seen get closer, for some seconds.
   */
  List<Integer> idleMembers(ShardSpec shard) {
    return idle.getOrDefault(shard.id(), List.of()).stream()
        .map(GroupReport.Idle::node)
        .filter(shard::isOn)
        .toList();
  }

  /** Likewise, the nodes that it is copying the shard to. Leaders name them from format 7. */
  Set<Integer> idleLearners(ShardSpec shard) {
    return idleLearners.getOrDefault(shard.id(), Set.of());
  }

  /** Of a shard that has reported. */
  int leaderOf(int shard) {
    return Objects.requireNonNull(reports.get(shard)).leader();
  }

  /** Whether the shard's reports cover every change that it had made by {@code moment}. */
  boolean knows(ShardSpec shard, long moment) {
    return currentAt.getOrDefault(shard.id(), Long.MIN_VALUE) >= moment;
  }
}
