package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A folder that is renamed under its node has lost nothing, and that can strike every node. */
class MovedFolderTest {
  private final TestLoop loop = new TestLoop();
  private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
  @TempDir Path temp;
  private Path data;
  private NodeStorage storage;
  private RocksStore store;

  @BeforeEach
  void start() {
    data = temp.resolve("data");
    open();
    store = (RocksStore) storage.openStore(0, loop.loop);
    loop.finish(done -> save(1, done));
  }

  @AfterEach
  void stop() {
    storage.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "data/stores"})
  void aStoreWaitsForItsFolderToComeBack(String folder) throws IOException {
    Path away = Files.move(temp.resolve(folder), temp.resolve("away"));
    CompletableFuture<Void> saved = new CompletableFuture<>();
    save(2, () -> saved.complete(null));
    ErasureTest.await(() -> store.trouble() != null || store.damaged());
    assertThat(store.damaged()).isFalse();

    Files.move(away, temp.resolve(folder));
    loop.runUntil(saved::isDone);
    assertThat(store.get(key(4, 1))).isEqualTo(value(1, 100));
    assertThat(store.get(key(4, 2))).isEqualTo(value(2, 100));
    assertThat(fatal).isNotDone();
  }

  @Test
  void nothingIsTakenForAbsentWhileTheDataFolderIsAway() throws IOException {
    storage.close();
    open();
    Path away = Files.move(data, temp.resolve("away"));
    assertThatThrownBy(() -> storage.openStore(0, loop.loop)).hasMessageContaining("renamed");
    assertThatThrownBy(storage::loadMap).hasMessageContaining("renamed");

    Files.move(away, data);
    assertThat(storage.openStore(0, loop.loop).get(key(4, 1))).isEqualTo(value(1, 100));
    assertThat(storage.loadMap()).isNull();
  }

  @Test
  void aStoreThatComesBackAfterItWasDiscardedIsSetAside() throws IOException {
    Path folder = data.resolve("stores/0");
    List<String> files = Folders.names(folder);
    Path away = Files.move(folder, temp.resolve("away"));
    loop.finish(store::discard);
    Files.move(away, folder);

    loop.finish(done -> save(2, done));

    assertThat(store.get(key(4, 1))).isNull();
    assertThat(Folders.names(data.resolve("stores/0.damaged")))
        .containsAll(files.stream().filter(name -> name.endsWith(".sst")).toList());
  }

  @Test
  void aNodeHaltsOnceAnotherDataFolderHasTakenItsPath() throws Exception {
    Path other = temp.resolve("other");
    NodeStorage.format(other, "c", 0, List.of(0));
    Files.move(data, temp.resolve("away"));
    Files.move(other, data);

    assertThat(fatal.get(60, SECONDS)).hasMessageContaining("is no longer the one");
  }

  @ParameterizedTest
  @ValueSource(strings = {"log", "stores"})
  void aNodeHaltsOnceAVolumeAppearsInItsDataFolder(String folder) throws Exception {
    Files.move(data.resolve(folder), temp.resolve("away"));
    Files.createDirectory(data.resolve(folder));

    assertThat(fatal.get(60, SECONDS)).hasMessageContaining("is no longer the one");
  }

  @Test
  void anArrivingSnapshotDoesNotMakeTheDataFolderAgain() throws IOException {
    Store.Import arriving = store.beginImport(List.of(new Store.Part("1.sst", 1)));
    Files.move(data, temp.resolve("away"));

    CompletableFuture<Boolean> written = new CompletableFuture<>();
    arriving.append(0, new byte[1], written::complete);
    loop.runUntil(written::isDone);

    assertThat(data).doesNotExist();
    assertThat(written).isCompletedWithValue(false);
  }

  private void open() {
    storage =
        NodeStorage.open(data, "c", 0, false, Rows.limits(16 << 20, 16 << 20), fatal::complete);
  }

  private void save(long index, Runnable done) {
    store.checkpoint(
        new Rows().put(key(4, index), value(index, 100)), new Position(1, index), 0, done);
  }
}
