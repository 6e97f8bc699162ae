package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.directory.Overview;
import dev.skald.core.wire.Format;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.FoundedMark;
import dev.skald.node.storage.StoreCheck;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skald backup}. */
@Command(name = "backup", description = "Back up a running cluster, copying only what is new.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand extends FolderCommand {
  private static final int ATTEMPTS = 5;
  private static final long PAUSE_MILLIS = 1000;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "FOLDER",
      description = "The folder of this cluster's backups.")
  private Path to;

  @Option(
      names = "--rate",
      paramLabel = "MB/S",
      description = "How fast to read from each node. Default: 50.")
  private int rate = 50;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Afterwards, delete all but the latest N backups. Default: keep all.")
  private int keep = Integer.MAX_VALUE;

  @Mixin private PlainHttp plainHttp = new PlainHttp();

  private final AtomicLong copied = new AtomicLong();

  @Override
  void run() throws IOException, InterruptedException {
    if (rate < 1 || keep < 1) {
      throw new ConfigException("--rate and --keep must be at least 1");
    }
    ClusterFile cluster = ClusterFile.read(dir);
    Probe.requireNoCopy(cluster);
    try (BackupFolder folder = BackupFolder.forWriting(to);
        DirectoryClient directory = new DirectoryClient(cluster, plainHttp)) {
      requireSameCluster(folder, cluster);
      sweep(folder);
      try {
        take(cluster, directory, folder);
      } catch (IOException failure) {
        sweep(folder);
        throw failure;
      }
      folder.prune(keep, this::warn);
    }
  }

  private void take(ClusterFile cluster, DirectoryClient directory, BackupFolder folder)
      throws IOException, InterruptedException {
    Map<Integer, URI> nodes = addresses(cluster, directory);
    BackupFolder.Contents contents;
    try (CutClient client =
        new CutClient(
            directory,
            nodes,
            DirectoryClient.options(cluster, List.copyOf(nodes.values()), plainHttp))) {
      contents = attemptUntilWhole(directory, client, folder);
    }
    FoundedMark.leaveIn(dir);
    String name = folder.write(Instant.now(), contents);
    List<BackupFolder.Shard> shards = contents.shards();
    long size =
        shards.stream()
            .flatMap(shard -> shard.cut().parts().stream())
            .mapToLong(part -> part.size())
            .sum();
    say(
        String.format(
            Locale.ROOT,
            "Backup %s has %d shards and %.1f MB, of which %.1f MB were copied.",
            name,
            shards.size(),
            size / 1e6,
            copied.get() / 1e6));
  }

  /** Frees room, which may be what a backup lacks. A failure here must not prevent one. */
  private void sweep(BackupFolder folder) {
    try {
      folder.sweep();
    } catch (IOException | ConfigException e) {
      warn("the files that no backup needs were not deleted: " + e.getMessage());
    }
  }

  private void requireSameCluster(BackupFolder folder, ClusterFile cluster) throws IOException {
    String own = NodeConfig.load(Path.of(cluster.model().config())).cluster();
    if (!folder.cluster().orElse(own).equals(own)) {
      throw new ConfigException(
          to + " holds the backups of another cluster; choose another folder");
    }
  }

  private static Map<Integer, URI> addresses(ClusterFile cluster, DirectoryClient directory)
      throws IOException {
    Map<Integer, URI> nodes = new TreeMap<>();
    if (cluster.nodes().size() == 1) {
      nodes.put(0, cluster.nodes().getFirst().http());
    } else {
      // The directory has each address as it first was, so it is asked only for nodes that the file
      // lacks.
      Map<String, URI> known =
          cluster.nodes().stream()
              .collect(Collectors.toMap(ClusterFile.Node::name, ClusterFile.Node::http));
      for (Overview.Node node : directory.list().nodes()) {
        nodes.put(node.id(), known.getOrDefault(node.name(), URI.create(node.http())));
      }
    }
    return nodes;
  }

  /** The files that a failed attempt has copied stay, so the next has less to do. */
  private BackupFolder.Contents attemptUntilWhole(
      DirectoryClient directory, CutClient client, BackupFolder folder)
      throws IOException, InterruptedException {
    Backup backup = new Backup(client);
    for (int attempt = 1; ; attempt++) {
      try {
        Trial.awaitEnd(ClusterFile.read(dir));

        List<ShardCut> cuts = backup.cut();
        ClusterFile cluster = Trial.readSettled(dir);
        for (int node : cuts.stream().map(ShardCut::node).distinct().toList()) {
          cluster.requireOwn(client.viewOf(node));
        }
        BackupFolder.Origin origin = Origins.save(cluster, folder);
        // The format never goes down, so no row of the cut is of a later one.
        int format = directory.builds().format();
        if (!Format.isReadable(format)) {
          throw new ConfigException(
              "The cluster has format "
                  + format
                  + ", which this release can't read. Use the skald command of the cluster's release");
        }
        return new BackupFolder.Contents(format, origin, copy(cuts, client, folder));
      } catch (IOException failure) {
        if (attempt == ATTEMPTS || failure instanceof InterruptedIOException) {
          throw failure;
        }
        say(failure.getMessage() + ". Starting again.");
        Thread.sleep(PAUSE_MILLIS * attempt);
      }
    }
  }

  private List<BackupFolder.Shard> copy(List<ShardCut> cuts, CutClient client, BackupFolder folder)
      throws IOException, InterruptedException {
    List<BackupFolder.Shard> shards = new ArrayList<>();
    try (StoreCheck check = new StoreCheck(to);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<List<BackupFolder.Shard>>> copies = new ArrayList<>();
      for (List<ShardCut> its :
          cuts.stream().collect(Collectors.groupingBy(ShardCut::node)).values()) {
        copies.add(
            threads.submit(
                new CutCopier(client, folder, check, this::say, its, rate * 1_000_000L, copied)
                    ::copy));
      }
      for (Future<List<BackupFolder.Shard>> copy : copies) {
        shards.addAll(copy.get());
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException failure ? failure : new IOException(e.getCause());
    }
    shards.sort(Comparator.comparingInt(shard -> shard.cut().shard()));
    return shards;
  }
}
