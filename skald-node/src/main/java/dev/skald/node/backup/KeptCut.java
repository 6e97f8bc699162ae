package dev.skald.node.backup;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.request.Request;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Collectors;

/**
 * A cut of all shards. Their nodes keep each shard's files from its saving until this is closed.
 */
public final class KeptCut implements AutoCloseable {
  private final List<ShardCut> shards;
  private final CutLeases leases;

  private KeptCut(List<ShardCut> shards, CutLeases leases) {
    this.shards = shards;
    this.leases = leases;
  }

  public static KeptCut take(Backup.Cluster cluster) throws IOException {
    Watched watched = new Watched(cluster, new ConcurrentLinkedQueue<>());
    CutLeases leases =
        new CutLeases(
            watched.saved, cut -> cluster.describe(cut.node(), cut.shard(), cut.number()));
    try {
      return new KeptCut(new Backup(watched).cut(), leases);
    } catch (IOException | RuntimeException failure) {
      leases.close();
      throw failure;
    }
  }

  public List<ShardCut> shards() {
    return shards;
  }

  @Override
  public void close() {
    leases.close();
  }

  /** The shards, grouped by the node that keeps their files. */
  public Collection<List<ShardCut>> byNode() {
    return shards.stream().collect(Collectors.groupingBy(ShardCut::node)).values();
  }

  /** What an operator is told of the backup of this cut. */
  public String report(String name, long copiedBytes) {
    long size =
        shards.stream().flatMap(cut -> cut.parts().stream()).mapToLong(part -> part.size()).sum();
    return String.format(
        Locale.ROOT,
        "Backup %s has %d shards and %.1f MB, of which %.1f MB were copied.",
        name,
        shards.size(),
        size / 1e6,
        copiedBytes / 1e6);
  }

  /** Waits for all shards at once, and notes each cut as soon as it is {@code saved}. */
  private record Watched(Backup.Cluster cluster, Queue<ShardCut> saved) implements Backup.Cluster {
    @Override
    public List<Backup.Reached> ask(List<Request.OfCut> requests) throws IOException {
      return cluster.ask(requests);
    }

    @Override
    public long millis() {
      return cluster.millis();
    }

    @Override
    public Optional<ShardCut> describe(int node, int shard, long number) throws IOException {
      Optional<ShardCut> cut = cluster.describe(node, shard, number);
      cut.ifPresent(saved::add);
      return cut;
    }

    @Override
    public void sleep(long millis) throws IOException {
      cluster.sleep(millis);
    }

    @Override
    public List<ShardCut> awaitEach(List<Backup.Reached> leaders, Backup.Wait wait)
        throws IOException {
      return Attempts.atOnce(leaders, wait::forCutOf);
    }
  }
}
