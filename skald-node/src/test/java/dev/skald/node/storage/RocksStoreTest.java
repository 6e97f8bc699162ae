package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.journalKey;
import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.Position;
import dev.skald.core.port.Storage;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.Database;
import dev.skald.node.storage.rocks.Ingestion;
import dev.skald.node.storage.rocks.ManifestCheck;
import dev.skald.node.storage.rocks.RocksSettings;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class RocksStoreTest extends StoreContract {
  @TempDir Path data;
  private NodeStorage storage;
  private boolean onlyCopy;

  @Override
  Storage start() {
    stop();
    storage =
        NodeStorage.open(
            data, "c", 0, onlyCopy, Rows.limits(16 << 20, 16 << 20), Throwable::printStackTrace);
    return storage;
  }

  @Override
  void damage() throws IOException {
    stop();
    Path largest = tables().stream().max(Comparator.comparingLong(p -> p.toFile().length())).get();
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);
    restart();
  }

  @AfterEach
  void stop() {
    if (storage != null) {
      storage.close();
    }
  }

  /** A new leader makes dozens of such scans, on its loop. */
  @Test
  @EnabledOnOs(OS.LINUX)
  void aScanReadsNoLargeRowOfEachCheckpointFromOutsideItsRange() throws IOException {
    for (int i = 0; i < 20; i++) {
      Rows rows = new Rows().put(key(0, 0), value(i, 100)).put(key(15, i), value(i, 1_000_000));
      save(store, rows, 0);
    }
    long before = bytesReadByThisThread();

    for (int table = 4; table < 15; table++) {
      store.scan(new byte[] {(byte) table}, new byte[] {(byte) (table + 1)}, (key, value) -> true);
    }

    assertThat(bytesReadByThisThread() - before).isLessThan(3_000_000);
  }

  private static long bytesReadByThisThread() throws IOException {
    String rchar = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
    return Long.parseLong(rchar.substring("rchar: ".length()));
  }

  @Test
  void aMissingFileEmptiesTheStoreUnlessItIsTheOnlyCopy() throws IOException {
    for (String name : List.of("CURRENT", ".sst")) {
      fill();
      stop();
      Path folder = data.resolve("stores/0");
      Files.delete(name.equals("CURRENT") ? folder.resolve(name) : tables().getFirst());
      onlyCopy = true;
      assertThatThrownBy(this::restart).hasMessageContaining("no peer to repair it");
      onlyCopy = false;
      restart();
      assertThat(store.position()).isEqualTo(Position.NONE);
      assertThat(data.resolve("stores/0.damaged")).isNotEmptyDirectory();
    }
  }

  @Test
  void aCheckpointWhoseManifestCouldNotBeSyncedIsWithdrawnAtTheNextStart() throws IOException {
    Position before = leaveAFailedIngestion();
    onlyCopy = true;

    restart();

    assertThat(store.position()).isEqualTo(before);
    assertThat(store.get(key(4, 7))).isEqualTo(value(7, 100));
    assertThat(store.get(key(5, 1))).isNull();
    save(store, new Rows().put(key(5, 1), value(2, 8)), 0);
    restart();
    assertThat(store.get(key(5, 1))).isEqualTo(value(2, 8));
    assertThat(Folders.names(data.resolve("stores/0"))).noneMatch(n -> n.startsWith("INGESTING"));
  }

  @Test
  void aFailedCheckpointDoesNotExcuseAnotherMissingTable() throws Exception {
    leaveAFailedIngestion();
    Files.delete(tables().getFirst());
    Path manifest = ManifestCheck.in(data.resolve("stores/0"));
    byte[] before = Files.readAllBytes(manifest);
    onlyCopy = true;

    assertThatThrownBy(this::restart).hasMessageContaining("no peer to repair it");

    assertThat(manifest).hasBinaryContent(before);
  }

  /** Leaves the mark, and a record whose table is deleted. Gives the position before them. */
  private Position leaveAFailedIngestion() throws IOException {
    fill();
    Position before = store.position();
    Path folder = data.resolve("stores/0");
    Ingestion.mark(folder);
    List<String> marks =
        Folders.names(folder).stream().filter(n -> n.startsWith("INGESTING")).toList();
    save(store, new Rows().put(key(5, 1), value(1, 8)), 0);
    stop();
    Files.createFile(folder.resolve(marks.getFirst()));
    Files.delete(tables().getLast());
    return before;
  }

  @Test
  void aManifestThatWouldHangRocksDbIsDamage() throws IOException {
    fill();
    stop();
    Path folder = data.resolve("stores/0");
    Path manifest = folder.resolve(Files.readString(folder.resolve("CURRENT")).strip());
    byte[] bytes = Files.readAllBytes(manifest);
    int secondRecord = 7 + (bytes[4] & 0xFF);
    bytes[secondRecord + 6] ^= 4;
    Files.write(manifest, bytes);
    restart();
    assertThat(store.position()).isEqualTo(Position.NONE);
    assertThat(data.resolve("stores/0.damaged")).isNotEmptyDirectory();
  }

  @Test
  void anInstallCutShortByACrashIsFinishedAtTheNextStart() throws IOException {
    fill();
    stop();
    Files.move(data.resolve("stores/0"), data.resolve("stores/1.next"));
    restart();
    assertThat(peer.get(key(4, 7))).isEqualTo(value(7, 100));
  }

  @Test
  void aSnapshotMayNameOnlyAStoresFiles() {
    Store.Import arriving = store.beginImport(List.of(new Store.Part("../../stray", 1)));
    assertThat(loop.<Boolean>await(done -> arriving.append(0, new byte[1], done))).isFalse();
    assertThat(loop.<Boolean>await(arriving::install)).isFalse();
    assertThat(data.resolve("stray")).doesNotExist();
    assertThat(loop.<Boolean>await(store.beginImport(List.of())::install)).isFalse();
  }

  @Test
  void aCheckpointThatCantBeWrittenIsTriedUntilItCan() throws Exception {
    Path scratch = data.resolve("scratch");
    Files.delete(scratch);
    Files.createFile(scratch);
    boolean[] done = {false};
    Rows rows = new Rows().put(key(4, 1), value(1, 8));
    store.checkpoint(rows, new Position(1, 1), 0, () -> done[0] = true);
    for (int waits = 0; waits < 6000 && store.trouble() == null; waits++) {
      Thread.sleep(10);
    }
    assertThat(store.trouble()).contains("can't be written");
    Files.move(scratch, data.resolve("obstacle"));
    Files.createSymbolicLink(scratch, Files.createDirectory(data.resolve("room")));
    loop.runUntil(() -> done[0]);
    assertThat(store.trouble()).isNull();
    assertThat(store.get(key(4, 1))).isNotNull();
  }

  @Test
  void aQuietShardsJournalFilesAreJoinedAndStillExpire() throws IOException {
    for (int round = 0; round < 100; round++) {
      Rows rows = new Rows().put(journalKey(1, round), value(1000 + round, 100));
      save(store, rows.put(journalKey(2, round), value(NEVER, 100)), 0);
    }
    stop();
    assertThat(tables()).hasSizeLessThan(120);
    restart();
    save(store, new Rows(), 1050);
    assertThat(store.get(journalKey(1, 50))).isNotNull();
    save(store, new Rows(), 2000);
    for (int round = 0; round < 100; round++) {
      assertThat(store.get(journalKey(1, round))).isNull();
      assertThat(store.get(journalKey(2, round))).isNotNull();
    }
  }

  @Test
  void losingTheScratchFolderIsNoDamage() throws IOException {
    fill();
    Folders.delete(data.resolve("scratch"));
    save(store, new Rows().put(key(5, 1), value(1, 8)), 0);
    assertThat(store.damaged()).isFalse();
    assertThat(store.get(key(5, 1))).isEqualTo(value(1, 8));
  }

  @Test
  void aTableThatGoesMissingUnderAnOpenStoreIsDamage() throws IOException {
    fill();
    Files.delete(tables().getFirst());
    for (int tries = 0; tries < 2; tries++) {
      assertThat(loop.<Boolean>await(done -> store.export(made -> done.accept(made != null))))
          .isFalse();
    }
    assertThat(store.damaged()).isTrue();
  }

  @Test
  void losingACheckpointsFilesWhileItIsBuiltIsNoDamage() {
    fill();
    Rows rows = new Rows().put(key(5, 1), value(1, 8));
    boolean[] swept = {false};
    Store.Changes changes =
        visitor -> {
          rows.forEachInKeyOrder(visitor);
          if (!swept[0]) {
            swept[0] = true;
            Folders.deleteScratch(data.resolve("scratch"));
          }
        };
    Position next = new Position(store.position().term(), store.position().index() + 1);
    loop.finish(done -> store.checkpoint(changes, next, 0, done));
    assertThat(store.damaged()).isFalse();
    assertThat(store.get(key(5, 1))).isEqualTo(value(1, 8));
  }

  @Test
  void scrubbingFindsDamageThatNothingReads() throws IOException {
    fill();
    storage.scrubber.pass();
    save(store, new Rows(), 0);
    assertThat(store.damaged()).isFalse();

    damage();
    assertThat(store.damaged()).isFalse();
    storage.scrubber.pass();
    loop.finish(done -> store.export(made -> done.run())); // It waits behind the second look.
    assertThat(store.damaged()).isTrue();
  }

  @Test
  void everyRowIsFoundWhileTheKeyFilterIsRebuilt() {
    Rows rows = new Rows();
    for (int i = 0; i < 70_000; i++) {
      rows.put(key(4, i), value(i, 8));
    }
    save(store, rows, 0);
    restart();
    for (int round = 0; round < 4; round++) {
      Rows more = new Rows().put(key(0, round), value(round, 8));
      save(store, more, 0);
      rows.map.putAll(more.map);
      assertThat(rows.map.keySet()).allMatch(key -> store.get(key) != null);
    }
  }

  @Test
  void anyNumberOfExpiredKeysGoesAtOnce() throws IOException {
    for (int round = 0; round < 3; round++) {
      Rows rows = new Rows();
      for (int i = 0; i < 150_000; i++) {
        rows.put(key(2, round * 150_000L + i), value(1000 + round * WINDOW, 16));
      }
      save(store, rows, round * WINDOW);
      assertThat(rows.map.keySet()).allMatch(key -> store.get(key) != null);
    }
    save(store, new Rows(), 3 * WINDOW);
    Path folder = data.resolve("stores/0");
    ErasureTest.await(
        () -> Arrays.stream(folder.toFile().listFiles()).mapToLong(File::length).sum() < 1 << 20);
  }

  @Test
  void rowsThatTheFirstFormatKeptWithTheOthersMoveIntoWindowsAndExpire() throws Exception {
    Rows old = new Rows().put(key(3, -1), value(NEVER, 8));
    for (int i = 0; i < 6000; i++) {
      old.put(key(2 + i % 2, i), value(i % 3 == 0 ? 500 : 90_000, 1000));
    }
    stop();
    try (RocksSettings settings = new RocksSettings(Rows.limits(0, 0));
        Database database = new Database(data.resolve("stores/0"), settings, Database.Mode.WRITE)) {
      database.rocks.put(Database.positionKey(), Database.encode(1, new Position(1, ++index)));
      for (Map.Entry<byte[], byte[]> row : old.map.entrySet()) {
        database.rocks.put(row.getKey(), row.getValue());
      }
    }
    restart();
    for (int second = 1; second <= 3; second++) {
      store.expire(1000L * second);
      save(store, new Rows(), 0);
      old.map.values().removeIf(value -> Bytes.getLong(value, 0) == 500);
      old.map.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
    }
    save(store, new Rows(), 4 * WINDOW);
    assertThat(store.get(key(3, -1))).isNotNull();
    for (int i = 0; i < 6000; i++) {
      assertThat(store.get(key(2 + i % 2, i))).isNull();
    }
  }

  @Test
  void aRowReadAheadIsNotGivenOnceACheckpointHasChangedIt() {
    fill();
    List<byte[]> keys = List.of(key(4, 1), key(4, 2), key(2, 1));
    loop.finish(done -> assertThat(store.prefetch(keys, done)).isTrue());
    assertThat(store.get(key(2, 1))).isEqualTo(value(5000, 20));
    save(store, new Rows().put(key(4, 1), null), 0);
    assertThat(store.get(key(4, 1))).isNull();

    // The read ends before the checkpoint, but the loop hears of it afterwards.
    store.prefetch(keys, () -> {});
    ErasureTest.await(() -> !loop.tasks.isEmpty());
    Runnable late = loop.tasks.remove();
    save(store, new Rows().put(key(4, 2), value(9, 8)), 0);
    late.run();
    assertThat(store.get(key(4, 2))).isEqualTo(value(9, 8));
  }

  @Test
  void aStoreKeepsToItsShareOfOpenFiles() throws IOException {
    int files = 3 * Rows.FILES;
    for (int retention = 0; retention < files; retention++) {
      save(store, new Rows().put(journalKey(retention, 1), value(NEVER, 100)), 0);
      assertThat(store.get(journalKey(retention, 1))).isNotNull();
    }
    Path folder = data.toRealPath().resolve("stores/0");
    int open = 0;
    for (File descriptor : new File("/proc/self/fd").listFiles()) {
      open += descriptor.getCanonicalFile().toPath().startsWith(folder) ? 1 : 0;
    }
    assertThat(open).isBetween(1, Rows.FILES + 8);
  }

  @Test
  void aFullWindowBecomesOneCompressedRun() {
    for (int round = 0; round < 4; round++) {
      Rows rows = new Rows();
      for (int i = 0; i < 1000; i++) {
        rows.put(key(2, round * 1000 + i), Arrays.copyOf(value(4 * WINDOW, 8), 1000));
      }
      save(store, rows, 0);
    }
    store.expire(2 * WINDOW);
    File folder = data.resolve("stores/0").toFile();
    ErasureTest.await(
        () -> Arrays.stream(folder.listFiles()).mapToLong(File::length).sum() < 1 << 20);
    assertThat(store.get(key(2, 7))).hasSize(1000);
  }

  private List<Path> tables() throws IOException {
    Path folder = data.resolve("stores/0");
    return Folders.names(folder).stream()
        .filter(n -> n.endsWith(".sst"))
        .map(folder::resolve)
        .toList();
  }
}
