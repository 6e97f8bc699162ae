package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A bad byte anywhere in a table is found, even while the node has the sound block cached. */
class TableCheckTest {
  private static final int ROWS = 6000;

  /** The filters, the index and the properties follow the rows, and fit in this. */
  private static final int TAIL_BYTES = 12_000;

  enum Kind {
    CHECKPOINTED("fullfilter."),
    COMPACTED("partitionedfilter.");

    final String filterName;

    Kind(String filterName) {
      this.filterName = filterName;
    }
  }

  private final TestLoop loop = new TestLoop();
  @TempDir Path data;
  private NodeStorage storage;
  private RocksStore store;

  @AfterEach
  void stop() {
    storage.close();
  }

  @ParameterizedTest
  @EnumSource
  void checkFindsEveryFlip(Kind kind) throws Exception {
    Path table = cachedTable(kind);
    long size = Files.size(table);
    List<Long> missed = new ArrayList<>();
    for (long at = 0; at < size; at += at < size - TAIL_BYTES ? 997 : 3) {
      flip(table, at);
      if (catchThrowable(() -> storage.scrubber.verify(store)) == null) {
        missed.add(at);
      }
      flip(table, at);
    }
    assertThat(missed).as("flips missed in %d bytes", size).isEmpty();
    storage.scrubber.verify(store);
  }

  @ParameterizedTest
  @EnumSource
  void scrubberFindsDamagedIndex(Kind kind) throws Exception {
    Path table = cachedTable(kind);
    flip(table, startOfIndex(table));

    storage.scrubber.pass();
    loop.finish(done -> store.export(made -> done.run())); // It waits behind the second look.

    assertThat(store.damaged()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void exportRefusesDamagedIndex(Kind kind) throws Exception {
    Path table = cachedTable(kind);
    flip(table, startOfIndex(table));

    Store.Export export = loop.await(store::export);
    int part = export.parts().stream().map(Store.Part::name).toList().indexOf(nameOf(table));
    byte[] bytes = loop.await(done -> export.read(part, 0, 100, done));

    assertThat(bytes).isNull();
    loop.pollUntil(store::damaged);
  }

  @ParameterizedTest
  @EnumSource
  void importRefusesDamagedIndex(Kind kind) throws Exception {
    Path table = cachedTable(kind);
    Store.Export export = loop.await(store::export);
    Store.Import arriving = storage.openStore(1, loop.loop).beginImport(export.parts());
    for (int i = 0; i < export.parts().size(); i++) {
      int part = i;
      int size = (int) export.parts().get(part).size();
      byte[] bytes = loop.await(done -> export.read(part, 0, size, done));
      if (export.parts().get(part).name().equals(nameOf(table))) {
        bytes[startOfIndex(table)] ^= 0x40;
      }
      assertThat(loop.<Boolean>await(done -> arriving.append(part, bytes, done))).isTrue();
    }

    assertThat(loop.<Boolean>await(arriving::install)).isFalse();
  }

  /** Makes a store whose largest table is of that kind, and reads all of it. */
  private Path cachedTable(Kind kind) throws Exception {
    storage =
        NodeStorage.open(
            data, "c", 0, false, Rows.limits(16 << 20, 16 << 20), Throwable::printStackTrace);
    store = (RocksStore) storage.openStore(0, loop.loop);
    Rows rows = new Rows();
    for (int i = 0; i < ROWS; i++) {
      rows.put(key(4, i), value(i, 24));
    }
    loop.finish(done -> store.checkpoint(rows, new Position(1, 1), 0, done));
    if (kind == Kind.COMPACTED) {
      loop.finish(done -> store.checkpoint(rows, new Position(1, 2), 0, done));
      store.upkeep.erase();
    }
    rows.map.forEach((key, value) -> assertThat(store.get(key)).isEqualTo(value));
    Path table =
        store.tables().stream()
            .max(Comparator.comparingLong(t -> t.toFile().length()))
            .orElseThrow();
    assertThat(Files.readString(table, ISO_8859_1)).contains(kind.filterName);
    return table;
  }

  /** A table's last block names the others. Each name is followed by its offset, as a varint. */
  private static int startOfIndex(Path table) throws IOException {
    String text = Files.readString(table, ISO_8859_1);
    String name = "rocksdb.index";
    int offset = 0;
    for (int at = text.lastIndexOf(name) + name.length(), shift = 0; ; at++, shift += 7) {
      offset |= (text.charAt(at) & 127) << shift;
      if (text.charAt(at) < 128) {
        return offset;
      }
    }
  }

  private static String nameOf(Path table) {
    return table.getFileName().toString();
  }

  private static void flip(Path table, long at) throws IOException {
    try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
      file.seek(at);
      int sound = file.read();
      file.seek(at);
      file.write(sound ^ 0x40);
    }
  }
}
