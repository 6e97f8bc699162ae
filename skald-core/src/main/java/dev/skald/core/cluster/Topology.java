package dev.skald.core.cluster;

import dev.skald.model.catalog.Address;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** A cluster's shards, which cover every hash. It never changes. Nodes are numbered from 0. */
public final class Topology {
  /** Hashes run from 0 up to this. */
  public static final int HASHES = Address.HASHES;

  // How many copies of each shard a cluster of several nodes may keep. Four is only a passing size.
  public static final int FEWEST_COPIES = 3;
  public static final int MOST_COPIES = 5;

  private final List<ShardSpec> shards;
  private final int[] starts;
  private final long latestCut;

  private Topology(List<ShardSpec> shards) {
    this.shards = List.copyOf(shards);
    this.starts = shards.stream().mapToInt(ShardSpec::id).toArray();
    latestCut = shards.stream().mapToLong(ShardSpec::cut).max().orElse(0);
  }

  /**
   * Equal shards, led by the nodes in turn. Each of a node's shards has other peers, where there
   * are enough, so that its load spreads when it dies. A configuration with no {@code placement}
   * means this one, so it must never change.
   */
  public static Topology even(int nodes, int shardCount) {
    return even(nodes, shardCount, FEWEST_COPIES);
  }

  /** The same with so many copies, for which there must be enough nodes. A lone node has one. */
  public static Topology even(int nodes, int shardCount, int copies) {
    if (nodes < 1 || nodes == 2 || shardCount < 1) {
      throw new IllegalArgumentException(
          "A cluster has one node, or at least three, and at least one shard");
    }
    List<List<Integer>> places = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      int slot = i / nodes;
      List<Integer> members = new ArrayList<>(List.of(i % nodes));
      for (int copy = 0; copy < copies - 1 && nodes > 1; copy++) {
        int stride = 1 + (slot + copy) % (nodes - 1);
        members.add((i + stride) % nodes);
      }
      places.add(members);
    }
    return of(places);
  }

  /** Equal shards, one in each of these places. Those that a node leads take its loops in turn. */
  public static Topology of(List<List<Integer>> places) {
    List<ShardSpec> shards = new ArrayList<>();
    Map<Integer, Integer> led = new HashMap<>();
    int count = places.size();
    for (int i = 0; i < count; i++) {
      int slot = led.merge(places.get(i).getFirst(), 1, Integer::sum) - 1;
      shards.add(new ShardSpec(boundary(i, count), boundary(i + 1, count), places.get(i), slot));
    }
    return new Topology(shards);
  }

  private static int boundary(int shard, int shardCount) {
    return (int) ((long) HASHES * shard / shardCount);
  }

  /**
   * Takes in each account that is later than the one held, and gives this same object if none is. A
   * boundary never goes away, so one half of a split is enough to tell that the other exists.
   */
  public Topology with(List<ShardSpec> accounts) {
    if (accounts.stream().noneMatch(account -> isLater(account, shardOf(account.id())))) {
      return this;
    }
    TreeMap<Integer, ShardSpec> byId = new TreeMap<>();
    shards.forEach(shard -> byId.put(shard.id(), shard));
    for (ShardSpec account : accounts) {
      ShardSpec held = byId.floorEntry(account.id()).getValue();
      if (isLater(account, held)) {
        int end = Math.min(account.end(), held.end());
        if (held.id() < account.id()) {
          byId.put(held.id(), held.endingAt(account.id()).after(account.cut()));
        }
        // A replica may be open on the loop of the slot that is held.
        boolean known = held.id() == account.id() && held.epoch() != ShardSpec.GUESS;
        ShardSpec narrowed =
            end < account.end() ? account.endingAt(end).after(held.cut()) : account;
        byId.put(account.id(), narrowed.inSlot(known ? held.slot() : account.slot()));
        if (end < held.end()) {
          ShardSpec guess =
              new ShardSpec(end, held.end(), account.nodes(), held.slot(), ShardSpec.GUESS, 0);
          byId.put(end, guess.after(Math.max(account.cut(), held.cut())));
        }
      }
    }
    return new Topology(List.copyOf(byId.values()));
  }

  private static boolean isLater(ShardSpec account, ShardSpec held) {
    return held.id() != account.id() || account.epoch() > held.epoch();
  }

  /** The latest of the shards' {@linkplain ShardSpec#cut stamps}. */
  public long latestCut() {
    return latestCut;
  }

  /** In hash order. */
  public List<ShardSpec> shards() {
    return shards;
  }

  /** How many copies of each shard it keeps. While that changes, it is the greater number. */
  public int copies() {
    int most = shards.stream().mapToInt(shard -> shard.nodes().size()).max().orElseThrow();
    return most > FEWEST_COPIES ? MOST_COPIES : most;
  }

  public List<ShardSpec> shardsOn(int node) {
    return shards.stream().filter(shard -> shard.isOn(node)).toList();
  }

  /** The shard that holds {@code hash}, which may be a shard's id. */
  public ShardSpec shardOf(int hash) {
    return shards.get(ordinalOf(hash));
  }

  /** The place in {@link #shards} of the shard that holds {@code hash}. */
  public int ordinalOf(int hash) {
    int found = Arrays.binarySearch(starts, hash & (HASHES - 1));
    return found >= 0 ? found : -found - 2;
  }
}
