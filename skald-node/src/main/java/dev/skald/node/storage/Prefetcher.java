package dev.skald.node.storage;

import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Store;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A store's reads by key. It notices when they wait for the disk, and can make them ahead of need
 * on other threads, many at a time. It belongs to the store's loop.
 */
final class Prefetcher {
  /** A read that takes longer than this has missed the caches. */
  private static final long MISS_NANOS = 80_000;

  /** A miss counts for no more, so that a thread that merely loses its core counts for little. */
  private static final long LONGEST_MISS_NANOS = 500_000;

  /** The wait is an average over about this many reads. */
  private static final int READS_AVERAGED = 1024;

  /** With a longer average wait, naming each row ahead of need costs the loop less than waiting. */
  private static final long COLD_NANOS = 5_000;

  private static final int KEYS_A_TASK = 4;
  private static final int MOST_KEPT_BYTES = 2 << 20;
  private static final int ROW_OVERHEAD = 128;

  /** A larger value is left in RocksDB's cache, so that reads under way hold little memory. */
  private static final int LARGEST_KEPT = 16 << 10;

  private record Read(byte @Nullable [] value, long nanos, boolean usable) {}

  private final LiveDatabase live;
  private final Executor readers;
  private final Executor loop;

  // Rows that were read ahead. When the newer map is full, it takes the older one's place.
  private Map<ByteBuffer, Read> newer = new HashMap<>();
  private Map<ByteBuffer, Read> older = new HashMap<>();
  private long newerBytes;
  private long version;
  private double meanWaitNanos;

  Prefetcher(LiveDatabase live, Executor readers, Executor loop) {
    this.live = live;
    this.readers = readers;
    this.loop = loop;
  }

  boolean cold() {
    return meanWaitNanos > COLD_NANOS;
  }

  byte @Nullable [] get(byte[] key) {
    if (live.rulesOut(key)) {
      count(0);
      return null;
    }
    Read kept = newer.isEmpty() && older.isEmpty() ? null : take(ByteBuffer.wrap(key));
    if (kept != null) {
      return kept.value();
    }
    long start = System.nanoTime();
    byte[] value = live.get(key);
    count(System.nanoTime() - start);
    return value;
  }

  boolean[] rulesOut(byte[][] keys) {
    boolean[] absent = live.rulesOut(keys);
    for (boolean each : absent) {
      if (each) {
        count(0);
      }
    }
    return absent;
  }

  /** Reads rows together: in one call to RocksDB or, if they are cold, on many threads at once. */
  void getEach(List<byte[]> keys, Store.ValueVisitor visitor) {
    int[] places =
        IntStream.range(0, keys.size())
            .filter(i -> !live.rulesOut(keys.get(i)) && !isKept(keys.get(i)))
            .toArray();
    List<byte[]> asked = Arrays.stream(places).mapToObj(keys::get).toList();
    if (asked.isEmpty()) {
      return;
    }
    if (cold()) {
      keepAll(asked, readAll(asked).join(), version);
      return;
    }
    long start = System.nanoTime();
    List<byte[]> values = live.getEach(asked);
    long took = System.nanoTime() - start;
    // It counts as one miss at most. A busy node would otherwise pass for a cold one.
    count(took > MISS_NANOS * places.length ? took : 0);
    meanWaitNanos -= meanWaitNanos * Math.min(1, (places.length - 1.0) / READS_AVERAGED);
    for (int i = 0; i < places.length; i++) {
      if (values.get(i) != null) {
        visitor.visit(places[i], values.get(i));
      }
    }
  }

  /** Says whether there was anything to read. Only then does it run {@code done}, later. */
  boolean prefetch(List<byte[]> wanted, Runnable done) {
    List<byte[]> keys = wanted.stream().filter(key -> !live.rulesOut(key)).toList();
    if (keys.isEmpty()) {
      return false;
    }
    long versionThen = version;
    readAll(
        keys,
        reads ->
            loop.execute(
                () -> {
                  keepAll(keys, reads, versionThen);
                  done.run();
                }));
    return true;
  }

  private CompletableFuture<Read[]> readAll(List<byte[]> keys) {
    CompletableFuture<Read[]> all = new CompletableFuture<>();
    readAll(keys, all::complete);
    return all;
  }

  private void readAll(List<byte[]> keys, Consumer<Read[]> done) {
    Read[] reads = new Read[keys.size()];
    AtomicInteger left = new AtomicInteger(Math.ceilDiv(keys.size(), KEYS_A_TASK));
    for (int first = 0; first < keys.size(); first += KEYS_A_TASK) {
      int from = first;
      readers.execute(
          () -> {
            for (int i = from; i < Math.min(keys.size(), from + KEYS_A_TASK); i++) {
              reads[i] = read(keys.get(i));
            }
            if (left.decrementAndGet() == 0) {
              done.accept(reads);
            }
          });
    }
  }

  /** Must come before the store's user hears of any change to its contents. */
  void invalidate() {
    version++;
    newer.clear();
    older.clear();
    newerBytes = 0;
  }

  private Read read(byte[] key) {
    long start = System.nanoTime();
    try {
      byte[] value = live.get(key);
      boolean small = value == null || value.length <= LARGEST_KEPT;
      return new Read(small ? value : null, System.nanoTime() - start, small);
    } catch (DamagedException | LiveDatabase.ClosedException e) {
      // The loop meets the same failure when it reads the row itself.
      return new Read(null, 0, false);
    }
  }

  private void keepAll(List<byte[]> keys, Read[] reads, long versionThen) {
    for (int i = 0; i < reads.length; i++) {
      count(reads[i].nanos());
      if (reads[i].usable() && version == versionThen) {
        keep(keys.get(i), reads[i]);
      }
    }
  }

  private void keep(byte[] key, Read read) {
    if (newerBytes > MOST_KEPT_BYTES / 2) {
      older = newer;
      newer = new HashMap<>();
      newerBytes = 0;
    }
    byte[] value = read.value();
    newer.put(ByteBuffer.wrap(key), read);
    newerBytes += ROW_OVERHEAD + key.length + (value == null ? 0 : value.length);
  }

  private boolean isKept(byte[] key) {
    return newer.containsKey(ByteBuffer.wrap(key)) || older.containsKey(ByteBuffer.wrap(key));
  }

  private @Nullable Read take(ByteBuffer key) {
    Read read = newer.remove(key);
    return read != null ? read : older.remove(key);
  }

  private void count(long nanos) {
    long wait = nanos > MISS_NANOS ? Math.min(nanos, LONGEST_MISS_NANOS) : 0;
    meanWaitNanos += (wait - meanWaitNanos) / READS_AVERAGED;
  }
}
