package dev.skald.node.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.sun.management.OperatingSystemMXBean;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Output;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.StorageLimits;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures what clients' keys alone cost one leader and its store: {@code KeysBench FOLDER MILLIONS
 * MEMORY_MIB}. Little memory shows a store whose filters have overflowed.
 */
final class KeysBench {
  private static final int KEYS_A_BATCH = 100;
  private static final int KEYS_A_SECOND = 22_000;
  private static final int KEYS_A_REPORT = 5_000_000;
  private static final int REPEATS = 10_000;
  private static final boolean OVERLAP = !Boolean.getBoolean("oneByOne");

  /** The keys' share of a checkpoint, on a node of 4 GiB. */
  private static final int CHECKPOINT_BYTES = 10 << 20;

  private static final Duration DAY = Duration.ofDays(1);

  private final TestLoop loop = new TestLoop();
  private final Store store;
  private final CommittedState state;
  private final Rows rows;
  private long keys;

  private KeysBench(NodeStorage storage) {
    store = storage.openStore(0, loop.loop);
    state = new CommittedState(store);
    rows = new Rows(state, Format::newest);
  }

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "bench");
    StorageLimits limits =
        new StorageLimits(Long.parseLong(args[2]) << 20, 512, 1L << 30, DAY, DAY, false);
    try (NodeStorage storage =
        NodeStorage.open(folder, "bench", 0, false, limits, Throwable::printStackTrace)) {
      KeysBench bench = new KeysBench(storage);
      while (bench.keys < 1e6 * Double.parseDouble(args[1])) {
        bench.report();
      }
      long stored =
          ((RocksStore) bench.store).tables().stream().mapToLong(t -> t.toFile().length()).sum();
      System.out.printf(
          "%d bytes written and %d stored for each key%n",
          StorageBench.ioWritten() / bench.keys, stored / bench.keys);
    } finally {
      Folders.delete(folder);
    }
  }

  private void report() {
    long process = processNanos();
    long own = ownNanos();
    for (int i = 0; i < KEYS_A_REPORT / KEYS_A_BATCH; i++) {
      batch();
    }
    own = ownNanos() - own;
    long others = processNanos() - process - own;
    long repeats = ownNanos();
    for (int i = 0; i < REPEATS; i++) {
      rows.require(keyOf(Math.floorMod(Bytes.mix(keys + i), keys)), Row.Raw::read);
    }
    System.out.printf(
        "%,d keys: the loop %.2f us, other threads %.2f us; a repeat %.1f us%n",
        keys,
        own / 1e3 / KEYS_A_REPORT,
        others / 1e3 / KEYS_A_REPORT,
        (ownNanos() - repeats) / 1e3 / REPEATS);
  }

  private void batch() {
    long time = keys * 1000 / KEYS_A_SECOND;
    List<Key> next = new ArrayList<>(KEYS_A_BATCH);
    for (int i = 0; i < KEYS_A_BATCH; i++) {
      next.add(keyOf(keys + i));
    }
    for (int i = 0; i < KEYS_A_BATCH; i++, keys++) {
      if (OVERLAP && i % Rows.READ_AHEAD == 0) {
        rows.readAhead(next.subList(i, Math.min(KEYS_A_BATCH, i + Rows.READ_AHEAD)));
      }
      Key key = next.get(i);
      if (rows.get(key, Row.Raw::read) != null) {
        throw new AssertionError("a new key was found");
      }
      // An expiry, two hashes, and 25 bytes that vary little.
      Output value = new Output(49).i64(time + DAY.toMillis()).i64(Bytes.mix(keys));
      value.raw(new byte[10]).i64(Bytes.mix(-keys)).raw(new byte[7]).i64(keys);
      rows.append(key, new Row.Raw(value.finish()));
    }
    state.apply(new Position(1, rows.batch()), rows.seal(time));
    if (state.unsavedBytes() > CHECKPOINT_BYTES) {
      loop.runUntil(() -> state.unsavedBytes() == 0 || state.checkpoint(index -> {}));
    }
    store.expire(time);
    rows.committed();
    loop.runUntil(loop.tasks::isEmpty);
  }

  private static Key keyOf(long number) {
    long customer = Math.floorMod(Bytes.mix(number), 200_000);
    byte[] name = ("customer/c" + customer + "/e" + number).getBytes(US_ASCII);
    return Key.of(
        Table.CLIENT_KEY.key(5 + name.length).i32((int) Bytes.mix(customer) >>> 2).raw(name));
  }

  private static long ownNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long processNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }
}
