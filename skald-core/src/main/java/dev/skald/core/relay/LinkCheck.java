package dev.skald.core.relay;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.routing.Leaders;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a quorum of the other replicas of each of this node's shards reach each other,
 * by pinging one through the other. Followers exchange nothing by themselves, so nobody knows until
 * asked.
 */
final class LinkCheck {
  /** Its pings have numbers from here on. The failure detector's are lower. */
  static final long FIRST_NUMBER = 1L << 32;

  private static final int RESEND_TICKS = 200 / Leaders.TICK_MILLIS;
  private static final int CHECK_TICKS = 4 * RESEND_TICKS;

  interface Pinger {
    void ping(int node, int relay, long number);
  }

  private final int self;
  private final Supplier<List<ShardSpec>> shards;
  private final Pinger pinger;

  /** The pairs of nodes that have yet to answer, by the number of their ping. */
  private final Map<Long, List<Integer>> unanswered = new LinkedHashMap<>();

  private List<ShardSpec> checked = List.of();
  private long nextNumber = FIRST_NUMBER;
  private int ticks;
  private @Nullable CompletableFuture<Boolean> running;

  /** All who ask during one check share the next, so that no answer is older than its question. */
  private @Nullable CompletableFuture<Boolean> nextCheck;

  LinkCheck(int self, Supplier<List<ShardSpec>> shards, Pinger pinger) {
    this.self = self;
    this.shards = shards;
    this.pinger = pinger;
  }

  CompletableFuture<Boolean> ask() {
    if (nextCheck == null) {
      nextCheck = new CompletableFuture<>();
    }
    return nextCheck;
  }

  void answered(long number) {
    unanswered.remove(number);
  }

  void tick() {
    if (running == null && nextCheck != null) {
      begin();
    }
    CompletableFuture<Boolean> current = running;
    if (current == null) {
      return;
    }
    boolean linked = unanswered.isEmpty() || checked.stream().allMatch(this::hasLinkedQuorum);
    if (linked || ticks == CHECK_TICKS) {
      running = null;
      current.complete(linked);
    } else if (ticks++ % RESEND_TICKS == 0) {
      unanswered.forEach(this::pingBothWays);
    }
  }

  /** Five can do without one more member besides this one. */
  private boolean hasLinkedQuorum(ShardSpec shard) {
    List<List<Integer>> cut =
        unanswered.values().stream().filter(shard.nodes()::containsAll).toList();
    return cut.isEmpty()
        || (shard.spareMembers() > 1
            && cut.getFirst().stream()
                .anyMatch(node -> cut.stream().allMatch(pair -> pair.contains(node))));
  }

  /** Either answer will do, since this node may reach only one of the two. */
  private void pingBothWays(long number, List<Integer> pair) {
    pinger.ping(pair.getFirst(), pair.getLast(), number);
    pinger.ping(pair.getLast(), pair.getFirst(), number);
  }

  private void begin() {
    running = nextCheck;
    nextCheck = null;
    ticks = 0;
    unanswered.clear();
    checked = shards.get();
    checked.stream()
        .map(shard -> shard.nodes().stream().filter(node -> node != self).sorted().toList())
        .flatMap(LinkCheck::pairsOf)
        .distinct()
        .forEach(pair -> unanswered.put(nextNumber++, pair));
  }

  private static Stream<List<Integer>> pairsOf(List<Integer> nodes) {
    return nodes.stream()
        .flatMap(
            one -> nodes.stream().filter(other -> other > one).map(other -> List.of(one, other)));
  }
}
