package dev.skald.node.storage;

import static dev.skald.node.storage.Rows.journalKey;
import static dev.skald.node.storage.Rows.key;
import static dev.skald.node.storage.Rows.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.node.storage.folder.Folders;
import dev.skald.node.storage.folder.StorageException;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Takes a data folder through all that can happen to it, while {@code faults.c} fails its calls.
 */
final class FileFaults {
  private static final int EIO = 5;
  private static final int EMFILE = 24;
  private static final int ENOSPC = 28;

  /** They leave more tables than RocksDB opens at its start. */
  private static final int FIRST_ROUNDS = 7;

  /** More syncs than a compaction makes, with a change of manifest. */
  private static final int WIDEST_GAP = 8;

  private static final long EXPIRY = 20_000;

  private final TestLoop loop = new TestLoop();
  private final Path data;

  /** The rows that have been confirmed, and never expire. */
  private final Rows model = new Rows();

  private NodeStorage storage;
  private RocksStore store;
  private Log log;
  private long index;

  /** Whether the tables of expiring rows overlap, so that an erasure rewrites those too. */
  private boolean overlapping;

  private FileFaults(Path data) {
    this.data = data;
  }

  /**
   * Takes a folder, and then "fill", "die" with a number of calls, "full", "new", "pairs" with a
   * range of syncs, or "sweep" with a seed and the step between failed calls.
   */
  public static void main(String[] args) throws IOException {
    Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> fail(failure));
    Path data = Path.of(args[0], "data");
    if (args[1].equals("die")) {
      new FileFaults(data).goOnUntilKilled(Integer.parseInt(args[2]));
      return;
    }
    NodeStorage.format(data, "c", 0, List.of());
    FileFaults first = new FileFaults(data);
    first.overlapping = List.of("pairs", "fill").contains(args[1]);
    first.start();
    for (int round = 0; round < FIRST_ROUNDS; round++) {
      first.commit();
    }
    if (args[1].equals("fill")) {
      first.storage.close();
      return;
    }
    if (args[1].equals("full")) {
      first.runOutOfRoomTwice();
      return;
    }
    if (args[1].equals("new")) {
      first.failEachSyncOfANewStore();
      return;
    }
    first.storage.close();
    Path original = Files.move(data, Path.of(args[0], "original"));
    if (args[1].equals("pairs")) {
      first.failPairsOfSyncs(original, Integer.parseInt(args[2]), Integer.parseInt(args[3]));
      return;
    }
    Random random = new Random(Long.parseLong(args[2]));
    int every = Integer.parseInt(args[3]);
    int trials = 0;
    for (int skip = random.nextInt(every); first.trial(original, skip, random); skip += every) {
      trials++;
    }
    assertThat(trials * every).as("the calls that were reached").isGreaterThan(500);
  }

  private static void fail(Throwable failure) {
    failure.printStackTrace();
    Runtime.getRuntime().halt(1);
  }

  /** Says whether the work got as far as the call that was to fail. */
  private boolean trial(Path original, int skip, Random random) throws IOException {
    int count = List.of(1, 1, 2, 6).get(random.nextInt(4));
    int error = List.of(EIO, EIO, EMFILE, ENOSPC).get(random.nextInt(4));
    System.err.printf("Trial of %d calls after %d, with error %d%n", count, skip, error);
    FileFaults run = copyOf(original);
    arm(skip, count, error, "any");
    run.work();
    boolean reached = reached(skip);
    arm(0, 0, 0, "any");
    run.storage.close();
    run.start();
    run.check(run.store);
    run.check(run.storage.openStore(1, run.loop.loop));
    run.check(run.storage.openStore(2, run.loop.loop));
    run.checkLog();
    run.storage.close();
    return reached;
  }

  private FileFaults copyOf(Path original) throws IOException {
    Folders.delete(data);
    try (Stream<Path> files = Files.walk(original)) {
      for (Path file : files.toList()) {
        Files.copy(file, data.resolve(original.relativize(file)));
      }
    }
    FileFaults run = new FileFaults(data);
    run.model.map.putAll(model.map);
    run.index = index;
    return run;
  }

  /** Fails each of these syncs of an erasure, together with each of the next few. */
  private void failPairsOfSyncs(Path original, int from, int to) throws IOException {
    for (int skip = from; skip < to; skip++) {
      for (int gap = 0; gap < WIDEST_GAP; gap++) {
        System.err.printf("Trial of the syncs after %d and %d more%n", skip, gap);
        FileFaults run = copyOf(original);
        run.start();
        arm(skip, 1, EIO, "sync");
        assertThat(new File("/skald-fault/again/" + gap).canRead()).isTrue();
        run.store.upkeep.erase();
        arm(0, 0, 0, "any");
        run.check(run.store);
        run.storage.close();
        run.start();
        run.check(run.store);
        run.commit();
        assertThat(run.store.upkeep.erase()).isTrue();
        run.check(run.store);
        run.storage.close();
      }
    }
  }

  /** Recovers, erases, merges and expires, and finds the rows that the folder was filled with. */
  private void goOnUntilKilled(int calls) {
    arm(calls, 1, 0, "any");
    start();
    store.upkeep.erase();
    store.expire(2 * EXPIRY);
    index = store.position().index();
    assertThat(index).isBetween((long) FIRST_ROUNDS, log.lastIndex());
    for (long round = 1; round <= index; round++) {
      model.put(journalKey(1, round), value(Store.NEVER, 100));
      model.put(key(2, -round), value(100 * EXPIRY, 20));
      model.put(key(2, round), value(100 * EXPIRY, 20)).put(key(4, round), value(round, 100));
    }
    commit();
    check(store);
    checkLog();
    storage.close();
  }

  private static void arm(int skip, int count, int error, String kind) {
    String order = "/skald-fault/arm/" + skip + "/" + count + "/" + error + "/" + kind;
    assertThat(new File(order).canRead()).as("faults.c is loaded").isTrue();
  }

  private void work() {
    start();
    commit();
    check(store);
    store.upkeep.erase();
    store.expire(2 * EXPIRY);
    commit();
    check(store);
    Store child = open(1);
    while (!adopt(export(), child)) {
      assertThat(child.position()).isEqualTo(Position.NONE);
    }
    check(child);
    Store peer = open(2);
    while (!transfer(export(), peer)) {
      assertThat(peer.position()).isEqualTo(Position.NONE);
    }
    check(peer);
    checkLog();
  }

  private void runOutOfRoomTwice() {
    for (int spell = 0; spell < 2; spell++) {
      arm(0, 1, ENOSPC, "write");
      assertThat(store.upkeep.erase()).isFalse();
      commit(); // It opens the store again.
    }
    assertThat(store.upkeep.erase()).isTrue();
    check(store);
    storage.close();
  }

  private void failEachSyncOfANewStore() {
    for (int skip = 0; ; skip++) {
      arm(skip, 1, EIO, "sync");
      Store child = open(1 + skip);
      boolean reached = reached(skip);
      arm(0, 0, 0, "any");
      assertThat(adopt(export(), child)).isTrue();
      check(child);
      if (!reached) {
        storage.close();
        return;
      }
    }
  }

  private static boolean reached(int skip) {
    return new File("/skald-fault/seen/" + (skip + 1)).canRead();
  }

  /** A start may be refused, but not for damage, and the next must find everything. */
  private void start() {
    loop.tasks.clear();
    while (true) {
      try {
        storage =
            NodeStorage.open(data, "c", 0, true, Rows.limits(16 << 20, 16 << 20), FileFaults::fail);
        break;
      } catch (StorageException refused) {
        assertThat(refused).hasMessageContaining("can't be used");
      }
    }
    store = open(0);
    log = storage.openLog(0, loop.loop);
  }

  private RocksStore open(int shard) {
    while (true) {
      try {
        return (RocksStore) storage.openStore(shard, loop.loop);
      } catch (StorageException refused) {
        assertThat(refused).hasMessageContaining("can't be used");
      }
    }
  }

  private void commit() {
    index++;
    log.append(new Log.Entry(index, 1, 1, value(index, 100)), index - 1);
    loop.runUntil(() -> log.synced() == log.written());
    Rows rows =
        new Rows()
            .put(journalKey(1, index), value(Store.NEVER, 100))
            .put(key(2, index), value(100 * EXPIRY, 20))
            .put(key(4, index), value(index, 100))
            .put(key(4, 0), value(index, 100));
    if (overlapping) {
      rows.put(key(2, 1000 - index), value(100 * EXPIRY, 20));
    }
    model.map.putAll(rows.map);
    rows.append(key(2, -index), value(100 * EXPIRY, 20)); // The eighth brings a merge.
    model.put(key(2, -index), value(100 * EXPIRY, 20));
    if (index == 1) {
      rows.append(key(2, 0), value(EXPIRY, 20));
      rows.put(journalKey(2, 1), value(EXPIRY, 100)).put(key(3, 1), value(EXPIRY, 20));
    }
    boolean[] done = {false};
    store.checkpoint(rows, new Position(1, index), 0, () -> done[0] = true);
    loop.runUntil(() -> done[0]);
  }

  private Store.Export export() {
    while (true) {
      assertThat(store.damaged()).isFalse();
      Store.Export export = loop.await(store::export);
      if (export != null) {
        return export;
      }
    }
  }

  private boolean adopt(Store.Export export, Store child) {
    return loop.await(done -> child.adopt(export, done));
  }

  private boolean transfer(Store.Export export, Store to) {
    Store.Import arriving = to.beginImport(export.parts());
    boolean well = true;
    for (int i = 0; well && i < export.parts().size(); i++) {
      int part = i;
      byte[] bytes = loop.await(done -> export.read(part, 0, Integer.MAX_VALUE, done));
      well = bytes != null && loop.<Boolean>await(done -> arriving.append(part, bytes, done));
    }
    export.close();
    if (!well) {
      arriving.abandon();
    }
    return well && loop.<Boolean>await(arriving::install);
  }

  private void check(Store checked) {
    assertThat(checked.position().index()).isEqualTo(index);
    try {
      model.map.forEach((key, value) -> assertThat(checked.get(key)).isEqualTo(value));
    } catch (DamagedException failure) {
      assertThat(failure.proven()).as("%s", failure).isFalse();
      loop.finish(checked::awaitReadable);
      check(checked);
    }
    assertThat(checked.damaged()).isFalse();
  }

  private void checkLog() {
    for (long next = 1; next <= index; ) {
      long from = next;
      List<Log.Entry> entries = loop.await(done -> log.read(from, 1 << 20, done));
      assertThat(entries).isNotEmpty();
      for (Log.Entry entry : entries) {
        assertThat(entry.payload()).isEqualTo(value(next++, 100));
      }
    }
  }
}
