package dev.skald.verify.load;

import dev.skald.verify.history.Entry.Calls;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/**
 * Load that costs a few nodes what it would cost them among hundreds, where a frame seldom goes to
 * a node that its sender writes to anyway. Each array gives the leader of each numbered key.
 *
 * @param neighbours by node, those with which it shares a shard, itself included
 */
public record Scattered(List<BitSet> neighbours) {
  /**
   * Checkouts whose wallet, items and client's node are no neighbours of the saga's leader.
   *
   * @param first the number of the first of {@code sagas}, which the caller has set aside
   */
  public Job checkouts(int first, int[] sagas, int[] wallets, int[] items) {
    List<Checkouts> byLeader =
        neighbours.stream()
            .map(near -> new Checkouts(away(wallets, near), away(items, near)).avoiding(near::get))
            .toList();
    AtomicInteger next = new AtomicInteger();
    return (lane, intended, done) -> {
      int index = next.getAndIncrement();
      byLeader.get(sagas[index]).numbered(first + index).start(lane, intended, done);
    };
  }

  /**
   * A batch of events, none for a neighbour of the node that takes it. No two have one leader,
   * until every other leader has had one.
   */
  public Job events(int[] viewers, int batchSize) {
    BitSet leaders = new BitSet();
    IntStream.of(viewers).forEach(leaders::set);
    return (lane, intended, done) -> {
      int node = lane.engine.balancer.pick(lane.random);
      int[] keys = new int[batchSize];
      BitSet open = new BitSet();
      for (int i = 0; i < batchSize; i++) {
        if (open.isEmpty()) {
          open.or(leaders);
          open.andNot(neighbours.get(node));
        }
        do {
          keys[i] = lane.random.nextInt(viewers.length);
        } while (!open.get(viewers[keys[i]]));
        open.clear(viewers[keys[i]]);
      }
      Calls plan = new Calls("events", Calls.Kind.EVENT, keys, 0, "", intended, 0);
      new CallsRun(lane, plan, 10_000_000, done).startAt(node);
    };
  }

  private static Keys away(int[] leaders, BitSet near) {
    int[] keys =
        IntStream.range(0, leaders.length).filter(key -> !near.get(leaders[key])).toArray();
    if (keys.length == 0) {
      throw new IllegalStateException("One node shares a shard with every leader");
    }
    return random -> keys[random.nextInt(keys.length)];
  }
}
