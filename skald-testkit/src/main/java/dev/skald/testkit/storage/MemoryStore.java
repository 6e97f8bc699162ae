package dev.skald.testkit.storage;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A simulated store. Each job takes effect at one instant and is reported at a later one, so a
 * crash can come before it, or between the two.
 */
final class MemoryStore implements Store {
  private static final long RETRY_MILLIS = 200;
  private static final long EXPIRY_MILLIS = 1000;

  /** The disk that holds a store. */
  interface Home {
    StoreContents contents();

    void replace(StoreContents contents);

    boolean full();

    boolean checkpointsWait();

    boolean exportsFail();

    boolean importsFail();

    /** Whether reads fail for now, with nothing damaged. */
    boolean unreadable();

    /** How long a read takes that misses the caches, or 0 while none does. */
    int missMicros();

    /** The loop has had to read a stored row that had not been fetched ahead. */
    void missedOnLoop();

    void scanned();

    void removesLate(long deletedAt);
  }

  private final Home home;
  private final Executor loop;
  private final SimProcess process;
  private final RandomGenerator random;

  /** Each job says whether it is finished, or must be tried again. */
  private final ArrayDeque<BooleanSupplier> jobs = new ArrayDeque<>();

  /** Checkpoints that met damage, and end when the contents are replaced. */
  private final List<Runnable> parked = new ArrayList<>();

  private final Set<byte[]> fetched = new TreeSet<>(Arrays::compareUnsigned);
  private Position position;
  private long expiredAt;
  private long keptFrom = Long.MAX_VALUE;
  private boolean damaged;
  private boolean dropped;
  private boolean unreadable;
  private boolean stalled;

  MemoryStore(Home home, Executor loop, SimProcess process, RandomGenerator random) {
    this.home = home;
    this.loop = loop;
    this.process = process;
    this.random = random;
    this.position = home.contents().position;
  }

  @Override
  public Position position() {
    return position;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    check(key);
    byte[] value = home.contents().rows.get(key);
    if (value != null && cold() && !fetched.contains(key)) {
      home.missedOnLoop();
    }
    return value == null ? null : value.clone();
  }

  /** As a real store's filters do, it lets some absent keys pass. */
  @Override
  public boolean[] rulesOut(byte[][] keys) {
    boolean[] absent = new boolean[keys.length];
    for (int i = 0; i < keys.length; i++) {
      absent[i] = !home.contents().rows.containsKey(keys[i]) && Arrays.hashCode(keys[i]) % 8 != 0;
    }
    return absent;
  }

  @Override
  public boolean cold() {
    return home.missMicros() > 0;
  }

  @Override
  public boolean prefetch(List<byte[]> keys, Runnable done) {
    // A real store's filters spare it the rows that are absent.
    List<byte[]> stored = keys.stream().filter(home.contents().rows::containsKey).toList();
    if (!stored.isEmpty()) {
      process.after(
          Math.max(1, home.missMicros()),
          () -> {
            fetched.addAll(stored);
            loop.execute(done);
          });
    }
    return !stored.isEmpty();
  }

  @Override
  public void scan(byte[] from, byte[] to, RowVisitor visitor) {
    if (Arrays.compareUnsigned(from, to) >= 0) {
      return;
    }
    home.scanned();
    for (Map.Entry<byte[], byte[]> row : home.contents().rows.subMap(from, to).entrySet()) {
      if (home.contents().appended.contains(row.getKey())) {
        continue;
      }
      check(row.getKey());
      if (!visitor.visit(row.getKey().clone(), row.getValue().clone())) {
        return;
      }
    }
  }

  @Override
  public void checkpoint(Changes changes, Position to, long time, Runnable done) {
    process.checkpoints++;
    submit(
        () -> {
          StoreContents contents = home.contents();
          // Compaction comes across damage sooner or later.
          damaged |= contents.damagedKey != null && random.nextInt(4) == 0;
          if (damaged || (dropped && home.full())) {
            parked.add(done);
            process.checkpoints--;
            return true;
          }
          if (home.full() || home.checkpointsWait()) {
            return false;
          }
          if (contents.position.index() <= to.index()) {
            contents.expire(time, keptFrom, random);
            contents.apply(changes, to);
            cacheFreshRows(changes);
          }
          process.checkpoints--;
          report(done);
          return true;
        });
  }

  @Override
  public void removesLate(long deletedAt) {
    home.removesLate(deletedAt);
  }

  @Override
  public void keepFrom(long time) {
    keptFrom = time;
  }

  @Override
  public void expire(long time) {
    if (time - expiredAt >= EXPIRY_MILLIS) {
      expiredAt = time;
      process.after(3000, () -> home.contents().expire(time, keptFrom, random));
    }
  }

  @Override
  public void export(Consumer<@Nullable Export> done) {
    once(
        () -> {
          StoreContents contents = home.contents();
          damaged |= contents.damagedKey != null;
          Export export = damaged || home.exportsFail() ? null : new MemoryExport(contents);
          report(() -> done.accept(export));
        });
  }

  @Override
  public Import beginImport(List<Part> parts) {
    return new MemoryImport(parts);
  }

  @Override
  public void adopt(Export copy, Consumer<Boolean> done) {
    once(
        () -> {
          boolean taken = !home.full();
          if (taken) {
            replace(((MemoryExport) copy).contents);
          }
          copy.close();
          report(() -> done.accept(taken));
        });
  }

  @Override
  public void discard(Runnable done) {
    submit(
        () -> {
          if (home.full() && !dropped) {
            return false;
          }
          replace(new StoreContents());
          report(done);
          return true;
        });
  }

  @Override
  public boolean unreadable() {
    return unreadable;
  }

  @Override
  public void awaitReadable(Runnable done) {
    process.later(
        RETRY_MILLIS,
        () ->
            once(
                () -> {
                  unreadable = home.unreadable();
                  report(unreadable ? () -> awaitReadable(done) : done);
                }));
  }

  @Override
  public boolean damaged() {
    return damaged;
  }

  @Override
  public @Nullable String trouble() {
    return stalled ? "the store can't be written: the simulated disk is full" : null;
  }

  /** What has just been written is in a cache, however cold the rest is. */
  private void cacheFreshRows(Changes changes) {
    if (cold()) {
      changes.forEachInKeyOrder(
          (bytes, keyAt, keyLength, valueAt, valueLength) ->
              fetched.add(Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength)));
    }
  }

  private void check(byte[] key) {
    if (home.unreadable()) {
      unreadable = true;
      throw DamagedException.unproven("Input/output error", null);
    }
    if (Arrays.equals(key, home.contents().damagedKey)) {
      damaged = true;
      throw new DamagedException("a row of the store fails its checksum", null);
    }
  }

  private void replace(StoreContents contents) {
    home.replace(contents);
    damaged = false;
    parked.forEach(loop::execute);
    parked.clear();
  }

  private void report(Runnable done) {
    Position reached = home.contents().position;
    loop.execute(
        () -> {
          position = reached;
          done.run();
        });
  }

  /** A checkpoint that waits for room is given up, as it would hold up the deletion. */
  void drop(Runnable done) {
    dropped = true;
    discard(done);
  }

  /** Queues a step of a snapshot, which is never tried again. */
  private void once(Runnable job) {
    process.snapshotSteps++;
    submit(
        () -> {
          job.run();
          process.snapshotSteps--;
          return true;
        });
  }

  private void submit(BooleanSupplier job) {
    jobs.add(job);
    if (jobs.size() == 1) {
      process.after(3000, this::work);
    }
  }

  private void work() {
    stalled = !jobs.getFirst().getAsBoolean();
    if (stalled) {
      process.later(RETRY_MILLIS, this::work);
      return;
    }
    jobs.removeFirst();
    if (!jobs.isEmpty()) {
      process.after(3000, this::work);
    }
  }

  private final class MemoryExport implements Export {
    private final StoreContents contents;
    private final Position at;
    private final List<byte[]> files;
    private boolean closed;

    MemoryExport(StoreContents contents) {
      this.contents = contents.copy();
      at = contents.position;
      byte[] all = contents.encode();
      int split = 1 + random.nextInt(all.length - 1);
      files = List.of(Arrays.copyOf(all, split), Arrays.copyOfRange(all, split, all.length));
    }

    @Override
    public Position position() {
      return at;
    }

    @Override
    public List<Part> parts() {
      return List.of(new Part("head", files.get(0).length), new Part("tail", files.get(1).length));
    }

    @Override
    public void read(int part, long offset, int length, Consumer<byte @Nullable []> done) {
      byte[] bytes = closed ? null : slice(part, offset, length);
      once(() -> loop.execute(() -> done.accept(bytes)));
    }

    @Override
    public void close() {
      closed = true;
    }

    private byte @Nullable [] slice(int part, long offset, int length) {
      if (part < 0 || part >= files.size() || offset < 0 || length < 0) {
        return null;
      }
      byte[] file = files.get(part);
      return offset > file.length
          ? null
          : Arrays.copyOfRange(file, (int) offset, (int) Math.min(file.length, offset + length));
    }
  }

  private final class MemoryImport implements Import {
    private final List<Part> parts;
    private final List<Output> files = new ArrayList<>();
    private boolean failed;

    MemoryImport(List<Part> parts) {
      this.parts = List.copyOf(parts);
      parts.forEach(unused -> files.add(new Output(256)));
    }

    @Override
    public void append(int part, byte[] bytes, Consumer<Boolean> done) {
      once(
          () -> {
            failed |=
                home.full()
                    || part < 0
                    || part >= parts.size()
                    || files.get(part).raw(bytes).size() > parts.get(part).size();
            boolean well = !failed;
            loop.execute(() -> done.accept(well));
          });
    }

    @Override
    public void install(Consumer<Boolean> done) {
      once(
          () -> {
            Output all = new Output(1024);
            files.forEach(file -> all.raw(file.array(), 0, file.size()));
            StoreContents contents =
                failed || home.importsFail() ? null : StoreContents.decode(all.toBytes());
            failed = true;
            if (contents != null) {
              replace(contents);
            }
            report(() -> done.accept(contents != null));
          });
    }

    @Override
    public void abandon() {
      once(() -> failed = true);
    }
  }
}
