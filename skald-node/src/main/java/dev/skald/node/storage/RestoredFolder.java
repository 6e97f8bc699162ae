package dev.skald.node.storage;

import dev.skald.core.archive.ReplayPlan;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.rocks.StorageLimits;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** Fills the data folder of a node that has never run with stores from a backup. */
public final class RestoredFolder implements AutoCloseable {
  private static final int CHUNK_BYTES = 4 << 20;

  /** Gives the bytes of a shard's parts, by their numbers. */
  public interface Parts {
    InputStream open(int part) throws IOException;
  }

  /** Changes a store that has its files. */
  public interface Adapter {
    void adapt(Store store, ReplayPlan.Waiter waiter) throws IOException;
  }

  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final NodeStorage storage;

  /** Makes a folder the node's, with no replicas. It refuses one that holds a node's data. */
  public static void claim(Path dataDir, String clusterId, int node) {
    NodeStorage.format(dataDir, clusterId, node, List.of());
  }

  /** Deletes what {@link #claim} and the restore made in the folder, and nothing else. */
  public static void abandon(Path dataDir) throws IOException {
    try (DataFolder folder = DataFolder.lock(dataDir)) {
      folder.release();
    }
  }

  /** For a folder that has just been {@linkplain #claim claimed}. */
  public RestoredFolder(Path dataDir, String clusterId, int node, StorageLimits limits) {
    storage =
        NodeStorage.open(dataDir, clusterId, node, false, limits, failure::completeExceptionally);
  }

  /**
   * Makes a shard's store from {@code files}, which hold {@code parts}, and checks every block.
   * Then has {@code adapter} change it.
   */
  public void add(int shard, List<Store.Part> parts, Parts files, Adapter adapter)
      throws IOException {
    Store store = storage.openStore(shard, Runnable::run);
    store.keepFrom(0); // Only a running node knows which keys have had their retention.
    Store.Import arriving = store.beginImport(parts);
    for (int i = 0; i < parts.size(); i++) {
      int part = i;
      try (InputStream in = files.open(part)) {
        while (true) {
          byte[] bytes = in.readNBytes(CHUNK_BYTES);
          if (bytes.length == 0) {
            break;
          }
          await(store, shard, done -> arriving.append(part, bytes, done));
        }
      }
    }
    await(store, shard, arriving::install);
    adapter.adapt(
        store,
        saved ->
            await(
                store,
                shard,
                done -> {
                  var unused = saved.thenRun(() -> done.accept(true));
                }));
  }

  public void saveMap(byte[] map) {
    CompletableFuture<Void> saved = new CompletableFuture<>();
    storage.saveMap(map, () -> saved.complete(null));
    CompletableFuture.anyOf(saved, failure).join();
  }

  /** A store retries for ever on a full disk, which a command must not. */
  private void await(Store store, int shard, Consumer<Consumer<Boolean>> work) throws IOException {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    work.accept(result::complete);
    CompletableFuture<Object> outcome = CompletableFuture.anyOf(result, failure);
    while (store.trouble() == null && !store.damaged()) {
      try {
        if (Boolean.TRUE.equals(outcome.get(1, TimeUnit.SECONDS))) {
          return;
        }
        break;
      } catch (TimeoutException stillWorking) {
        // Look again whether the store is in trouble.
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("The restore was interrupted");
      } catch (ExecutionException e) {
        throw new IOException("Shard " + shard + " can't be restored: " + e.getCause(), e);
      }
    }
    throw new IOException(
        "Shard "
            + shard
            + " can't be restored: its files in the backup are damaged, or the disk is full");
  }

  @Override
  public void close() {
    storage.close();
  }
}
