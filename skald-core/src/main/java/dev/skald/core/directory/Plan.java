package dev.skald.core.directory;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.directory.Draft.Change;
import dev.skald.core.directory.Draft.Shard;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Works out where the shards should be next, from one look at the cluster. It repairs if there is
 * anything to repair, or else splits if there are too few shards, or else evens out the load. The
 * work comes in short steps, since the directory's loop serves clients too.
 */
final class Plan {
  /** Neither splits nor levelling give a node more than this multiple of its share of replicas. */
  private static final int MOST_SHARES = 2;

  /** Load splits no shard that is narrower than this part of the usual width. */
  private static final double NARROWEST = 1 / 6.0;

  /** Where a shard is to be, the preferred leader first, and whether it is then to split. */
  record Goal(ShardSpec shard, List<Integer> nodes, boolean split) {
    /** The order of the followers does not matter. */
    boolean isAt(List<Integer> place) {
      return place.getFirst().equals(nodes.getFirst())
          && place.size() == nodes.size()
          && place.containsAll(nodes);
    }

    /** Whether it has been reached, or a split has left it without its shard. */
    boolean isOver(ShardSpec now) {
      return now.end() != shard.end() || (!split && isAt(now.nodes()));
    }
  }

  private final ClusterState state;
  private final Map<Integer, Order> underWay;
  private final PendingMoves earlier;
  private final Weights earlierWeights;
  private final boolean inherits;
  private final int shardsPerNode;
  private final boolean rebuildsHeld;
  private final List<Integer> members;
  private final int leaders;
  private final int leastExcess;
  private final Copysets copysets;
  private final Draft draft;
  private final GuestReplicas guests;

  /** Each is called until it returns false. */
  private final Deque<BooleanSupplier> steps = new ArrayDeque<>();

  private final Set<Shard> splitting = new HashSet<>();
  private final int[] splitsOn;
  private final Deque<Goal> goals = new ArrayDeque<>();
  private final Map<Integer, List<Integer>> destinations = new TreeMap<>();
  private double meanLeading = 1;
  private double heaviest = 1;
  private boolean repairs;

  /**
   * @param underWay by shard, the orders that are taken as done
   * @param earlierWeights those of the last plan, or null if this leader has made none
   * @param busy by node, the share of its time that is taken now
   */
  Plan(
      ClusterState state,
      Map<Integer, Order> underWay,
      PendingMoves earlier,
      int shardsPerNode,
      @Nullable Weights earlierWeights,
      IntToDoubleFunction busy) {
    this.earlier = earlier;
    inherits = earlierWeights == null;
    this.earlierWeights = Objects.requireNonNullElse(earlierWeights, state.weights());
    this.state = state;
    this.underWay = underWay;
    this.shardsPerNode = shardsPerNode;
    rebuildsHeld = state.massLoss();
    members = state.members().stream().map(NodeSpec::id).toList();
    leaders = (int) members.stream().filter(state::meantToLead).count();
    leastExcess = state.leastExcess();
    copysets = new Copysets(state, earlier.copysets());
    // A node is meant to have a loop for each shard that it leads.
    draft = new Draft(state, Math.max(1, shardsPerNode));
    guests = new GuestReplicas(state, draft, copysets, members, busy);
    splitsOn = new int[state.nodes().size()];

    once(this::weigh);
    forEach(members, copysets::enrol);
    forEach(state.topology().shards(), this::survey);
    steps.add(copysets::formNext);
    forEach(draft.shards(), this::repair);
    once(this::improve);
  }

  /** Does a little more, and says whether there may be more to do. */
  boolean step() {
    if (!steps.isEmpty() && !steps.element().getAsBoolean()) {
      steps.remove();
    }
    return !steps.isEmpty();
  }

  ClusterState state() {
    return state;
  }

  /** Once it is done. A lone copyset is left out, since any other would allow the same places. */
  PendingMoves pendingMoves() {
    return new PendingMoves(copysets.all().size() > 1 ? copysets.all() : List.of(), destinations);
  }

  /** Once it is done. Shards that lack a live copy, or are halfway to five, come first. */
  List<Goal> goals() {
    return new ArrayList<>(goals);
  }

  /** Whether some shard was where it may not stay. */
  boolean repairs() {
    return repairs;
  }

  /** How many more shards the cluster should have. */
  private int shortfall() {
    return Math.max(0, shardsPerNode * members.size() - draft.shards().size());
  }

  private void once(Runnable action) {
    forEach(List.of(action), Runnable::run);
  }

  /** The list may be filled by earlier steps. */
  private <T> void forEach(List<T> items, Consumer<T> action) {
    int[] next = {0};
    steps.add(
        () -> {
          if (next[0] < items.size()) {
            action.accept(items.get(next[0]++));
          }
          return next[0] < items.size();
        });
  }

  /** The most that a hot shard can be given is a node to itself, so it weighs no more than that. */
  private void weigh() {
    double[] sorted =
        state.topology().shards().stream().mapToDouble(state.weights()::of).sorted().toArray();
    double rest = Arrays.stream(sorted).sum();
    int nodes = Math.max(1, leaders);
    for (int i = sorted.length - 1; sorted.length > leaders && sorted[i] > rest / nodes; i--) {
      rest -= sorted[i];
      nodes--;
    }
    meanLeading = rest / nodes;
    heaviest = sorted.length > leaders ? 1 : Double.MAX_VALUE;
  }

  private void survey(ShardSpec shard) {
    Order order = underWay.get(shard.id());
    boolean splits = order != null && order.splits();
    List<Integer> nodes = order == null || splits ? shard.nodes() : order.nodes();
    List<Integer> silent = nodes.stream().filter(node -> !state.live().contains(node)).toList();
    // Any change needs all the members but those that it replaces.
    boolean movable =
        !splits
            && state.led().contains(shard.id())
            && shard.epoch() != ShardSpec.GUESS
            && silent.size() <= shard.spareMembers()
            && silent.stream().allMatch(node -> unwanted(shard, node));
    draft.add(shard, Math.min(heaviest, load(shard)), movable, nodes);
    copysets.observe(shard, nodes);
    if (splits) {
      split(draft.shards().getLast());
    }
  }

  private double load(ShardSpec shard) {
    return state.weights().of(shard) / meanLeading;
  }

  private boolean unwanted(ShardSpec shard, int node) {
    return switch (state.nodes().get(node).state()) {
      case JOINING, ACTIVE ->
          !rebuildsHeld && (state.lost(shard, node) || state.strands(shard, node));
      case DRAINING, LEAVING, REMOVED, ABSENT -> true;
    };
  }

  private void repair(Shard shard) {
    List<Integer> before = shard.nodes;
    if (shard.movable) {
      shrink(shard);
      replaceUnwanted(shard);
    }
    if (shard.movable) {
      grow(shard);
    }
    if (shard.movable && !rebuildsHeld) {
      resume(shard);
      if (!copysets.suit(shard.nodes)) {
        gather(shard);
      }
    }
    if (shard.movable && !state.mayLead(shard.nodes.getFirst())) {
      draft.place(shard, draft.bestLed(shard, shard.nodes).nodes());
      if (!rebuildsHeld && !state.mayLead(shard.nodes.getFirst())) {
        guests.invite(shard);
      }
    }
    repairs |= !shard.nodes.equals(before);
  }

  /**
   * Drops the replicas that are too many: those that are missing, or else leave the best place. One
   * that is being drained stays to be replaced, if the shard needs its zone.
   */
  private void shrink(Shard shard) {
    while (shard.nodes.size() > state.copies()) {
      Choice choice = new Choice();
      for (int leaver : shard.nodes) {
        List<Integer> next = Draft.without(shard.nodes, List.of(leaver));
        int live = state.live().contains(leaver) ? 1 : 0;
        int working = state.missing(shard.spec, leaver) && unwanted(shard.spec, leaver) ? 0 : 1;
        int wanted = unwanted(shard.spec, leaver) ? 0 : 1;
        // A spare may stay beside any copyset, and is counted as if it were of the largest.
        int fellows =
            copysets.of(leaver).isEmpty() ? state.copies() : copysets.fellows(leaver, shard.nodes);
        int astride = copysets.straddle(shard.nodes) ? fellows : 0;
        choice.offer(
            shard, next, live, working, state.excess(next), wanted, state.clashes(next), astride);
      }
      choice.make();
    }
  }

  /**
   * A new group needs all its members. So a missing one that can't be replaced either stops all
   * other moves or, if another missing one has been, is dropped.
   */
  private void replaceUnwanted(Shard shard) {
    List<Integer> before = shard.nodes;
    List<Integer> ordered = state.missingFirst(shard.spec, before);
    List<Integer> missing =
        ordered.stream()
            .filter(node -> state.missing(shard.spec, node) && unwanted(shard.spec, node))
            .sorted(Comparator.comparing(state.live()::contains))
            .limit(shard.spec.spareMembers())
            .toList();
    missing.forEach(node -> replace(shard, node));
    if (!shard.nodes.equals(before) && !Collections.disjoint(shard.nodes, missing)) {
      draft.place(shard, draft.bestLed(shard, Draft.without(shard.nodes, missing)).nodes());
    }
    shard.movable = state.live().containsAll(shard.nodes);
    for (int node : ordered) {
      if (shard.movable && shard.nodes.contains(node) && unwanted(shard.spec, node)) {
        replace(shard, node);
      }
    }
  }

  /**
   * Adds the replicas that are lacking, if there are nodes to take them all. Three never become
   * just four, which bear no more deaths, and may not bear the loss of a zone. Growth is not
   * urgent, so it waits for a node whose zone it needs.
   */
  private void grow(Shard shard) {
    if (shard.nodes.size() >= state.copies()
        || shard.nodes.size() + takersOf(shard).size() < state.copies()) {
      return;
    }
    List<Integer> before = shard.nodes;
    for (int size = before.size(); size < state.copies(); size++) {
      Choice choice = new Choice();
      for (int node : takersOf(shard)) {
        List<Integer> next = Draft.adding(shard.nodes, node);
        int unproven = state.proven(node) ? 0 : 1;
        int fellows = copysets.fellows(node, shard.nodes);
        int clashes = state.clashesWith(node, shard.nodes, state.copies() / 2);
        choice.offer(shard, next, ClusterState.excessIn(clashes), unproven, clashes, -fellows);
      }
      choice.make();
    }
    if (state.exposes(before, shard.nodes, leastExcess)) {
      draft.place(shard, before);
    }
  }

  private List<Integer> takersOf(Shard shard) {
    return members.stream()
        .filter(n -> state.takes(n) && !shard.nodes.contains(n) && !state.failed(shard.spec, n))
        .toList();
  }

  /** A copy anywhere is better than none, but a working one is given up only for one as safe. */
  private void replace(Shard shard, int leaver) {
    Choice choice = new Choice();
    for (int node : takersOf(shard)) {
      List<Integer> next = Draft.replacing(shard.nodes, leaver, node);
      if (!state.missing(shard.spec, leaver) && state.exposes(shard.nodes, next, leastExcess)) {
        continue;
      }
      int unproven = state.proven(node) ? 0 : 1;
      int full = draft.hasRoom(node, shard) ? 0 : 1;
      int astride = copysets.straddle(next) ? 1 : 0;
      choice.offer(shard, next, unproven, copysets.crowding(next), full, astride);
    }
    choice.make();
  }

  /**
   * Goes on with a move of several copies that has begun, since half of one gains nothing. A new
   * leader goes on with the others too: each may be half of a trade, which it would undo.
   */
  private void resume(Shard shard) {
    List<Integer> destination = earlier.destinations().getOrDefault(shard.spec.id(), List.of());
    int left = Draft.without(destination, shard.nodes).size();
    if (left > 0
        && (left < state.copies() || (inherits && draft.fits(shard, destination)))
        && destination.size() == state.copies()
        && copysets.suit(destination)
        && mayTake(destination, shard)) {
      draft.place(shard, destination);
    }
  }

  /**
   * Brings the shard to the nearest place that suits and fits it. Unless its copies are too close
   * together, it waits for one that fits, and for its own copysets to be whole.
   */
  private void gather(Shard shard) {
    boolean urgent = copysets.crowding(shard.nodes) > 0;
    boolean whole =
        shard.nodes.stream().flatMap(n -> copysets.of(n).stream()).allMatch(state::proven);
    Choice choice = new Choice();
    for (List<Integer> place : copysets.placesFor(shard.nodes)) {
      List<Integer> newcomers = Draft.without(place, shard.nodes);
      boolean fits = draft.fits(shard, place);
      if (mayTake(newcomers, shard) && (urgent || (whole && fits))) {
        choice.offer(shard, place, fits ? 0 : 1, newcomers.size());
      }
    }
    choice.make();
  }

  private boolean mayTake(List<Integer> nodes, Shard shard) {
    return nodes.stream().allMatch(node -> state.proven(node) && !state.failed(shard.spec, node));
  }

  /** Keeps the place with the least faults, which are compared in order, and then the cheapest. */
  private final class Choice {
    private final List<Change> best = new ArrayList<>();
    private int[] least = {Integer.MAX_VALUE};

    void offer(Shard shard, List<Integer> nodes, int... faults) {
      int comparison = Arrays.compare(faults, least);
      if (comparison < 0) {
        least = faults;
        best.clear();
      }
      if (comparison <= 0) {
        best.add(draft.bestLed(shard, nodes));
      }
    }

    void make() {
      best.stream()
          .min(Comparator.comparingDouble(Change::cost))
          .ifPresent(change -> draft.place(change.shard(), change.nodes()));
    }
  }

  private void improve() {
    if (!repairs && !rebuildsHeld && leaders > 0) {
      splitWidest();
      if (splitting.isEmpty()) {
        int each = Math.max(shardsPerNode, Math.ceilDiv(draft.shards().size(), members.size()));
        steps.add(new Leveller(state, draft, copysets, members, mostReplicas(each))::relieveNext);
        if (!earlierWeights.equals(state.weights())) {
          forEach(members, this::splitIfOverloaded);
        }
      }
    }
    // The directory is the first to gain copies, and the last to lose them.
    boolean shrinks = state.topology().copies() > state.copies();
    forEach(shrinks ? draft.shards().reversed() : draft.shards(), this::conclude);
  }

  /** An upper half goes to the next loop, so each split is where that evens the loops most. */
  private void splitWidest() {
    if (shortfall() == 0) {
      return;
    }
    double widest = draft.shards().stream().mapToDouble(s -> s.spec.share()).max().orElse(0);
    double[] loops = new double[shardsPerNode];
    List<Deque<Shard>> byLoop =
        Stream.<Deque<Shard>>generate(ArrayDeque::new).limit(loops.length).toList();
    // Halves can be placed more evenly if every node has some.
    Comparator<Shard> order =
        Comparator.<Shard>comparingInt(shard -> draft.on(shard.nodes.getFirst()).size())
            .thenComparingInt(
                shard -> Math.floorMod(shard.nodes.getFirst() - draft.loopOf(shard), loops.length));
    for (Shard shard : draft.shards().stream().sorted(order).toList()) {
      loops[draft.loopOf(shard)] += shard.weight;
      if (3 * shard.spec.share() > 2 * widest) {
        byLoop.get(draft.loopOf(shard)).add(shard);
      }
    }
    while (splitting.size() < shortfall()) {
      int loop =
          IntStream.range(0, loops.length)
              .filter(each -> !byLoop.get(each).isEmpty())
              .boxed()
              .max(
                  Comparator.comparingDouble(
                      each -> loops[each] - loops[(each + 1) % loops.length]))
              .orElse(-1);
      if (loop < 0) {
        return;
      }
      Shard shard = byLoop.get(loop).remove();
      if (maySplit(shard)) {
        split(shard);
        loops[loop] -= shard.weight / 2;
        loops[(loop + 1) % loops.length] += shard.weight / 2;
      }
    }
  }

  /**
   * Halves the lightest shard that makes up the excess, so that a later plan can move a part.
   * Shards never merge, so it takes two weighings that agree, and a node that can't keep up. One
   * that leads for a resting node has too much only until that rest ends.
   */
  private void splitIfOverloaded(int node) {
    List<Shard> led = draft.ledBy(node);
    double excess = led.stream().mapToDouble(shard -> load(shard.spec)).sum() - Loads.OVERLOAD;
    double before = led.stream().mapToDouble(shard -> earlierWeights.of(shard.spec)).sum();
    if (excess > 0
        && led.stream().noneMatch(shard -> state.isLent(shard.nodes))
        && before * leaders > Loads.OVERLOAD
        && led.stream().anyMatch(shard -> state.weights().strained(shard.spec))) {
      led.stream()
          .filter(shard -> shard.spec.share() * shardsPerNode * members.size() >= NARROWEST)
          .filter(this::maySplit)
          .sorted(Comparator.comparingDouble(shard -> load(shard.spec)))
          .reduce((lighter, heavier) -> load(lighter.spec) >= excess ? lighter : heavier)
          .ifPresent(this::split);
    }
  }

  private boolean maySplit(Shard shard) {
    return shard.movable
        && shard.nodes.stream()
            .allMatch(
                n ->
                    draft.on(n).size() + splitsOn[n]
                        < draft.scaled(mostReplicas(shardsPerNode), n));
  }

  private int mostReplicas(int shardsANode) {
    return MOST_SHARES * state.copies() * shardsANode;
  }

  private void split(Shard shard) {
    splitting.add(shard);
    shard.nodes.forEach(node -> splitsOn[node]++);
  }

  private void conclude(Shard shard) {
    Goal goal = new Goal(shard.spec, shard.nodes, splitting.contains(shard));
    if (!goal.split() && goal.isAt(shard.spec.nodes())) {
      return;
    }
    if (Draft.without(shard.nodes, shard.spec.nodes()).size() > 1) {
      destinations.put(shard.spec.id(), shard.nodes);
    }
    if (shard.spec.nodes().size() % 2 == 0
        || shard.spec.nodes().stream().anyMatch(node -> state.missing(shard.spec, node))) {
      goals.addFirst(goal);
    } else {
      goals.addLast(goal);
    }
  }
}
