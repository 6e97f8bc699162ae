package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.journalKey;
import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.Ingestion;
import dev.skald.node.storage.rocks.ManifestCheck;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Whatever happens to a store's files, it gives the rows that were saved, or reports damage. */
class StoreDamageTest {
  /** More tables than RocksDB opens at its start. */
  private static final int ROUNDS = 7;

  private final TestLoop loop = new TestLoop();
  private final Rows model = new Rows();
  @TempDir Path data;
  private Path folder;
  private NodeStorage storage;
  private RocksStore store;
  private long index;

  /** The manifest's length before the last checkpoint. */
  private int lastCheckpointAt;

  enum Harm {
    STORE_DELETED,
    CURRENT_DELETED,
    MANIFEST_DELETED,
    MANIFEST_CUT,
    MANIFEST_LENGTH_FLIPPED,
    MANIFEST_CHECKSUM_FLIPPED,
    TABLE_DELETED,
    TABLE_CUT
  }

  @BeforeEach
  void fill() throws Exception {
    folder = data.resolve("stores/0");
    start(false);
    for (int round = 0; round < ROUNDS; round++) {
      lastCheckpointAt = (int) Files.size(ManifestCheck.in(folder));
      checkpoint();
    }
  }

  @AfterEach
  void stop() {
    storage.close();
  }

  @ParameterizedTest
  @EnumSource
  void openingItAgainUnderItsReplicaFindsTheHarm(Harm harm) throws Exception {
    inflict(harm);
    // A checkpoint that fails has the database opened again.
    Rows rows = nextRows();
    boolean[] failed = {false};
    boolean[] done = {false};
    Store.Changes failsOnce =
        visitor -> {
          if (!failed[0]) {
            failed[0] = true;
            throw new IllegalStateException("the first attempt fails");
          }
          rows.forEachInKeyOrder(visitor);
        };
    store.checkpoint(failsOnce, new Position(1, ++index), 0, () -> done[0] = true);
    loop.pollUntil(() -> done[0] || store.damaged());

    assertThat(store.damaged()).isTrue();
    assertNoWrongRow();
  }

  @ParameterizedTest
  @EnumSource
  void erasingFindsTheHarmOrMendsIt(Harm harm) throws Exception {
    inflict(harm);
    store.upkeep.erase();
    assertNoWrongRow();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "CURRENT_DELETED") // An export has its own.
  void itIsNeverExported(Harm harm) throws Exception {
    inflict(harm);
    assertThat(loop.<Boolean>await(done -> store.export(made -> done.accept(made != null))))
        .isFalse();
    assertThat(store.damaged()).isTrue();
    assertNoWrongRow();
  }

  @Test
  void aStoreThatHasBeenRolledBackKeepsItsLaterTables() throws Exception {
    // With one run in each family, erasing compacts nothing, and so deletes no older table.
    store.upkeep.erase();
    lastCheckpointAt = (int) Files.size(ManifestCheck.in(folder));
    checkpoint();
    List<Path> tables = tables();
    inflict(Harm.MANIFEST_LENGTH_FLIPPED);

    loop.finish(done -> store.export(made -> done.run()));

    assertThat(store.damaged()).isTrue();
    assertThat(tables).allMatch(Files::exists);
  }

  @Test
  void anOnlyCopyThatLacksAnyOneTableDoesNotStart() throws Exception {
    stop();
    for (Path table : tables()) {
      Path away = Files.move(table, data.resolve("away"));
      assertThatThrownBy(() -> start(true), "without %s", table)
          .hasMessageContaining("no peer to repair it");
      stop();
      Files.move(away, table);
    }
    start(true);
    assertAllRows();
  }

  @Test
  void aFailedCheckpointIsWithdrawnWhicheverTableItLacks() throws Exception {
    for (int fromEnd = 0; fromEnd < 3; fromEnd++) {
      Path mark = Ingestion.mark(folder);
      List<Path> before = tables();
      Rows rows = nextRows();
      loop.finish(done -> store.checkpoint(rows, new Position(1, index + 1), 0, done));
      List<Path> added = new ArrayList<>(tables());
      added.removeAll(before);
      stop();
      Files.createFile(mark);
      Files.delete(added.reversed().get(fromEnd));

      start(true);

      assertThat(store.position().index()).isLessThanOrEqualTo(index + 1);
      assertAllRows();
      store.upkeep.erase();
      assertThat(store.damaged()).isFalse();
    }
  }

  @Test
  void filesThatCantBeLookedAtAreNeitherAbsentNorDamaged() throws Exception {
    stop();
    start(false); // Most tables are now not open.
    Path away = Files.move(folder, data.resolve("away"));
    Files.createSymbolicLink(folder, folder); // Every look at it fails, but not with ENOENT.
    Rows rows = nextRows();
    boolean[] done = {false};
    store.checkpoint(rows, new Position(1, ++index), 0, () -> done[0] = true);
    loop.pollUntil(() -> done[0] || store.trouble() != null || store.damaged());

    assertThatThrownBy(this::assertAllRows).isInstanceOf(DamagedException.class);
    assertThat(store.damaged()).isFalse();
    assertThat(store.unreadable()).as("it says so, in case a handler caught that").isTrue();

    Files.delete(folder);
    Files.move(away, folder);
    loop.finish(store::awaitReadable);
    assertThat(done[0]).isTrue();
    assertThat(store.unreadable()).isFalse();
    model.map.putAll(rows.map);
    assertAllRows();
  }

  /** RocksDB itself vouches for the record, since it opens the store. */
  @Test
  void aManifestRecordOfANewTypeIsDamageOnlyIfItFailsItsChecksum() throws Exception {
    stop();
    byte ignorable = (byte) 0xE4;
    CRC32C crc = new CRC32C();
    crc.update(new byte[] {ignorable, 42});
    ByteBuffer record = ByteBuffer.allocate(8).order(ByteOrder.LITTLE_ENDIAN);
    record.putInt(Integer.rotateRight((int) crc.getValue(), 15) + 0xa282ead8);
    record.putShort((short) 1).put(ignorable).put((byte) 42);
    Path manifest = Files.write(ManifestCheck.in(folder), record.array(), APPEND);
    byte[] sound = Files.readAllBytes(manifest);

    flip(manifest, sound.clone(), sound.length - 1);
    assertThatThrownBy(() -> ManifestCheck.requireReadable(folder)).hasMessageContaining("bad");

    Files.write(manifest, sound);
    ManifestCheck.requireComplete(folder);
    start(true);
    assertAllRows();
  }

  private void inflict(Harm harm) throws Exception {
    Path manifest = ManifestCheck.in(folder);
    byte[] bytes = Files.readAllBytes(manifest);
    // The journal's table of the last round, which no compaction takes.
    Path table = tables().reversed().get(2);
    switch (harm) {
      case STORE_DELETED -> Folders.delete(folder);
      case CURRENT_DELETED -> Files.delete(folder.resolve("CURRENT"));
      case MANIFEST_DELETED -> Files.delete(manifest);
      case MANIFEST_CUT -> Files.write(manifest, Arrays.copyOf(bytes, lastCheckpointAt));
      case MANIFEST_LENGTH_FLIPPED -> flip(manifest, bytes, lastCheckpointAt + 5);
      case MANIFEST_CHECKSUM_FLIPPED -> flip(manifest, bytes, lastCheckpointAt);
      case TABLE_DELETED -> Files.delete(table);
      case TABLE_CUT -> Files.write(table, Arrays.copyOf(Files.readAllBytes(table), 100));
    }
  }

  private static void flip(Path file, byte[] bytes, int at) throws IOException {
    bytes[at] ^= 0x40;
    Files.write(file, bytes);
  }

  private void assertAllRows() {
    model.map.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
  }

  private void assertNoWrongRow() {
    try {
      assertAllRows();
    } catch (DamagedException reported) {
      assertThat(store.damaged()).isTrue();
    }
  }

  private void start(boolean onlyCopy) {
    storage =
        NodeStorage.open(
            data, "c", 0, onlyCopy, Rows.limits(16 << 20, 16 << 20), Throwable::printStackTrace);
    store = (RocksStore) storage.openStore(0, loop.loop);
  }

  /** They go to the journal, to a window and to the default family. */
  private Rows nextRows() {
    return new Rows()
        .put(journalKey(1, index), value(Store.NEVER, 100))
        .put(key(2, index), value(50_000, 20))
        .put(key(4, index), value(index, 100));
  }

  private void checkpoint() {
    Rows rows = nextRows();
    loop.finish(done -> store.checkpoint(rows, new Position(1, ++index), 0, done));
    model.map.putAll(rows.map);
  }

  private List<Path> tables() throws IOException {
    return Folders.names(folder).stream()
        .filter(name -> name.endsWith(".sst"))
        .map(folder::resolve)
        .toList();
  }
}
