package dev.skald.node.storage;

import static dev.skald.node.storage.StorageBench.cpuNanos;
import static dev.skald.node.storage.StorageBench.ownNanos;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.port.Position;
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
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Measures what checkouts' rows cost a leader and three stores: {@code RowsBench FOLDER MILLIONS
 * WALLETS}. It plays one of nine shards, on nodes of 4 GiB.
 */
final class RowsBench {
  private static final int CHECKOUTS_A_BATCH = 16;
  private static final int CHECKOUTS_A_REPORT = 500_000;
  private static final int CHECKPOINT_BYTES = Integer.getInteger("checkpoint", 24) << 20;
  private static final Duration DAY = Duration.ofDays(1);

  private final SplittableRandom random = new SplittableRandom(1);
  private final TestLoop loop = new TestLoop();
  private final List<CommittedState> replicas;
  private final Rows rows;
  private final int wallets;

  /** It compresses about as well as real rows do. */
  private final byte[] text;

  private long checkouts;

  private RowsBench(NodeStorage storage, int wallets) {
    this.wallets = wallets;
    replicas =
        IntStream.range(0, 3)
            .mapToObj(number -> new CommittedState(storage.openStore(number, loop.loop)))
            .toList();
    rows = new Rows(replicas.getFirst(), Format::newest, 24 << 20);
    StringBuilder lines = new StringBuilder();
    while (lines.length() < 1 << 16) {
      lines.append("{\"item\":\"item-%d\",\"units\":1}".formatted(random.nextInt(100_000_000)));
    }
    text = lines.toString().getBytes(US_ASCII);
  }

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "bench");
    StorageLimits limits = new StorageLimits(300 << 20, 512, 1L << 30, DAY, DAY, false);
    try (NodeStorage storage =
        NodeStorage.open(folder, "bench", 0, false, limits, Throwable::printStackTrace)) {
      RowsBench bench = new RowsBench(storage, Integer.parseInt(args[2]));
      while (bench.checkouts < 1e6 * Double.parseDouble(args[1])) {
        bench.report();
      }
      System.out.printf(
          "in all: the loops %.2f us, other threads %.2f us, %d bytes written to a store%n",
          ownNanos() / 1e3 / bench.checkouts,
          (cpuNanos() - ownNanos()) / 1e3 / bench.checkouts,
          StorageBench.ioWritten() / 3 / bench.checkouts);
    } finally {
      Folders.delete(folder);
    }
  }

  private void report() {
    long process = cpuNanos();
    long own = ownNanos();
    for (int i = 0; i < CHECKOUTS_A_REPORT / CHECKOUTS_A_BATCH; i++) {
      batch();
    }
    own = ownNanos() - own;
    System.out.printf(
        "%,d checkouts: the loops %.2f us, other threads %.2f us%n",
        checkouts,
        own / 1e3 / CHECKOUTS_A_REPORT,
        (cpuNanos() - process - own) / 1e3 / CHECKOUTS_A_REPORT);
  }

  private void batch() {
    for (int i = 0; i < CHECKOUTS_A_BATCH; i++) {
      checkout(checkouts++);
    }
    Key block = Key.of(Table.JOURNAL.key().i32(1).i64(rows.batch()));
    rows.insert(block, value(500 * CHECKOUTS_A_BATCH));
    Position position = new Position(1, rows.batch());
    byte[] entry = rows.seal(0);
    for (CommittedState replica : replicas) {
      replica.apply(position, entry);
      if (replica.unsavedBytes() > CHECKPOINT_BYTES) {
        loop.runUntil(() -> replica.unsavedBytes() == 0 || replica.checkpoint(index -> {}));
      }
    }
    rows.committed();
    loop.runUntil(loop.tasks::isEmpty);
  }

  private void checkout(long number) {
    Key id = key(Table.USED_NAME, 0, number, 0);
    rows.get(id, Row.Raw::read);
    rows.put(id, Row.Raw.EMPTY);
    for (int line = 0; line < 2 + number % 2; line++) {
      turn(1, (long) Math.pow(1100, random.nextDouble()), 50);
    }
    turn(2, random.nextInt(wallets), 45);
    turn(3, number, 150);
    rows.put(key(Table.SAGA, 0, number, 20), value(110));
  }

  private void turn(int type, long number, int size) {
    Key key = key(Table.OBJECT, type, number, 12);
    rows.get(key, Row.Raw::read);
    rows.put(key, value(size));
  }

  private Key key(Table table, int type, long number, int padding) {
    Output key = table.key(17 + padding).i32((int) Bytes.mix(4 * number + type) >>> 2);
    return Key.of(key.raw(text, 0, padding).i32(type).i64(number));
  }

  private Row value(int size) {
    byte[] value = new byte[size];
    System.arraycopy(text, random.nextInt(text.length - size), value, 0, size);
    Bytes.setLong(value, 0, DAY.toMillis());
    return new Row.Raw(value);
  }
}
