package dev.skald.core.backup;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  /** The way to a cluster, and to the passing of time. */
  public interface Cluster {
    /** Sends the requests all at once, and gives their answers in the same order. */
    List<Reached> ask(List<Request.OfCut> requests) throws IOException;

    /** Empty while the node is still saving it. Throws if the node does not have it. */
    Optional<ShardCut> describe(int node, int shard, long number) throws IOException;

    void sleep(long millis) throws IOException;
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
    List<Reached> shards = new ArrayList<>();
    for (int hash = 0; hash < Topology.HASHES; hash = shards.getLast().end()) {
      shards.add(lookAt(hash));
    }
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
    List<ShardCut> cuts = new ArrayList<>();
    for (Reached leader : leaders) {
      ShardCut cut = awaitSaved(leader);
      // News of a split carries no stamp, so another shard's cut may know of one that follows this.
      if (cut.end() != leader.end() || lookAt(cut.shard()).end() != cut.end()) {
        throw new IOException("Shard " + cut.shard() + " has split meanwhile");
      }
      cuts.add(cut);
    }
    return cuts;
  }

  private Reached lookAt(int hash) throws IOException {
    return cluster.ask(List.of(new Request.Cut(hash, 0))).getFirst();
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
