package dev.skald.cli.backup;

import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.DirectoryClient;
import dev.skald.cli.local.FolderCommand;
import dev.skald.cli.local.Probe;
import dev.skald.cli.local.Trial;
import dev.skald.cli.option.PlainHttp;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.directory.Overview;
import dev.skald.model.deploy.BuildsView;
import dev.skald.model.wire.Format;
import dev.skald.node.backup.AncestryCheck;
import dev.skald.node.backup.Attempts;
import dev.skald.node.backup.BackupOrder;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.backup.CutFiles;
import dev.skald.node.backup.KeptCut;
import dev.skald.node.backup.Progress;
import dev.skald.node.config.BackupSettings;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.FoundedMark;
import dev.skald.node.storage.StoreCheck;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** {@code skald backup}. */
@Command(name = "backup", description = "Back up a running cluster, copying only what is new.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BackupCommand extends FolderCommand {
  @Option(
      names = "--to",
      required = true,
      paramLabel = "PLACE",
      converter = BackupPlace.Converter.class,
      description = "Where this cluster's backups are: a folder, or s3://BUCKET/PREFIX.")
  private BackupPlace to;

  @Mixin private BucketOptions bucketOptions = new BucketOptions();

  @Mixin private SettingsKey settingsKey = new SettingsKey();

  @Option(
      names = "--rate",
      paramLabel = "MB/S",
      description = "How fast to read from each node. Default: 50.")
  private int rate = BackupSettings.DEFAULT_RATE;

  @Option(
      names = "--keep",
      paramLabel = "N",
      description = "Afterwards, delete all but the latest N backups. Default: keep all.")
  private int keep = BackupSettings.KEEP_ALL;

  @Mixin private PlainHttp plainHttp = new PlainHttp();

  private final AtomicLong copied = new AtomicLong();
  private boolean lacksSettings;

  @Override
  protected void run() throws IOException, InterruptedException {
    if (rate < 1 || keep < 1) {
      throw new ConfigException("--rate and --keep must be at least 1");
    }
    ClusterFile cluster = ClusterFile.read(dir);
    Probe.requireNoCopy(cluster);
    switch (to) {
      case BackupPlace.Folder folder -> toFolder(cluster, folder.path());
      case BackupPlace.Bucket bucket -> toBucket(cluster, bucket);
    }
  }

  /** The cluster does the work, and goes on with it if this command is killed. */
  private void toBucket(ClusterFile cluster, BackupPlace.Bucket bucket) throws IOException {
    BackupOrder order = new BackupOrder(bucketOptions.accessTo(bucket), keep, rate);
    String id = UUID.randomUUID().toString();
    Set<String> said = new HashSet<>();
    try (DirectoryClient directory = new DirectoryClient(cluster, plainHttp)) {
      directory.requireSupportedFormat();
      Optional<String> report = Optional.empty();
      while (report.isEmpty()) {
        Progress progress = directory.backUp(id, order);
        progress.notes().stream().filter(said::add).forEach(this::warn);
        report = progress.resultAs(String.class);
      }
      FoundedMark.leaveIn(dir);
      say(report.get());
    }
  }

  private void toFolder(ClusterFile cluster, Path path) throws IOException, InterruptedException {
    try (BackupFolder folder = BackupFolder.forWriting(path, bucketOptions.folderKey());
        DirectoryClient directory = new DirectoryClient(cluster, plainHttp)) {
      requireSameCluster(folder, cluster);
      if (!folder.encrypts() && folder.wasEncrypted()) {
        throw new ConfigException(
            "The last backup in "
                + path
                + " is encrypted. Give --key-file, or choose another folder");
      }
      sweep(folder);
      directory.requireSupportedFormat();
      try {
        take(cluster, directory, folder);
      } catch (IOException failure) {
        sweep(folder);
        throw failure;
      }
      // Earlier backups may be the only ones with the settings.
      folder.prune(lacksSettings ? BackupSettings.KEEP_ALL : keep, this::warn);
    }
  }

  private void take(ClusterFile cluster, DirectoryClient directory, BackupFolder folder)
      throws IOException, InterruptedException {
    Map<Integer, URI> nodes = addresses(cluster, directory);
    BackupStore.Contents whole;
    try (CutClient client =
        new CutClient(
            directory,
            nodes,
            DirectoryClient.options(cluster, List.copyOf(nodes.values()), plainHttp))) {
      whole =
          Attempts.untilWhole(() -> attempt(directory, client, folder), this::say)
              .servedAt(nodes.values());
    }
    FoundedMark.leaveIn(dir);
    say(KeptCut.report(folder.write(Instant.now(), whole), whole, copied.get()));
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
          folder.describe("") + " holds the backups of another cluster; choose another folder");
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

  private BackupStore.Contents attempt(
      DirectoryClient directory, CutClient client, BackupFolder folder)
      throws IOException, InterruptedException {
    Trial.awaitEnd(ClusterFile.read(dir));
    String founding = AncestryCheck.requireContinued(folder, directory);
    try (KeptCut cut = KeptCut.take(client)) {
      return save(cut, founding, directory, client, folder);
    }
  }

  private BackupStore.Contents save(
      KeptCut cut,
      String founding,
      DirectoryClient directory,
      CutClient client,
      BackupFolder folder)
      throws IOException, InterruptedException {
    ClusterFile cluster = Trial.readSettled(dir);
    // The format never goes down, so no row of the cut is of a later one.
    BuildsView builds = directory.builds();
    Set<RunningCode.Reported> running = running(cluster, cut, builds, client);
    int format = builds.format();
    if (!Format.isReadable(format)) {
      throw new ConfigException(
          "The cluster has format "
              + format
              + ", which this release can't read. Use the skald command of the cluster's release");
    }
    if (folder.encrypts() && format < Format.V7) {
      throw new ConfigException("--key-file needs format 7 for a folder. Finish the upgrade first");
    }
    List<List<Path>> code = RunningCode.of(cluster, running);
    if (code.isEmpty()) {
      warn(
          "the backup holds no code, since what the nodes run was not found in %s. To restore it, give the code with --classpath"
              .formatted(dir.resolve("lib")));
    }
    int copies = cluster.nodes().size() == 1 ? 1 : directory.list().replicas();
    BackupStore.Origin origin =
        settingsKey.seal(
            Origins.save(cluster, code, folder).keeping(copies), this::say, this::warn);
    lacksSettings = origin.sealed() != null && origin.sealed().values().isEmpty();
    return new BackupStore.Contents(format, origin, copy(cut, client, folder), founding);
  }

  /** The builds of the nodes that lead shards, and any other that the directory has heard of. */
  private static Set<RunningCode.Reported> running(
      ClusterFile cluster, KeptCut cut, BuildsView builds, CutClient client) throws IOException {
    Map<Integer, String> manifests = new TreeMap<>();
    builds.nodes().forEach(node -> manifests.put(node.id(), node.build()));
    Set<RunningCode.Reported> running = new HashSet<>();
    List<Integer> keepers = cut.shards().stream().map(ShardCut::node).distinct().toList();
    List<JsonNode> views = client.viewsOf(keepers);
    for (int i = 0; i < keepers.size(); i++) {
      int node = keepers.get(i);
      JsonNode view = views.get(i);
      cluster.requireOwn(view);
      running.add(
          new RunningCode.Reported(
              node, view.path("code").asString(""), manifests.getOrDefault(node, "")));
    }
    for (Map.Entry<Integer, String> node : manifests.entrySet()) {
      String manifest = node.getValue();
      if (running.stream().noneMatch(known -> known.manifest().equals(manifest))) {
        running.add(new RunningCode.Reported(node.getKey(), "", manifest));
      }
    }
    return running;
  }

  private List<BackupStore.Shard> copy(KeptCut cut, CutClient client, BackupFolder folder)
      throws IOException {
    // Each folder has its own, in which a backup that was killed may have left plain files.
    String place = Integer.toHexString(folder.root().toRealPath().hashCode());
    Path scratch = dir.resolve("run").resolve("backup-" + place);
    if (folder.encrypts()) {
      Folders.delete(scratch);
    }
    try (StoreCheck check = new StoreCheck(folder.root())) {
      return cut.copy(
          its ->
              new CutCopier(
                      new CutFiles(client, its, rate), folder, scratch, check, this::say, copied)
                  .copyAll(),
          this::say);
    }
  }
}
