package dev.skald.core.directory;

import dev.skald.core.directory.Draft.Change;
import dev.skald.core.directory.Draft.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Evens out a {@link Draft}, by going round the nodes, the busiest first, until none has a change
 * worth its price. Each change lowers one sum of squares, so it ends, and never comes back.
 */
final class Leveller {
  /** Data is copied only from or to a node that is further than this from the mean. */
  private static final double BAND = 0.08;

  /** Every copy of a shard is made anew only for an overloaded node, or one with less than this. */
  private static final double UNDERFILLED = 0.85;

  /** Shards trade places only for a loop that leads more than this multiple of the mean. */
  private static final double CROWDED_LOOP = 1.6;

  /** How many of the least loaded nodes are tried, by each measure. */
  private static final int TRIED = 4;

  private final ClusterState state;
  private final Draft draft;
  private final Copysets copysets;
  private final List<Integer> members;
  private final int mostReplicas;
  private final double meanHolding;

  // The nodes that can be given a copy, the least loaded first.
  private final NavigableSet<Integer> byLeading;
  private final NavigableSet<Integer> byHolding;

  private final Deque<Integer> round = new ArrayDeque<>();
  private boolean changed = true;

  /**
   * At first, it only has spares join each other. Once they are enough for a copyset, their shards
   * are then on it already.
   */
  private boolean gathering = true;

  Leveller(
      ClusterState state, Draft draft, Copysets copysets, List<Integer> members, int mostReplicas) {
    this.state = state;
    this.draft = draft;
    this.copysets = copysets;
    this.members = members;
    this.mostReplicas = mostReplicas;
    meanHolding = members.stream().mapToDouble(draft::holding).average().orElse(0);
    byLeading = new TreeSet<>(Comparator.comparingDouble(draft::leading).thenComparing(id -> id));
    byHolding = new TreeSet<>(Comparator.comparingDouble(draft::holding).thenComparing(id -> id));
    members.forEach(this::list);
  }

  /** Looks at one more node, or says that it is done. */
  boolean relieveNext() {
    if (round.isEmpty() && (changed || gathering)) {
      gathering &= changed;
      changed = false;
      members.stream()
          .sorted(Comparator.comparingDouble(node -> -draft.leading(node) - draft.holding(node)))
          .forEach(round::add);
    }
    if (round.isEmpty()) {
      return false;
    }
    int node = round.remove();
    changed |= gathering ? giveAway(node) : handOver(node) || giveAway(node) || trade(node);
    return true;
  }

  /** Has a follower lead one of the node's shards, if need be in exchange for one of its own. */
  private boolean handOver(int node) {
    List<Change> best = List.of();
    double least = 0;
    for (Shard shard : draft.ledBy(node)) {
      List<Integer> before = shard.nodes;
      for (int follower : before) {
        if (follower == node || !shard.movable || !state.mayLead(follower)) {
          continue;
        }
        Change there = draft.led(shard, before, follower);
        if (there.cost() < least) {
          best = List.of(there);
          least = there.cost();
        }
        draft.place(shard, there.nodes());
        for (Shard other : draft.on(node)) {
          if (other.movable && other.nodes.getFirst() == follower && state.mayLead(node)) {
            Change back = draft.led(other, other.nodes, node);
            if (there.cost() + back.cost() < least) {
              best = List.of(there, back);
              least = there.cost() + back.cost();
            }
          }
        }
        draft.place(shard, before);
      }
    }
    best.forEach(this::make);
    return !best.isEmpty();
  }

  /** Moves one of the node's copies to a spare, or a whole shard to another copyset. */
  private boolean giveAway(int node) {
    double excess = Math.max(draft.leading(node), draft.holding(node) / meanHolding) - 1;
    if (excess <= 0) {
      return false;
    }
    Change best = null;
    for (int taker : takersFor(node)) {
      if (excess <= BAND && !isShort(taker)) {
        continue;
      }
      boolean worthWholeShard =
          !gathering
              && (excess > Loads.OVERLOAD - 1 || draft.holding(taker) < UNDERFILLED * meanHolding);
      for (Shard shard : draft.on(node)) {
        if (!shard.movable
            || shard.nodes.contains(taker)
            || isPinned(shard, node, taker)
            || (gathering && !joinsSpares(shard, node, taker))) {
          continue;
        }
        List<Integer> next = Draft.replacing(shard.nodes, node, taker);
        if (!copysets.suit(next)) {
          // A shard that is only lent stays within one copy of its own copyset.
          next = worthWholeShard && !state.isLent(shard.nodes) ? copysets.of(taker) : List.of();
        }
        if (!next.isEmpty() && Draft.without(next, shard.nodes).stream().allMatch(this::hasRoom)) {
          Change change = draft.bestLed(shard, next);
          if (change.cost() < (best == null ? 0 : best.cost())
              && state.mayLead(change.nodes().getFirst())
              && (state.isLent(shard.nodes)
                  ? draft.hasRoom(taker, shard)
                  : draft.fits(shard, next))) {
            best = change;
          }
        }
      }
    }
    if (best != null) {
      make(best);
    }
    return best != null;
  }

  /**
   * Has a shard on a crowded loop change places with one of another loop. A shard keeps its loop
   * wherever it goes, so once the nodes are even, no single move can help. The loop that takes it
   * must not be crowded in turn, since with more shards than loops some loop always is.
   */
  private boolean trade(int node) {
    for (Shard shard : draft.ledBy(node)) {
      if (draft.leadingOnLoopWith(shard, node) <= CROWDED_LOOP || !mayTrade(shard)) {
        continue;
      }
      List<Integer> before = shard.nodes;
      for (Shard other : partnersFor(shard)) {
        if (!draft.fits(shard, other.nodes)
            || !draft.fits(other, before)
            || draft.leadingOnLoopWith(shard, other.nodes.getFirst()) > CROWDED_LOOP) {
          continue;
        }
        Change there = draft.traded(shard, other.nodes);
        draft.place(shard, there.nodes());
        Change back = draft.traded(other, before);
        draft.place(shard, before);
        if (there.cost() + back.cost() < 0) {
          make(there);
          make(back);
          return true;
        }
      }
    }
    return false;
  }

  /** The shards of the nodes that lead least on this one's loop. */
  private List<Shard> partnersFor(Shard shard) {
    return members.stream()
        .filter(node -> !node.equals(shard.nodes.getFirst()) && state.mayLead(node))
        .sorted(Comparator.comparingDouble(node -> draft.leadingOnLoopWith(shard, node)))
        .limit(TRIED)
        .flatMap(node -> draft.ledBy(node).stream())
        .filter(this::mayTrade)
        .toList();
  }

  /** Half a trade does harm, and moving the directory's shard cuts a plan short. */
  private boolean mayTrade(Shard shard) {
    return shard.movable
        && shard.spec.id() != Directory.SHARD
        && shard.nodes.size() == state.copies()
        && shard.nodes.stream().allMatch(n -> state.proven(n) && state.mayLead(n));
  }

  /**
   * Barring a node from leading must copy nothing, so its shards move only to even out the data.
   * Those of a node that is being relieved move only from their leaders.
   */
  private boolean isPinned(Shard shard, int from, int to) {
    if (state.isLent(shard.nodes)) {
      return shard.nodes.getFirst() != from;
    }
    if (copysets.hosts(to)) {
      return true; // Its own copies will come back.
    }
    return shard.nodes.stream().anyMatch(n -> !state.takes(n) || state.nodes().get(n).barred())
        && draft.holding(from) - draft.holding(to) <= shard.weight / state.copies() + BAND;
  }

  private boolean joinsSpares(Shard shard, int leaver, int taker) {
    return isSpare(taker) && !isSpare(leaver) && shard.nodes.stream().anyMatch(this::isSpare);
  }

  private boolean isSpare(int node) {
    return copysets.of(node).isEmpty();
  }

  private boolean isShort(int node) {
    return (state.mayLead(node) && draft.leading(node) < 1 - BAND)
        || draft.holding(node) < (1 - BAND) * meanHolding;
  }

  /** The least loaded nodes, and those that would need no new peer to stand in for this one. */
  private Set<Integer> takersFor(int node) {
    Set<Integer> peers = new TreeSet<>();
    draft.on(node).forEach(shard -> peers.addAll(shard.nodes));
    Set<Integer> takers = new TreeSet<>();
    peers.forEach(peer -> draft.on(peer).forEach(shard -> takers.addAll(shard.nodes)));
    byLeading.stream().filter(state::mayLead).limit(TRIED).forEach(takers::add);
    byHolding.stream().limit(TRIED).forEach(takers::add);
    String zone = state.nodes().get(node).zone();
    byHolding.stream()
        .filter(other -> state.nodes().get(other).zone().equals(zone))
        .limit(TRIED)
        .forEach(takers::add);
    return takers;
  }

  private void make(Change change) {
    List<Integer> touched = new ArrayList<>(change.shard().nodes);
    touched.addAll(change.nodes());
    touched.forEach(byLeading::remove);
    touched.forEach(byHolding::remove);
    draft.place(change.shard(), change.nodes());
    touched.forEach(this::list);
  }

  private void list(int node) {
    if (hasRoom(node)) {
      byLeading.add(node);
      byHolding.add(node);
    }
  }

  private boolean hasRoom(int node) {
    return state.proven(node) && draft.on(node).size() < draft.scaled(mostReplicas, node);
  }
}
