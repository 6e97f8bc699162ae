package dev.skald.core.relay;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.relay.RouterWatch.Standing;
import dev.skald.core.routing.Leaders;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the one router through which a host sends. The host watches its first two choices, so a
 * link to the spare is always open, and further ones only while fewer than two answer.
 *
 * <p>If every router is gone, a small cluster's hosts send straight to their peers. A large one's
 * wait for a router, since hundreds of hosts that dial each other never recover.
 */
final class HostRouting extends Routing {
  /** How often a host that has lost its routers tells the others so. */
  static final int NOTICE_TICKS = 200 / Leaders.TICK_MILLIS;

  private static final int ANSWERING_WANTED = 2;

  /** It looks no further down its choices than this merely for a quicker router. */
  private static final int WIDEST_FOR_SPEED = 4;

  private static final int FIRST_WIDEN_TICKS = 300 / Leaders.TICK_MILLIS;
  private static final int LONGEST_WIDEN_TICKS = 5000 / Leaders.TICK_MILLIS;

  private final ClusterMap clusterMap;

  /** How many of its choices it watches. */
  private int width = ANSWERING_WANTED;

  private long widenTicks = FIRST_WIDEN_TICKS;
  private long widenedAt;
  private long nextNotice;
  private @Nullable RouterWatch chosen;

  /** A host that has just started gives its first choice the benefit of the doubt. */
  private boolean direct;

  /** A cluster that has done without routers goes on so until they are ready. */
  private Standing wantedToReturn = Standing.STARTING;

  HostRouting(int self, ClusterMap clusterMap, Beacon.Sender beacons) {
    super(self, beacons);
    this.clusterMap = clusterMap;
  }

  @Override
  Routes review(Routers routers, long now) {
    List<RouterWatch> candidates = watchChoices(routers, now);
    RouterWatch best = null;
    for (RouterWatch watch : candidates) {
      watch.review(now);
      if (best == null || !best.standing().atLeast(watch.standing())) {
        best = watch;
      }
    }
    if (best != null
        && chosen != null
        && candidates.contains(chosen)
        && !isWorthMoving(chosen.standing(), best.standing())) {
      best = chosen;
    }
    boolean mayGiveUp =
        width >= routers.size() && clusterMap.presentNodes() <= ClusterMap.MOST_NODES_DIRECT;
    resize(candidates, routers, now);
    direct =
        best == null
            || (direct && !best.standing().atLeast(wantedToReturn))
            || (mayGiveUp && best.standing() == Standing.GONE);
    wantedToReturn = best == null ? Standing.LATE : direct ? wantedToReturn : Standing.STARTING;
    choose(direct ? null : best);
    if (direct && best != null && best.standing() == Standing.GONE && now >= nextNotice) {
      nextNotice = now + NOTICE_TICKS;
      askTheHosts(now);
    }
    RouterWatch router = chosen;
    if (router != null && router.standing() == Standing.GONE) {
      // A router that joins must hear from the directory before it can take the others' place.
      return new Routes(routers, node -> clusterMap.isRouter(node) ? node : router.node);
    }
    return new Routes(routers, router == null ? null : node -> router.node);
  }

  /**
   * The other hosts may still have routers, which can't reach this one. A question that only a
   * router should get tells them to write to it directly.
   */
  private void askTheHosts(long now) {
    for (NodeSpec node : clusterMap.nodes()) {
      if (node.id() != self && !node.router() && node.state() != NodeSpec.State.REMOVED) {
        beacons.send(node.id(), new Beacon.Ask(now, false, 0, 0));
      }
    }
  }

  /**
   * A move reorders frames, and a host that hears every router late is itself to blame. So it
   * leaves a router that fails for a better one, and a steady one only for an earlier choice.
   */
  private static boolean isWorthMoving(Standing chosen, Standing best) {
    return chosen.atLeast(Standing.RECOVERING) ? chosen == Standing.STEADY : !chosen.atLeast(best);
  }

  /** In order of preference. Earlier choices are kept until a new one has answered. */
  private List<RouterWatch> watchChoices(Routers routers, long now) {
    List<RouterWatch> candidates = new ArrayList<>();
    for (int place = 0; place < Math.min(width, routers.size()); place++) {
      candidates.add(
          watches.computeIfAbsent(
              routers.choiceOf(self, place), router -> new RouterWatch(router, now)));
    }
    if (candidates.stream().noneMatch(watch -> watch.standing().atLeast(Standing.LATE))) {
      for (RouterWatch earlier : watches.values()) {
        if (earlier.standing().atLeast(Standing.LATE) && routers.size() > 0) {
          candidates.add(earlier);
        }
      }
    }
    watches.values().retainAll(candidates);
    return candidates;
  }

  /** It tries one more router at a time, and ever more slowly, since each costs a connection. */
  private void resize(List<RouterWatch> candidates, Routers routers, long now) {
    int answering = 0;
    int steady = 0;
    for (int place = 0; place < Math.min(width, candidates.size()); place++) {
      Standing standing = candidates.get(place).standing();
      answering += standing.atLeast(Standing.STARTING) ? 1 : 0;
      if (standing == Standing.STEADY && ++steady == ANSWERING_WANTED) {
        width = place + 1;
      }
    }
    boolean shed = chosen != null && chosen.standing() == Standing.SLOW && width < WIDEST_FOR_SPEED;
    if ((answering >= ANSWERING_WANTED && !shed) || width >= routers.size()) {
      widenedAt = now;
      widenTicks = FIRST_WIDEN_TICKS;
    } else if (now - widenedAt >= widenTicks
        && candidates.stream().noneMatch(RouterWatch::unknown)) {
      widenedAt = now;
      widenTicks = Math.min(2 * widenTicks, LONGEST_WIDEN_TICKS);
      width++;
    }
  }

  /** Both routers hear of a change at once, since the others send by what those two tell them. */
  private void choose(@Nullable RouterWatch next) {
    if (next != chosen) {
      watches.values().forEach(RouterWatch::askSoon);
      chosen = next;
    }
  }

  @Override
  long roundTripNanos() {
    return chosen == null ? 0 : chosen.roundTripNanos();
  }

  @Override
  long delayNanos() {
    return chosen == null ? 0 : chosen.delayNanos();
  }

  @Override
  void spread(Beacon.News news) {
    if (chosen != null) {
      beacons.send(chosen.node, news);
    }
  }

  @Override
  boolean hasChosen(int router) {
    return chosen != null && chosen.node == router;
  }

  @Override
  void receive(int node, Beacon beacon, long now, long nanos) {
    RouterWatch watch = watches.get(node);
    if (watch != null && beacon instanceof Beacon.Answer answer) {
      watch.answered(answer, now, nanos);
    }
  }
}
