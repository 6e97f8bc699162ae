package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Position;
import dev.skald.node.storage.rocks.FilterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FilterFileTest {
  /** More than one checkpoint learns. */
  private static final int MANY = 70_000;

  @TempDir Path data;
  private final TestLoop loop = new TestLoop();
  private final List<byte[]> stored = new ArrayList<>();
  private NodeStorage storage;
  private RocksStore store;
  private Path file;

  @BeforeEach
  void fill() {
    file = data.resolve("stores/0").resolve(FilterFile.NAME);
    start();
    add(4, MANY);
    add(4, 100);
  }

  @AfterEach
  void stop() {
    storage.close();
  }

  @Test
  void filtersWorkStraightAfterARestart() {
    for (int round = 0; round < 2; round++) {
      add(2, 100);
      add(4, 100);
      stop();
      start();

      assertThat(stored).noneMatch(store.live::rulesOut);
      assertThat(absentRuledOut(2)).isGreaterThan(950);
      assertThat(absentRuledOut(4)).isGreaterThan(950);
    }
  }

  @Test
  void aFileThatIsOldCutOrDamagedHidesNoRow() throws IOException {
    for (int fault = 0; fault < 3; fault++) {
      byte[] old = Files.readAllBytes(file);
      add(4, 100);
      stop();
      byte[] whole = Files.readAllBytes(file);
      byte[] damaged = whole.clone();
      Arrays.fill(damaged, 100, 200, (byte) 0);
      Files.write(file, List.of(old, Arrays.copyOf(whole, whole.length - 50), damaged).get(fault));
      start();

      assertThat(absentRuledOut(4)).isZero();
      add(4, 1);
      assertThat(stored).noneMatch(store.live::rulesOut);
      assertThat(absentRuledOut(4)).isGreaterThan(950);
    }
  }

  @Test
  void deletedKeysLeaveTheFileAtTheErasersPassWhileTheFilterGoesOnWorking() {
    List<byte[]> deleted = stored.subList(0, 1000);
    List<byte[]> kept = stored.subList(1000, MANY);
    Rows deletions = new Rows();
    deleted.forEach(key -> deletions.put(key, null));
    save(deletions);

    assertThat(store.upkeep.erase()).isTrue();
    assertThat(file).doesNotExist();
    save(new Rows());
    assertThat(kept).noneMatch(store.live::rulesOut);
    assertThat(absentRuledOut(4)).isGreaterThan(950);
    save(new Rows());
    stop();
    start();

    assertThat(kept).noneMatch(store.live::rulesOut);
    assertThat(deleted.stream().filter(store.live::rulesOut).count()).isGreaterThan(950);
  }

  private void start() {
    storage =
        NodeStorage.open(
            data, "c", 0, false, Rows.limits(16 << 20, 16 << 20), Throwable::printStackTrace);
    store = (RocksStore) storage.openStore(0, loop.loop);
    save(new Rows());
  }

  private void add(int table, int count) {
    Rows rows = new Rows();
    for (int i = 0; i < count; i++) {
      stored.add(key(table, stored.size()));
      rows.put(stored.getLast(), value(1000, 8));
    }
    save(rows);
  }

  private void save(Rows rows) {
    Position next = new Position(1, store.position().index() + 1);
    loop.finish(done -> store.checkpoint(rows, next, 0, done));
  }

  private long absentRuledOut(int table) {
    return IntStream.range(-1000, 0).filter(i -> store.live.rulesOut(key(table, i))).count();
  }
}
