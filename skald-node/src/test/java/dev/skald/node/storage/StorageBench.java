package dev.skald.node.storage;

import com.sun.management.OperatingSystemMXBean;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.rocks.StorageLimits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/** Measures the log or a store alone: {@code StorageBench log|store FOLDER [ROUNDS [LIFETIME]]}. */
final class StorageBench {
  private static final int SHARDS = 12;
  private static final int ROWS = 7500;
  private static final int OBJECTS = Integer.getInteger("objects", 3_300_000);

  private final TestLoop loop = new TestLoop();
  private final SplittableRandom random = new SplittableRandom(1);
  private final Path folder;
  private Duration retention = Duration.ofDays(1);

  private StorageBench(Path folder) {
    this.folder = folder;
  }

  public static void main(String[] args) throws Exception {
    StorageBench bench = new StorageBench(Files.createTempDirectory(Path.of(args[1]), "bench"));
    try {
      if (args[0].equals("log")) {
        bench.log();
      } else {
        int rounds = args.length > 2 ? Integer.parseInt(args[2]) : 600;
        bench.store(rounds, args.length > 3 ? Long.parseLong(args[3]) : 86_400);
      }
    } finally {
      Folders.delete(bench.folder);
    }
  }

  private void log() {
    try (NodeStorage storage = open()) {
      List<Log> logs = new ArrayList<>();
      for (int shard = 0; shard < SHARDS; shard++) {
        logs.add(storage.openLog(shard, loop.loop));
      }
      commit("warm-up", logs.subList(0, 1), 500, 10_000);
      commit("one 500 B entry", logs.subList(0, 1), 500, 10_000);
      commit("12 x 15 KB, growing", logs, 15_000, 12_000);
      commit("12 x 15 KB, recycling", logs, 15_000, 12_000);
    }
    long start = System.nanoTime();
    try (NodeStorage storage = open()) {
      System.out.printf("restart: %d ms%n", (System.nanoTime() - start) / 1_000_000);
      Log log = storage.openLog(0, loop.loop);
      start = System.nanoTime();
      long bytes = 0;
      for (long next = log.firstIndex(); next <= log.lastIndex(); next++) {
        long from = next;
        for (Log.Entry entry : loop.<List<Log.Entry>>await(d -> log.read(from, 1 << 20, d))) {
          bytes += entry.payload().length;
          next = entry.index();
        }
      }
      System.out.printf("one shard reads: %d MB/s%n", bytes * 1000 / (System.nanoTime() - start));
    }
  }

  private void commit(String name, List<Log> logs, int size, int rounds) {
    byte[] payload = Rows.value(1, size);
    long[] nanos = new long[rounds];
    long cpu = cpuNanos();
    for (int round = 0; round < rounds; round++) {
      long start = System.nanoTime();
      for (Log log : logs) {
        log.append(new Log.Entry(log.lastIndex() + 1, 1, 1, payload), 0);
        if (round % 1000 == 0) {
          log.trim(log.lastIndex() - 1, Long.MAX_VALUE);
        }
      }
      loop.runUntil(() -> logs.stream().allMatch(log -> log.synced() == log.written()));
      nanos[round] = System.nanoTime() - start;
    }
    Arrays.sort(nanos);
    System.out.printf(
        "%s: p50 %d us, p99 %d us, max %d us, %d MB/s, CPU %d us a round%n",
        name,
        nanos[rounds / 2] / 1000,
        nanos[rounds * 99 / 100] / 1000,
        nanos[rounds - 1] / 1000,
        1000L * size * logs.size() * rounds / Arrays.stream(nanos).sum(),
        (cpuNanos() - cpu) / rounds / 1000);
  }

  /** A round stands for a second of one replica at 50,000 checkouts a second. */
  private void store(int rounds, long lifetime) throws IOException {
    retention = Duration.ofSeconds(lifetime);
    try (NodeStorage storage = open()) {
      Store store = storage.openStore(0, loop.loop);
      long cpu = cpuNanos() - ownNanos();
      long written = ioWritten();
      long[] getNanos = new long[2];
      int gets = 0;
      for (int round = 1; round <= rounds; round++) {
        Store.Changes changes = changes(round, 1000 * (round + lifetime));
        Position position = new Position(1, round);
        loop.finish(done -> store.checkpoint(changes, position, 1000 * position.index(), done));
        store.expire(1000 * position.index());
        for (int i = 0; round > rounds * 5 / 6 && i < 12_000; i++, gets++) {
          getNanos[0] += timeGet(store, Rows.key(2, -1 - random.nextInt(OBJECTS)));
          getNanos[1] += timeGet(store, Rows.key(4, random.nextInt(OBJECTS)));
        }
        if (round % (rounds / 6) == 0) {
          System.out.printf("%d MB, ", sizeOf(folder.resolve("stores")) >> 20);
        }
      }
      System.out.printf(
          "%nCPU %.1f ms and %.1f MB written a round; gets: absent %.1f us, objects %.1f us%n",
          (cpuNanos() - ownNanos() - cpu) / 1e6 / rounds,
          (ioWritten() - written) / 1e6 / rounds,
          getNanos[0] / 1e3 / gets,
          getNanos[1] / 1e3 / gets);
    }
  }

  private Store.Changes changes(int round, long expiry) {
    Rows rows = new Rows();
    for (int i = 0; i < ROWS; i++) {
      rows.put(
          Rows.key(2 + i % 2, (long) round * ROWS + i), value(expiry, 40 + random.nextInt(260)));
      rows.put(Rows.key(4, random.nextInt(OBJECTS)), value(round, 40 + random.nextInt(160)));
    }
    for (int i = 0; i < Integer.getInteger("blobs", 300); i++) {
      rows.put(Rows.journalKey(1, round * 1000L + i), value(expiry, 12_000));
    }
    List<byte[]> packed = new ArrayList<>();
    rows.forEachInKeyOrder(
        (bytes, k, kl, v, vl) -> packed.add(Arrays.copyOfRange(bytes, k, v + vl)));
    return visitor -> packed.forEach(row -> visitor.visit(row, 0, 13, 13, row.length - 13));
  }

  private byte[] value(long first, int size) {
    byte[] value = Rows.value(random.nextLong(), size);
    Bytes.setLong(value, 0, first);
    return value;
  }

  private NodeStorage open() {
    return NodeStorage.open(
        folder,
        "bench",
        0,
        false,
        new StorageLimits(1L << 30, 512, 2L << 30, retention, Duration.ofDays(1), false),
        Throwable::printStackTrace);
  }

  private static long timeGet(Store store, byte[] key) {
    long start = System.nanoTime();
    store.get(key);
    return System.nanoTime() - start;
  }

  static long cpuNanos() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
  }

  static long ownNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static long ioWritten() throws IOException {
    return Long.parseLong(Files.readAllLines(Path.of("/proc/self/io")).get(1).split(" ", 2)[1]);
  }

  private static long sizeOf(Path stores) throws IOException {
    try (Stream<Path> files = Files.list(stores.resolve("0"))) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }
}
