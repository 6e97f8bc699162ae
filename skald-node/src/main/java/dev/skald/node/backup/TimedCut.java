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
public final class TimedCut implements AutoCloseable {
  private final List<ShardCut> shards;
  private final CutLeases leases;

  /** From asking the first shard to cut until the last had gone on. None stood still for longer. */
  private final long pauseMillis;

  private TimedCut(List<ShardCut> shards, long pauseMillis, CutLeases leases) {
    this.shards = shards;
    this.pauseMillis = pauseMillis;
    this.leases = leases;
  }

  public static TimedCut take(Backup.Cluster cluster) throws IOException {
    Timer timer = new Timer(cluster);
    CutLeases leases =
        new CutLeases(timer.saved, cut -> cluster.describe(cut.node(), cut.shard(), cut.number()));
    try {
      List<ShardCut> shards = new Backup(timer).cut();
      return new TimedCut(shards, Math.ceilDiv(timer.endedAt - timer.begunAt, 1_000_000), leases);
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
        "Backup %s has %d shards and %.1f MB, of which %.1f MB were copied. Its cut paused them for at most %d ms.",
        name,
        shards.size(),
        size / 1e6,
        copiedBytes / 1e6,
        pauseMillis);
  }

  private static final class Timer implements Backup.Cluster {
    private final Backup.Cluster cluster;
    private final Queue<ShardCut> saved = new ConcurrentLinkedQueue<>();
    private long begunAt;
    private long endedAt;

    Timer(Backup.Cluster cluster) {
      this.cluster = cluster;
    }

    @Override
    public List<Backup.Reached> ask(List<Request.OfCut> requests) throws IOException {
      if (requests.getFirst() instanceof Request.Cut cut && cut.number() != 0) {
        begunAt = System.nanoTime();
      }
      List<Backup.Reached> answers = cluster.ask(requests);
      if (requests.getFirst() instanceof Request.Hold) {
        endedAt = System.nanoTime();
      }
      return answers;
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
