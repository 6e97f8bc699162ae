package dev.skald.core.backup;

import dev.skald.core.cluster.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Has every shard take the same cut. {@code skald backup} and the simulation both run this. */
public final class Backup {
  private static final long POLL_MILLIS = 50;
  private static final long CHECKPOINT_TIMEOUT_MILLIS = 120_000;

  /**
   * What a shard's leader answers.
   *
   * @param number its latest cut
   * @param end where its range ends now
   */
  public record Reached(long number, int shard, int end, int node) {}

  /** The way to a cluster, and to the passing of time. */
  public interface Cluster {
    /** Has the shard that holds {@code hash} reach that cut, if it has not. */
    Reached reach(int hash, long number) throws IOException;

    /** Empty while the node is still saving it. Throws if the node does not have it. */
    Optional<ShardCut> describe(int node, int shard, long number) throws IOException;

    void sleep(long millis) throws IOException;
  }

  private final Cluster cluster;
  private long highest;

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
    // The first shard is asked first, so no shard can have reached a number that it has not.
    long number = Math.max(highest, cluster.reach(0, 0).number()) + 1;
    highest = number;
    List<Reached> leaders = new ArrayList<>();
    for (int hash = 0; hash < Topology.HASHES; hash = leaders.getLast().end()) {
      Reached leader = cluster.reach(hash, number);
      highest = Math.max(highest, leader.number());
      if (leader.number() != number || leader.shard() != hash) {
        throw new IOException("Another backup or a split has come between");
      }
      leaders.add(leader);
    }
    List<ShardCut> cuts = new ArrayList<>();
    for (Reached leader : leaders) {
      ShardCut cut = awaitSaved(leader);
      // News of a split carries no stamp, so another shard's cut may know of one that follows this.
      if (cut.end() != leader.end() || cluster.reach(cut.shard(), 0).end() != cut.end()) {
        throw new IOException("Shard " + cut.shard() + " has split meanwhile");
      }
      cuts.add(cut);
    }
    return cuts;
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
