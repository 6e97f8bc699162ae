package dev.skald.core.directory;

import dev.skald.core.directory.Draft.Change;
import dev.skald.core.directory.Draft.Shard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Finds leaders for the shards of nodes that {@link Speeds} has rested. Following costs far less
 * than leading, so a shard whose nodes all rest needs only one new replica: a guest from another
 * copyset, which leads it.
 */
final class GuestReplicas {
  private final ClusterState state;
  private final Draft draft;
  private final Copysets copysets;
  private final List<Integer> members;
  private final IntToDoubleFunction busy;

  /** {@code busy} gives the share of a node's time that is taken now. */
  GuestReplicas(
      ClusterState state,
      Draft draft,
      Copysets copysets,
      List<Integer> members,
      IntToDoubleFunction busy) {
    this.state = state;
    this.draft = draft;
    this.copysets = copysets;
    this.members = members;
    this.busy = busy;
  }

  /** Gives a shard that none of its nodes may lead to the node with the most time to spare. */
  void invite(Shard shard) {
    List<Change> offers = new ArrayList<>();
    for (int leaver : shard.nodes) {
      if (!state.nodes().get(leaver).relief().resting()) {
        continue;
      }
      for (int guest : members) {
        List<Integer> next = Draft.replacing(shard.nodes, leaver, guest);
        if (state.mayLead(guest)
            && state.proven(guest)
            && !shard.nodes.contains(guest)
            && copysets.suit(next)
            && draft.hasRoom(guest, shard)) {
          offers.add(draft.led(shard, next, guest));
        }
      }
    }
    // Each resting node gives up its share of copies, so that guests come from every zone.
    // Measurements lag behind the plan, so they only decide among nodes that it loads alike.
    offers.stream()
        .min(
            Comparator.comparingLong((Change offer) -> loadInShards(offer))
                .thenComparingInt(offer -> -draft.on(leaverIn(offer)).size())
                .thenComparingDouble(offer -> busy.applyAsDouble(offer.nodes().getFirst()))
                .thenComparingDouble(Change::cost))
        .ifPresent(offer -> draft.place(shard, offer.nodes()));
  }

  private static int leaverIn(Change offer) {
    return Draft.without(offer.shard().nodes, offer.nodes()).getFirst();
  }

  private long loadInShards(Change offer) {
    int guest = offer.nodes().getFirst();
    return Math.round(Math.max(0, draft.leading(guest) - 1) / offer.shard().weight);
  }
}
