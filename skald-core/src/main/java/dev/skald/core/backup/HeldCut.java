package dev.skald.core.backup;

import dev.skald.core.backup.Backup.Reached;
import dev.skald.core.request.Request;
import java.io.IOException;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Cuts a cluster that writes format 5, whose leaders can't be armed. Every shard stands still from
 * its own cut until all have cut. Delete it, and {@code CutHold}, with that format.
 */
final class HeldCut {
  private final Backup.Cluster cluster;
  private final List<Reached> shards;

  HeldCut(Backup.Cluster cluster, List<Reached> shards) {
    this.cluster = cluster;
    this.shards = shards;
  }

  List<ShardCut> take(long number, Backup.Wait saved) throws IOException {
    askEach(shard -> new Request.Hold(shard, 0));
    List<Reached> leaders = askEach(shard -> new Request.Cut(shard, number));
    Backup.requireWhole(leaders, number);
    // After a failure the holds are left to run out, since another backup may count on them.
    for (Reached leader : askEach(shard -> new Request.Hold(shard, number))) {
      if (leader.number() != number) {
        throw new IOException("Shard " + leader.shard() + " went on before all the others had cut");
      }
    }
    List<ShardCut> cuts = cluster.awaitEach(leaders, saved);
    // News of a split carries no stamp, so another shard's cut may know of one that follows this.
    List<Reached> later = askEach(shard -> new Request.Cut(shard, 0));
    for (int i = 0; i < cuts.size(); i++) {
      ShardCut cut = cuts.get(i);
      if (cut.end() != leaders.get(i).end() || cut.end() != later.get(i).end()) {
        throw new IOException("Shard " + cut.shard() + " has split meanwhile");
      }
    }
    return cuts;
  }

  private List<Reached> askEach(IntFunction<Request.OfCut> request) throws IOException {
    return cluster.ask(shards.stream().map(each -> request.apply(each.shard())).toList());
  }
}
