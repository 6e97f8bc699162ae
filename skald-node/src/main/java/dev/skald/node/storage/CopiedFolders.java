package dev.skald.node.storage;

import static java.util.Objects.requireNonNull;

import dev.skald.core.backup.ShardCut;
import dev.skald.core.cluster.Topology;
import dev.skald.core.host.StoppedCopy;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.folder.StartsFile;
import dev.skald.node.storage.folder.StorageException;
import dev.skald.node.storage.rocks.StorageLimits;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the data folders of a {@link StoppedCopy}. Opening a folder changes it, so it works on
 * copies of its own.
 */
public final class CopiedFolders implements AutoCloseable {
  private static final int CHUNK_BYTES = 4 << 20;

  private final Path root;
  private final Path scratch;
  private final String clusterId;
  private final StorageLimits limits;
  private final StoppedCopy copy;
  private final List<Folder> folders = new ArrayList<>();

  private final Map<Integer, StartsFile> starts = new TreeMap<>();

  /** Those whose every block has been checked. */
  private final Set<Store> stores = new HashSet<>();

  private final BlockingQueue<Runnable> callbacks = new LinkedBlockingQueue<>();
  private final Executor loop = callbacks::add;
  private volatile @Nullable Throwable failure;

  /** {@code root} is the copy's real path. It makes {@code scratch}, and deletes it on closing. */
  public CopiedFolders(
      Path root, Path scratch, String clusterId, Topology founding, StorageLimits limits) {
    this.root = root;
    this.scratch = scratch;
    this.clusterId = clusterId;
    this.limits = limits;
    copy = new StoppedCopy(founding, this::await);
  }

  /** Takes in a node's folder, which may be missing or damaged. */
  public void add(int node, Path dataDir) throws IOException {
    if (DataFolder.isInUse(dataDir)) {
      throw new IOException(
          "A node is running on " + dataDir + ". Stop the cluster, or use skald backup");
    }
    if (DataFolder.essentialsIn(dataDir).stream().noneMatch(Files::exists)) {
      copy.lacks(node, dataDir + " holds no data");
      return;
    }
    if (NodeStorage.storesIn(dataDir) == 0) {
      copy.lacks(node, dataDir + " has no stores, as if no node had ever run on it");
      return;
    }
    Path own = scratch.resolve("n" + (node + 1));
    Folders.createPrivate(own);
    for (Path part : DataFolder.essentialsIn(dataDir)) {
      copyAll(part, own.resolve(part.getFileName()));
    }
    try {
      // As the only copy, it is refused for damage that a node with peers would pass over.
      folders.add(
          new Folder(
              node, NodeStorage.open(own, clusterId, node, true, limits, bad -> failure = bad)));
      starts.put(node, StartsFile.in(dataDir));
    } catch (StorageException unusable) {
      copy.lacks(node, String.valueOf(unusable.getMessage()));
    }
  }

  private void copyAll(Path from, Path to) throws IOException {
    if (Folders.exists(from)) {
      try (Stream<Path> paths = Files.walk(from, FileVisitOption.FOLLOW_LINKS)) {
        for (Path path : paths.toList()) {
          if (!path.toRealPath().startsWith(root)) {
            throw new IOException(
                "%s leads out of the copy, to %s, which may have changed since. Copy what links lead to, as cp -aL does"
                    .formatted(path, path.toRealPath()));
          }
          Path target = to.resolve(from.relativize(path));
          if (Files.isDirectory(path)) {
            Files.createDirectory(target);
          } else {
            // Not with its permissions, since the copy may have been made read-only.
            try (OutputStream out = Files.newOutputStream(target)) {
              Files.copy(path, out);
            }
          }
        }
      }
    }
  }

  /** Refuses unless each folder's last start is known to another, which ties them to one stop. */
  public void requireOneStop() throws IOException {
    List<String> unknown =
        starts.keySet().stream()
            .filter(node -> !isKnownToAnother(node))
            .map(node -> "n" + (node + 1))
            .toList();
    if (starts.size() > 1 && !unknown.isEmpty()) {
      throw new IOException(
          "Nothing shows that the copy's folders are from one stop, since no other has a record of the last start of %s. Folders of different stops lose writes. If all were copied while every node was stopped, add --one-stop"
              .formatted(String.join(", ", unknown)));
    }
  }

  private boolean isKnownToAnother(int node) {
    StartsFile own = requireNonNull(starts.get(node));
    return starts.entrySet().stream()
        .anyMatch(other -> other.getKey() != node && other.getValue().knows(node, own));
  }

  /** The shards of the backup that the folders amount to. */
  public List<StoppedCopy.Part> read() throws IOException {
    starts.forEach(
        (node, own) -> {
          if (starts.values().stream().anyMatch(other -> other.outdates(node, own))) {
            copy.startedAgain(node);
          }
        });
    return copy.read(folders);
  }

  /** Writes one of a shard's files. */
  public void write(StoppedCopy.Part shard, int number, Path file) throws IOException {
    ShardCut cut = shard.cut();
    long size = cut.parts().get(number).size();
    try (OutputStream out = Files.newOutputStream(file)) {
      for (long at = 0; at < size; at += CHUNK_BYTES) {
        CompletableFuture<Optional<byte[]>> chunk = new CompletableFuture<>();
        int length = (int) Math.min(CHUNK_BYTES, size - at);
        shard.files().read(number, at, length, bytes -> chunk.complete(Optional.ofNullable(bytes)));
        out.write(
            await(chunk).orElseThrow(() -> new IOException("Can't read shard " + cut.shard())));
      }
    }
  }

  /** A store retries for ever on a full disk, which a command must not. */
  private <T> T await(CompletableFuture<T> result) throws IOException {
    while (!result.isDone()) {
      if (failure != null) {
        throw new IOException("The copy can't be read: " + failure, failure);
      }
      if (stores.stream().anyMatch(store -> store.trouble() != null || store.damaged())) {
        throw new IOException("The copy can't be worked on in " + scratch + "; is that disk full?");
      }
      try {
        Optional.ofNullable(callbacks.poll(1, TimeUnit.SECONDS)).ifPresent(Runnable::run);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
    }
    return result.join();
  }

  @Override
  public void close() throws IOException {
    folders.forEach(folder -> folder.storage.close());
    Folders.delete(scratch);
  }

  private final class Folder implements StoppedCopy.Disk {
    private final int node;
    private final NodeStorage storage;

    Folder(int node, NodeStorage storage) {
      this.node = node;
      this.storage = storage;
    }

    @Override
    public int node() {
      return node;
    }

    @Override
    public byte @Nullable [] savedHistory() {
      return storage.loadHistory();
    }

    @Override
    public List<Integer> shards() {
      return storage.found();
    }

    @Override
    public Log log(int shard) {
      return storage.openLog(shard, loop);
    }

    @Override
    public Store store(int shard) {
      try {
        RocksStore store = storage.openStore(shard, loop);
        store.keepFrom(0); // Only a running node knows which keys have had their retention.
        if (!stores.contains(store)) {
          storage.scrubber.verify(store);
          stores.add(store);
        }
        return store;
      } catch (StorageException unusable) {
        throw new DamagedException(String.valueOf(unusable.getMessage()), unusable);
      }
    }
  }
}
