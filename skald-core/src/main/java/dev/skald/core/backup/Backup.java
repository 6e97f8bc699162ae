package dev.skald.core.backup;

import static java.util.Objects.requireNonNull;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Sha256;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Has every shard take the same cut. {@code skald backup} and the simulation both run this. */
public final class Backup {
  private static final long POLL_MILLIS = 50;
  private static final long CHECKPOINT_TIMEOUT_MILLIS = 120_000;

  /**
   * What a shard's leader answers.
   *
   * @param number its latest cut, or at the end of a hold, the latest that it held throughout
   * @param end where its range ends now
   */
  public record Reached(long number, int shard, int end, int node) {}

  /** The directory's answer that tells apart two foundings of one cluster. */
  public record Founding(String id, long lastUnnamedCut) {
    /** The first shard's row that holds its secret. Formats before 4 have none. */
    public static final Key ROW = Key.of(Table.SECRET.key());

    public static Founding of(Rows rows) {
      Row.Raw secret = requireNonNull(rows.get(ROW, Row.Raw::read));
      return new Founding(idOf(secret.bytes()), Cuts.lastUnnamed(rows));
    }

    /** A hash of the secret, which gives no key away. */
    public static String idOf(byte[] secret) {
      return HexFormat.of().formatHex(Sha256.newDigest().digest(secret), 0, 8);
    }
  }

  /** The way to a cluster, and to the passing of time. */
  public interface Cluster {
    /** Sends the requests all at once, and gives their answers in the same order. */
    List<Reached> ask(List<Request.OfCut> requests) throws IOException;

    /** Empty while the node is still saving it. Throws if the node does not have it. */
    Optional<ShardCut> describe(int node, int shard, long number) throws IOException;

    void sleep(long millis) throws IOException;

    /** Gives each leader's cut, in order. It may wait for all of them at once. */
    default List<ShardCut> awaitEach(List<Reached> leaders, Wait wait) throws IOException {
      List<ShardCut> cuts = new ArrayList<>();
      for (Reached leader : leaders) {
        cuts.add(wait.forCutOf(leader));
      }
      return cuts;
    }
  }

  /** Waits until a leader has saved its cut. */
  public interface Wait {
    ShardCut forCutOf(Reached leader) throws IOException;
  }

  private final Cluster cluster;

  public Backup(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Makes one attempt, and gives the shards' parts in hash order. It holds all that was answered
   * before this was called.
   *
   * @throws IOException if a leader changed or a shard split meanwhile; another attempt may succeed
   */
  public List<ShardCut> cut() throws IOException {
    List<Reached> shards = findShards();
    long number = shards.stream().mapToLong(Reached::number).max().orElseThrow() + 1;
    askEach(shards, shard -> new Request.Hold(shard, 0));
    List<Reached> leaders = askEach(shards, shard -> new Request.Cut(shard, number));
    int end = 0;
    for (Reached leader : leaders) {
      if (leader.number() != number || leader.shard() != end) {
        throw new IOException("Another backup or a split has come between");
      }
      end = leader.end();
    }
    if (end != Topology.HASHES) {
      throw new IOException("The last shard has split meanwhile");
    }
    // After a failure the holds are left to run out, since another backup may count on them.
    for (Reached leader : askEach(shards, shard -> new Request.Hold(shard, number))) {
      if (leader.number() != number) {
        throw new IOException("Shard " + leader.shard() + " went on before all the others had cut");
      }
    }
    List<ShardCut> cuts = cluster.awaitEach(leaders, this::awaitSaved);
    // News of a split carries no stamp, so another shard's cut may know of one that follows this.
    List<Reached> later = askEach(leaders, shard -> new Request.Cut(shard, 0));
    for (int i = 0; i < cuts.size(); i++) {
      ShardCut cut = cuts.get(i);
      if (cut.end() != leaders.get(i).end() || cut.end() != later.get(i).end()) {
        throw new IOException("Shard " + cut.shard() + " has split meanwhile");
      }
    }
    return cuts;
  }

  /** Each round asks about the middle of every gap, so a thousand shards take about ten. */
  private List<Reached> findShards() throws IOException {
    NavigableMap<Integer, Reached> found = new TreeMap<>();
    while (true) {
      List<Request.OfCut> middles = new ArrayList<>();
      for (int from = 0; from < Topology.HASHES; ) {
        var next = found.ceilingEntry(from);
        int to = next == null ? Topology.HASHES : next.getKey();
        if (from < to) {
          middles.add(new Request.Cut(from + (to - from) / 2, 0));
        }
        from = next == null ? to : next.getValue().end();
      }
      if (middles.isEmpty()) {
        return List.copyOf(found.values());
      }
      cluster.ask(middles).forEach(shard -> found.put(shard.shard(), shard));
    }
  }

  private List<Reached> askEach(List<Reached> shards, IntFunction<Request.OfCut> request)
      throws IOException {
    return cluster.ask(shards.stream().map(each -> request.apply(each.shard())).toList());
  }

  private ShardCut awaitSaved(Reached leader) throws IOException {
    for (long waited = 0; waited < CHECKPOINT_TIMEOUT_MILLIS; waited += POLL_MILLIS) {
      Optional<ShardCut> cut = cluster.describe(leader.node(), leader.shard(), leader.number());
      if (cut.isPresent()) {
        return cut.get();
      }
      cluster.sleep(POLL_MILLIS);
    }
    throw new IOException("Shard " + leader.shard() + " can't save its state; is its disk full?");
  }
}
