package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.node.storage.rocks.FilterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A real store's appended rows, through the merges of their index. */
class KeyBlocksTest {
  /** A window that is full at 37,500. */
  private static final long EXPIRY = 100_000;

  private final TestLoop loop = new TestLoop();
  @TempDir Path data;
  private NodeStorage storage;
  private RocksStore store;
  private long index;
  private long time;

  @BeforeEach
  void start() {
    start(64 << 20);
  }

  private void start(long memory) {
    storage =
        NodeStorage.open(
            data, "c", 0, false, Rows.limits(memory, 16 << 20), Throwable::printStackTrace);
    store = (RocksStore) storage.openStore(0, loop.loop);
  }

  @AfterEach
  void stop() {
    storage.close();
  }

  @Test
  void keysWithOneHashKeepTheirOwnValuesThroughAMerge() {
    List<byte[]> keys = IntStream.range(0, 400).mapToObj(KeyBlocksTest::colliding).toList();
    assertThat(keys.stream().map(key -> Bytes.hash(key, 0, key.length)).distinct()).hasSize(1);
    for (int round = 0; round < 10; round++) {
      Rows rows = new Rows().append(keys.getFirst(), value(EXPIRY + round, 20));
      for (int i = 30 * round + 1; i <= 30 * round + 30; i++) {
        rows.append(keys.get(i), value(EXPIRY + i, 500));
      }
      save(rows);
      tidy();
    }

    assertThat(store.get(keys.getFirst())).isEqualTo(value(EXPIRY + 9, 20));
    for (int i = 1; i < keys.size(); i++) {
      assertThat(store.get(keys.get(i))).isEqualTo(i <= 300 ? value(EXPIRY + i, 500) : null);
    }
  }

  /** Its second word cancels what its first has done to the hash. */
  private static byte[] colliding(int number) {
    long first = (long) Store.APPENDED_TABLE << 56 | number;
    return new Output(16).i64(first).i64(Bytes.mix(16 ^ first)).toBytes();
  }

  @Test
  void aQuietShardKeepsFewFilesAndAReaderMissesNoKeyMeanwhile() {
    append(0, 1);
    AtomicBoolean over = new AtomicBoolean();
    CompletableFuture<Void> reader =
        CompletableFuture.runAsync(
            () -> {
              while (!over.get()) {
                assertThat(store.live.get(key(2, 0))).isEqualTo(valueOf(0));
              }
            },
            task -> new Thread(task).start());
    for (int i = 1; i < 33; i++) {
      append(i, i + 1);
      tidy();
    }
    over.set(true);
    reader.join();

    assertThat(store.live.current().rocks.getLiveFilesMetaData())
        .filteredOn(file -> file.columnFamilyName()[0] == 'k')
        .hasSizeLessThan(20);
    assertHasOnly(33, 1);
  }

  @Test
  void aLongMergeSurvivesARestartAndNewRunsAndLeavesNoScratch() {
    append(0, 3);
    append(3, 1_200_000);
    time = 40_000;
    tidy();
    assertThat(data.resolve("scratch")).isNotEmptyDirectory();
    stop();
    start();
    tidy();
    append(1_200_000, 1_240_000);
    for (int round = 0; round < 4; round++) {
      assertHasOnly(1_240_000, 997);
      tidy();
    }

    assertThat(store.live.current().rocks.getLiveFilesMetaData())
        .as("the files of the index")
        .filteredOn(file -> file.smallestKey()[0] == (byte) 0xFD)
        .hasSize(1);
    assertThat(data.resolve("scratch")).isEmptyDirectory();
  }

  @Test
  void aFilterThatIsLearnedAgainHasEveryKeyAndAStoreNeedsNone() throws IOException {
    save(new Rows().put(key(2, 0), valueOf(0)));
    append(1, 1_100_000);
    for (long memory : List.of(64L << 20, 0L)) {
      stop();
      Files.deleteIfExists(data.resolve("stores/0/" + FilterFile.NAME));
      start(memory);
      for (int round = 0; round < 3; round++) {
        assertHasOnly(1_100_000, 997);
        tidy();
      }
      assertThat(IntStream.range(-100, 0).filter(i -> store.live.rulesOut(key(2, i))).count())
          .isBetween(memory > 0 ? 90L : 0, memory > 0 ? 100L : 0);
    }
  }

  @Test
  void keysAreFoundInTheirLatestRunsAsTheFilterGrows() {
    for (int round = 0; round < 12; round++) {
      append(30_000 * round, 30_000 * (round + 1));
      save(new Rows().append(key(2, -1), valueOf(round)));
      tidy();
      assertHasOnly(30_000 * (round + 1), 97);
      assertThat(store.get(key(2, -1))).isEqualTo(valueOf(round));
      byte[][] keys =
          IntStream.range(-100, 100).mapToObj(i -> key(2, 293L * i)).toArray(byte[][]::new);
      boolean[] absent = store.rulesOut(keys);
      assertThat(Arrays.copyOfRange(absent, 0, 100)).contains(true);
      assertThat(Arrays.copyOfRange(absent, 100, 200)).containsOnly(false);
    }
  }

  @Test
  void damageToABlockNeverPassesForAnAbsentKey() throws IOException {
    append(0, 5000);
    Path largest =
        store.tables().stream().max(Comparator.comparingLong(p -> p.toFile().length())).get();
    stop();
    byte[] bytes = Files.readAllBytes(largest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(largest, bytes);
    start();

    assertThatThrownBy(() -> assertHasOnly(5000, 1)).isInstanceOf(DamagedException.class);
    assertThat(store.damaged()).isTrue();
  }

  private static byte[] valueOf(int number) {
    return new Output(12).i64(EXPIRY).i32(number).toBytes();
  }

  private void assertHasOnly(int keys, int step) {
    for (int i = keys + 20 * step; i >= 0; i -= i < 5 + step ? 1 : step) {
      assertThat(store.get(key(2, i))).isEqualTo(i < keys ? valueOf(i) : null);
    }
  }

  private void append(int from, int to) {
    save(
        new Store.Changes() {
          @Override
          public void forEachInKeyOrder(Store.ChangeVisitor visitor) {}

          @Override
          public void forEachAppended(Store.ChangeVisitor visitor) {
            for (int i = from; i < to; i++) {
              byte[] row = Arrays.copyOf(key(2, i), 25);
              System.arraycopy(valueOf(i), 0, row, 13, 12);
              visitor.visit(row, 0, 13, 13, 12);
            }
          }
        });
  }

  private void save(Store.Changes changes) {
    loop.finish(done -> store.checkpoint(changes, new Position(1, ++index), time, done));
  }

  /** Waits for one round of upkeep, behind a checkpoint that is too old to do anything. */
  private void tidy() {
    time += 1000;
    store.expire(time);
    loop.finish(done -> store.checkpoint(new Rows(), Position.NONE, time, done));
  }
}
