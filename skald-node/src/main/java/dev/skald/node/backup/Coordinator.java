package dev.skald.node.backup;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.model.deploy.BuildsView;
import dev.skald.model.wire.Sha256;
import dev.skald.node.backup.BackupBucket.Shareable;
import dev.skald.node.backup.BackupStore.Contents;
import dev.skald.node.backup.BackupStore.Origin;
import dev.skald.node.backup.BackupStore.Shard;
import dev.skald.node.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.time.Instant;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Runs one backup to a bucket: takes a cut, has each node upload its files, and lists it. */
final class Coordinator {
  /** A whole backup: what to tell the operator, and its list. */
  record Completed(String report, Contents contents) {}

  private final NodeConfig config;
  private final ClusterMap clusterMap;
  private final Peers peers;
  private final BackupOrder order;
  private final Keeping keeping;
  private final BackupBucket bucket;
  private final Consumer<String> note;

  Coordinator(
      NodeConfig config,
      ClusterMap clusterMap,
      Peers peers,
      BackupOrder order,
      Keeping keeping,
      BackupBucket bucket,
      Consumer<String> note) {
    this.config = config;
    this.clusterMap = clusterMap;
    this.peers = peers;
    this.order = order;
    this.keeping = keeping;
    this.bucket = bucket;
    this.note = note;
  }

  /** Gives nothing if another node now leads the directory. */
  Optional<Completed> run() throws IOException, InterruptedException {
    return Attempts.untilWhole(
        () -> peers.directory().node() == config.node() ? Optional.of(attempt()) : Optional.empty(),
        note);
  }

  private Completed attempt() throws IOException {
    String founding = AncestryCheck.requireContinued(bucket, peers);
    try (KeptCut cut = KeptCut.take(peers)) {
      return save(cut, founding);
    }
  }

  private Completed save(KeptCut cut, String founding) throws IOException {
    long number = cut.shards().getFirst().number();
    BuildsView builds = peers.builds();
    Optional<Contents> last = bucket.lastCut(); // Only after the cut: see BackupBucket.
    Set<Integer> keepers = cut.shards().stream().map(ShardCut::node).collect(Collectors.toSet());
    boolean upgrading = peers.isUpgrading(builds, keepers);
    Origin origin = origin(upgrading, number, last);
    AtomicLong copied = new AtomicLong();
    List<Shard> shards = cut.copy(its -> upload(its, last, copied), note);
    String build = upgrading ? null : Schedule.ownBuild();
    Contents contents =
        new Contents(builds.format(), origin, shards, founding, build).servedAt(addresses());
    String name =
        bucket.complete(Instant.now(), contents, keeping, () -> requireLatest(number), note);
    return new Completed(KeptCut.report(name, contents, copied.get()), contents);
  }

  private List<URI> addresses() {
    return clusterMap.nodes().stream()
        .filter(node -> node.state() != NodeSpec.State.REMOVED)
        .map(node -> URI.create(node.http()))
        .toList();
  }

  private void requireLatest(long cut) throws IOException {
    if (peers.directory().number() != cut) {
      throw new IOException("Another backup has begun meanwhile");
    }
  }

  /** Has the node that keeps these cuts upload them. */
  private List<Shard> upload(List<ShardCut> cuts, Optional<Contents> last, AtomicLong copied)
      throws IOException {
    int node = cuts.getFirst().node();
    String id = UUID.randomUUID().toString();
    Upload.Order its = new Upload.Order(id, order.to(), order.rate(), cuts, shareable(last, cuts));
    var unused = resultOf(node, BackupRequest.BACKUP_UPLOAD, its, Boolean.class);
    Upload.Result result = resultOf(node, BackupRequest.BACKUP_UPLOADED, id, Upload.Result.class);
    copied.addAndGet(result.copiedBytes());
    return result.shards();
  }

  /** Asks again and again, until the node has a result or has failed. */
  private <T> T resultOf(int node, BackupRequest question, Object subject, Class<T> type)
      throws IOException {
    while (true) {
      Progress progress = Attempts.await(peers.query(node, question, subject));
      if (progress.failure() != null) {
        throw new IOException(peers.nameOf(node) + ": " + progress.failure());
      }
      Optional<T> result = progress.resultAs(type);
      if (result.isPresent()) {
        progress.notes().forEach(note);
        return result.get();
      }
    }
  }

  /** The files that the last backup had for these shards, or for those that they split from. */
  private static Shareable shareable(Optional<Contents> last, List<ShardCut> cuts) {
    Set<String> files = new HashSet<>();
    for (Shard old : last.map(Contents::shards).orElse(List.of())) {
      ShardCut range = old.cut();
      if (cuts.stream().anyMatch(cut -> range.shard() <= cut.shard() && cut.end() <= range.end())) {
        files.addAll(old.files());
      }
    }
    return new Shareable(last.map(Contents::cut).orElse(0L), files);
  }

  /** In an upgrade this node's code may not read all that is stored, so it is left out. */
  private Origin origin(boolean upgrading, long cut, Optional<Contents> last) throws IOException {
    boolean replaced = ApplicationCode.hashOfOwnFiles() != ApplicationCode.hashOfThisProcess();
    if (replaced) {
      note.accept(
          "The backup holds no code, since the application's files on "
              + config.name()
              + " have changed since it started.");
    } else if (upgrading) {
      note.accept("The backup holds no code, since a deploy has not reached every node.");
    }
    Shareable shareable =
        last.map(old -> new Shareable(old.cut(), Set.copyOf(old.origin().code().values())))
            .orElse(new Shareable(0, Set.of()));
    ApplicationCode code =
        ApplicationCode.save(
            upgrading || replaced ? List.of() : ApplicationCode.ofThisProcess(),
            file -> add(file, cut, shareable));
    long nodes =
        clusterMap.nodes().stream()
            .filter(node -> node.state() != NodeSpec.State.REMOVED && !node.router())
            .count();
    return new Origin(
            config.cluster(),
            (int) nodes,
            config.shards(),
            config.inheritable(),
            new TreeMap<>(config.app()),
            System.getProperty("sun.java.command", "").split(" ", 2)[0],
            code.classpath(),
            code.files())
        .keeping(clusterMap.topology().copies());
  }

  private String add(Path file, long cut, Shareable shareable) throws IOException {
    String hash = BackupStore.hashOf(file);
    return bucket.shareOrAdd(
        hash,
        cut,
        shareable,
        bytes -> {},
        note,
        out -> {
          DigestOutputStream sent = new DigestOutputStream(out, Sha256.newDigest());
          Files.copy(file, sent);
          if (!HexFormat.of().formatHex(sent.getMessageDigest().digest()).equals(hash)) {
            throw new IOException(file + " changed while it was copied");
          }
        });
  }
}
