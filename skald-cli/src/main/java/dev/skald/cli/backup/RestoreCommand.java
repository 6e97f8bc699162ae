package dev.skald.cli.backup;

import static java.util.Objects.requireNonNull;

import dev.skald.cli.admin.Recovery;
import dev.skald.cli.jvm.Example;
import dev.skald.cli.local.AotCache;
import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.ClusterOptions;
import dev.skald.cli.local.FolderCommand;
import dev.skald.cli.local.Preflight;
import dev.skald.core.port.DamagedException;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.json.Notations;
import dev.skald.node.backup.BackupBucket;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.backup.BucketAccess;
import dev.skald.node.backup.OldCluster;
import dev.skald.node.backup.Replay;
import dev.skald.node.backup.RestorePoint;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.RestoredFolder;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.folder.StorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skald restore}. */
@Command(
    name = "restore",
    sortOptions = false,
    description = {
      "Make a new cluster from a backup, or from a copy of a stopped one.",
      "Its outside calls, and the sagas that make them, wait: see skald release-calls.",
      "Its code, settings and number of nodes are the backup's, unless options say otherwise."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreCommand extends FolderCommand {
  /** Is in {@code dir} while a restore works there. */
  private static final String CLAIM = "restore.lock";

  private final Example example;

  /** Exactly one is given. */
  private static final class Source {
    @Option(
        names = "--from",
        paramLabel = "PLACE",
        converter = BackupPlace.Converter.class,
        description = "Where the backups are: a folder, or s3://BUCKET/PREFIX.")
    @Nullable BackupPlace backups;

    @Option(
        names = "--from-copy",
        paramLabel = "FOLDER",
        description = "A copy of a stopped cluster's folder. It is only read.")
    @Nullable Path copy;
  }

  @ArgGroup(multiplicity = "1")
  private Source source;

  @Option(
      names = "--one-stop",
      description = "Say that the folders of --from-copy are from one stop, if they can't show it.")
  private boolean oneStop;

  @Option(names = "--backup", paramLabel = "NAME", description = "Which one. Default: the latest.")
  private @Nullable String name;

  @Option(
      names = "--at",
      paramLabel = "TIME",
      description = {
        "Which second of a bucket's archive, such as 2030-01-31T14:02:59Z.",
        "Default: the latest that every shard has, unless --backup is given."
      })
  private @Nullable String at;

  @Option(
      names = "--for-reading",
      description = "Make a copy whose calls can never be released, beside a cluster that runs.")
  private boolean forReading;

  @Option(
      names = "--any-order",
      description =
          "Take a second of the archive that may hold a client's write without the one before.")
  private boolean anyOrder;

  @Option(
      names = "--force",
      description =
          "Take a --classpath that can't read or finish all that is stored, or can't be checked.")
  private boolean force;

  @Mixin private BucketOptions bucketOptions = new BucketOptions();

  @Mixin private SettingsKey settingsKey = new SettingsKey();

  @Mixin private ClusterOptions options = new ClusterOptions();

  /** The data folders that this run has made its own. They may lie outside {@code dir}. */
  private final List<Path> claimed = new ArrayList<>();

  private final List<String> changes = new ArrayList<>();

  private boolean ownsDir;

  public RestoreCommand(Example example) {
    this.example = example;
  }

  @Override
  protected void run() throws IOException, InterruptedException {
    if (source.copy != null && name != null) {
      throw new ConfigException("--backup goes with --from, and not with --from-copy");
    }
    if (source.copy == null && oneStop) {
      throw new ConfigException("--one-stop goes with --from-copy, and not with --from");
    }
    if (source.copy != null && bucketOptions.folderKey() != null) {
      throw new ConfigException("--key-file goes with --from, and not with --from-copy");
    }
    if (at != null && !(source.backups instanceof BackupPlace.Bucket)) {
      throw new ConfigException("--at needs a bucket with a continuous archive: --from s3://...");
    }
    requireEmpty();
    boolean whole = false;
    try {
      Restored restored =
          source.copy != null ? fromCopy(source.copy) : fromBackup(requireNonNull(source.backups));
      Files.delete(dir.resolve(CLAIM));
      whole = true;
      report(restored.what(), restored.cluster());
    } catch (StorageException | DamagedException e) {
      throw new IOException(e.getMessage(), e);
    } finally {
      if (ownsDir && !whole) {
        removeContents(); // Half a cluster must not be started by mistake.
      }
    }
  }

  private record Restored(String what, ClusterFile cluster) {}

  private Restored fromBackup(BackupPlace from) throws IOException, InterruptedException {
    return switch (from) {
      case BackupPlace.Folder folder -> fromFolder(folder.path());
      case BackupPlace.Bucket bucket -> fromBucket(bucketOptions.accessTo(bucket));
    };
  }

  private Restored fromFolder(Path from) throws IOException, InterruptedException {
    try (BackupFolder folder = BackupFolder.forReading(from, bucketOptions.folderKey())) {
      String chosen = choose(folder);
      return new Restored("backup " + chosen, restoreHere(folder.read(chosen), null, folder));
    }
  }

  private Restored fromBucket(BucketAccess from) throws IOException, InterruptedException {
    try (BackupBucket bucket = BackupBucket.forReading(from)) {
      RestorePoint point = choosePoint(bucket);
      // The nodes would find a cluster that answers when they release their calls.
      if (!forReading
          && OldCluster.of(point.base()).survivor().isEmpty()
          && bucket.archive().isGrowing()) {
        forReading = true;
        warn(
            "the old cluster is still writing its archive, so this copy is only for reading. To replace that cluster, stop it for good and restore again.");
      }
      BackupStore.Contents backup = withItsSettings(point, withItsCode(point, bucket), bucket);
      Replay replay = point.replayOf(all -> true);
      if (!nodesDownload()) {
        return new Restored(point.describe(), restoreHere(backup, replay, bucket));
      }
      ClusterFile cluster = prepare(backup, replay, bucket);
      RestorePlan plan = plan(cluster, backup, replay);
      for (ClusterFile.Node node : cluster.nodes()) {
        Path config = Path.of(node.config());
        RestorePlan own = plan.forNode(NodeConfig.load(config), point);
        new RestoreFile(cluster.id().orElseThrow(), from.address(), point.backup(), own)
            .writeBeside(config);
      }
      return new Restored(point.describe(), complete(cluster));
    }
  }

  private RestorePoint choosePoint(BackupBucket bucket) throws IOException {
    if (at != null) {
      Instant time = timeIn(at);
      List<String> bases = name == null ? namesIn(bucket) : List.of(choose(bucket));
      return RestorePoint.at(bucket, bases, time, anyOrder, this::warn);
    }
    String chosen = choose(bucket);
    return name == null
        ? RestorePoint.latest(bucket, chosen, anyOrder, this::warn)
        : RestorePoint.of(chosen, bucket.read(chosen));
  }

  private static Instant timeIn(String text) {
    try {
      return Instant.ofEpochMilli(
          OffsetDateTime.parse(Notations.isoTime(text.strip())).toInstant().toEpochMilli());
    } catch (DateTimeException | ArithmeticException notATime) {
      throw new ConfigException(
          "--at must be a time with its zone, such as 2030-01-31T14:02:59Z", notATime);
    }
  }

  /** The base's own code may not read what a later build has stored. */
  private BackupStore.Contents withItsCode(RestorePoint point, BackupBucket bucket)
      throws IOException {
    Optional<BackupStore.Contents> found = point.withItsCode(bucket);
    if (found.isEmpty() && !options.namesCode() && !point.base().origin().classpath().isEmpty()) {
      throw new ConfigException(
          "A deploy came after backup %s, and no backup has the code that ran at %s. Give the newer build with --classpath"
              .formatted(point.backup(), Instant.ofEpochMilli(point.time())));
    }
    return found.orElse(point.base());
  }

  private BackupStore.Contents withItsSettings(
      RestorePoint point, BackupStore.Contents backup, BackupBucket bucket) throws IOException {
    Optional<BackupStore.Contents> found = point.withItsSettings(backup, bucket);
    if (found.isEmpty()) {
      changes.add("some nodes had other settings than the backup's");
      warn(
          "no backup has the settings that every node had at that second. Check each node.toml, or give --app and --set.");
    }
    return found.orElse(backup);
  }

  private boolean nodesDownload() {
    return source.backups instanceof BackupPlace.Bucket && options.separateHosts();
  }

  private Restored fromCopy(Path copy) throws IOException, InterruptedException {
    Path work = claimDir().resolve("backup-of-copy");
    ClusterFile cluster;
    try (BackupFolder folder = BackupFolder.forWriting(work)) {
      cluster =
          restoreHere(Copies.backUp(copy, oneStop, folder, work.resolve("nodes")), null, folder);
    }
    Folders.delete(work);
    return new Restored("the copy in " + copy, cluster);
  }

  private void report(String what, ClusterFile cluster) {
    say(
        "Restored %s as a %d-node cluster in %s, with new tokens."
            .formatted(what, cluster.nodes().size(), cluster.dir()));
    say(
        cluster.separateHosts()
            ? "Copy each node's folder and lib to its machine, as docs/deployment.md describes."
            : "Start it with: skald up --dir " + dir);
    if (nodesDownload()) {
      say(
          "Its nodes have no data yet. On each machine, before the node first starts, run: skald restore-node node.toml");
    }
    if (forReading) {
      say("It can never make an outside call. Afterwards, stop it and delete its data.");
      return;
    }
    if (source.backups instanceof BackupPlace.Bucket
        && cluster.model().loadConfig().map(NodeConfig::backup).isEmpty()) {
      say(
          "It takes no backups by itself until its nodes have a [backup] with a prefix of its own.");
    }
    if (cluster.nodes().size() > 1 && !options.namesZones()) {
      say(
          "It has no zones and no home. If the old cluster had them, restore again with --zones and --home.");
    }
    say("It makes no outside call yet. What comes next depends on why you restored it.");
    say(
        "TO READ EARLIER DATA beside a cluster that still runs: leave that one up, and never release this one's calls, which would repeat its payments. Skald refuses to while it can reach that cluster, and --for-reading rules it out. Afterwards, stop this one and delete its data.");
    say(
        "TO REPLACE THE OLD CLUSTER: first make sure that it is stopped for good, and then read on.");
    say(Recovery.choices(" --dir " + dir));
    if (!changes.isEmpty()) {
      say(
          "Since %s, --same-course also needs --despite-changes. See: skald release-calls --help"
              .formatted(String.join(" and ", changes)));
    }
  }

  private static List<String> namesIn(BackupStore store) throws IOException {
    List<String> names = store.names();
    if (names.isEmpty()) {
      throw new ConfigException(store.describe("") + " holds no backup");
    }
    return names;
  }

  private String choose(BackupStore store) throws IOException {
    List<String> names = namesIn(store);
    if (name != null && !names.contains(name)) {
      throw new ConfigException("There is no backup " + name + "; there are " + names);
    }
    try {
      return name != null ? name : store.latest().orElseThrow();
    } catch (IOException | ConfigException unreadable) {
      throw new IOException(
          unreadable.getMessage() + ". It may be the latest; give --backup with one of " + names,
          unreadable);
    }
  }

  private void requireEmpty() throws IOException {
    if (!contents().isEmpty()) {
      throw notEmpty();
    }
  }

  /** Makes {@code dir} this run's own, unless another has taken it since it was found empty. */
  private Path claimDir() throws IOException {
    if (!ownsDir) {
      Path claim = Folders.create(dir).resolve(CLAIM);
      if (!claim.toFile().createNewFile()) {
        throw notEmpty();
      } else if (contents().size() > 1) {
        Files.delete(claim);
        throw notEmpty();
      }
      ownsDir = true;
    }
    return dir;
  }

  private ConfigException notEmpty() {
    return new ConfigException(dir + " is not empty; restore into a new folder");
  }

  private void removeContents() throws IOException {
    for (Path data : claimed) {
      RestoredFolder.abandon(data);
    }
    for (Path made : contents()) {
      Folders.delete(made);
    }
  }

  private List<Path> contents() throws IOException {
    try (Stream<Path> files = Folders.exists(dir) ? Files.list(dir) : Stream.of()) {
      return files.toList();
    }
  }

  /** Writes all of the new cluster but its data and {@code cluster.json}. */
  private ClusterFile prepare(
      BackupStore.Contents backup, @Nullable Replay replay, BackupStore store) throws IOException {
    BackupStore.Origin origin = settingsKey.open(backup.origin(), options.givenApp().keySet());
    Path code = claimDir().toRealPath().resolve("code-from-backup");
    boolean deployed = options.namesCode();
    // Even the backup's own code may have come back by a rollback, after other builds have run.
    if (deployed) {
      changes.add("restore was given --classpath");
    }
    options.appChangedFrom(origin).forEach(name -> changes.add("restore changed app." + name));
    options.inherit(origin, deployed ? "" : Origins.unpack(origin, store, code), example);
    options.keepGrowing(origin, (replay == null ? backup.shards() : replay.shards()).size());
    ClusterFile cluster = options.prepareWithoutData(dir, example);
    Folders.delete(code);
    return cluster;
  }

  private RestorePlan plan(
      ClusterFile cluster, BackupStore.Contents backup, @Nullable Replay replay)
      throws IOException, InterruptedException {
    return new RestorePlan(
        forReading,
        changes,
        options.namesCode() ? buildToCheck(cluster, backup.format()) : null,
        replay);
  }

  private ClusterFile restoreHere(
      BackupStore.Contents backup, @Nullable Replay replay, BackupStore store)
      throws IOException, InterruptedException {
    ClusterFile cluster = prepare(backup, replay, store);
    List<NodeConfig> configs =
        cluster.nodes().stream().map(node -> NodeConfig.load(Path.of(node.config()))).toList();
    if (configs.stream().map(config -> config.data().normalize()).distinct().count()
        < configs.size()) {
      throw new ConfigException(
          "These settings give several nodes one data folder here; leave out --set data, and move"
              + " each node's folder afterwards");
    }
    RestorePlan plan = plan(cluster, backup, replay);
    for (NodeConfig config : configs) {
      RestoredFolder.claim(config.data(), config.clusterIdentity(), config.node());
      claimed.add(config.data());
    }
    plan.fill(configs, backup, store);
    return complete(cluster);
  }

  private ClusterFile complete(ClusterFile prepared) throws IOException, InterruptedException {
    ClusterFile cluster = new AotCache(this::say).addTo(prepared);
    cluster.write();
    return cluster;
  }

  /** Null with --force, which still takes no release that could not open the data at all. */
  private @Nullable Manifest buildToCheck(ClusterFile cluster, int format)
      throws IOException, InterruptedException {
    Path home = Path.of(cluster.dir());
    Folders.create(home.resolve("run"));
    Manifest build;
    try {
      build = Preflight.manifestOf(cluster.nodes().getFirst(), home, Duration.ZERO);
    } catch (IOException doesNotStart) {
      if (force) {
        return null;
      }
      throw new IOException(
          "The code could not be checked, which --force skips. " + doesNotStart.getMessage(),
          doesNotStart);
    }
    if (build.format() < format) {
      throw new IOException(
          "Nothing was restored, since that code's release of Skald can't read the backup's format "
              + format
              + ". Build it with a later release.");
    }
    return force ? null : build;
  }
}
