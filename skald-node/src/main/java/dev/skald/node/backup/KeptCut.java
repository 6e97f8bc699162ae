package dev.skald.node.backup;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.request.Request;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A cut of all shards. Their replicas keep its files from their saving until this is closed. */
public final class KeptCut implements AutoCloseable {
  /** A node that is slower than this lets its files go once their lease ends. */
  private static final long RELEASE_MILLIS = 2000;

  private final Backup.Cluster cluster;
  private final Queue<ShardCut> saved = new ConcurrentLinkedQueue<>();
  private final Backup backup;
  private final CutLeases leases;
  private List<ShardCut> shards = List.of();

  private KeptCut(Backup.Cluster cluster) {
    this.cluster = cluster;
    backup = new Backup(new Watched(cluster, saved));
    leases =
        new CutLeases(
            () -> Stream.concat(saved.stream(), backup.spares().stream()).iterator(),
            cut -> cluster.describe(cut.node(), cut.shard(), cut.number()));
  }

  public static KeptCut take(Backup.Cluster cluster) throws IOException {
    KeptCut kept = new KeptCut(cluster);
    try {
      kept.shards = kept.backup.cut();
      return kept;
    } catch (IOException | RuntimeException failure) {
      kept.close();
      throw failure;
    }
  }

  public List<ShardCut> shards() {
    return shards;
  }

  /**
   * Has each node's shards copied, side by side, and gives all in hash order. Those that {@code
   * copier} leaves out or fails on are copied from their other replicas, with no new cut.
   */
  public List<BackupStore.Shard> copy(
      Attempts.Part<List<ShardCut>, List<BackupStore.Shard>> copier, Consumer<String> note)
      throws IOException {
    NavigableMap<Integer, BackupStore.Shard> copied = new TreeMap<>();
    for (List<ShardCut> left = shards; !left.isEmpty(); ) {
      Map<Integer, IOException> failures = new ConcurrentHashMap<>();
      for (var some : Attempts.atOnce(byNode(left), its -> copyOrNote(its, copier, failures))) {
        some.forEach(shard -> copied.put(shard.cut().shard(), shard));
      }
      List<ShardCut> lost = left.stream().filter(cut -> !copied.containsKey(cut.shard())).toList();
      left = Attempts.atOnce(lost, cut -> replacement(cut, failures));
      failures
          .values()
          .forEach(each -> note.accept(each.getMessage() + ". Other replicas stand in."));
    }
    return List.copyOf(copied.values());
  }

  private static List<BackupStore.Shard> copyOrNote(
      List<ShardCut> cuts,
      Attempts.Part<List<ShardCut>, List<BackupStore.Shard>> copier,
      Map<Integer, IOException> failures)
      throws IOException {
    try {
      return copier.make(cuts);
    } catch (InterruptedIOException stopping) {
      throw stopping;
    } catch (IOException failure) {
      failures.put(cuts.getFirst().node(), failure);
      return List.of();
    }
  }

  private ShardCut replacement(ShardCut lost, Map<Integer, IOException> failures)
      throws IOException {
    try {
      return backup.spareOf(lost.shard(), lost.number());
    } catch (IOException none) {
      throw failures.getOrDefault(lost.node(), none);
    }
  }

  static Collection<List<ShardCut>> byNode(Collection<ShardCut> cuts) {
    return cuts.stream().collect(Collectors.groupingBy(ShardCut::node)).values();
  }

  @Override
  public void close() {
    leases.close();
    List<Thread> releases = new ArrayList<>();
    byNode(backup.spares())
        .forEach(its -> releases.add(Thread.startVirtualThread(() -> release(its))));
    long end = Attempts.millis() + RELEASE_MILLIS;
    try {
      for (Thread release : releases) {
        TimeUnit.MILLISECONDS.timedJoin(release, end - Attempts.millis());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void release(List<ShardCut> cuts) {
    for (ShardCut cut : cuts) {
      try {
        cluster.release(cut);
      } catch (IOException gone) {
        // It has let the cut go, or will.
      }
    }
  }

  /** What an operator is told of a backup. */
  public static String report(String name, BackupStore.Contents contents, long copiedBytes) {
    long size =
        contents.cuts().stream()
            .flatMap(cut -> cut.parts().stream())
            .mapToLong(part -> part.size())
            .sum();
    return String.format(
        Locale.ROOT,
        "Backup %s has %d shards and %.1f MB, of which %.1f MB were copied.",
        name,
        contents.shards().size(),
        size / 1e6,
        copiedBytes / 1e6);
  }

  /** Waits for all shards at once, and notes each cut as soon as it is {@code saved}. */
  private record Watched(Backup.Cluster cluster, Queue<ShardCut> saved) implements Backup.Cluster {
    @Override
    public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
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
