package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Codec;
import dev.skald.model.wire.Bytes;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/** Hashes how many migrations each record has, and finds an earlier build's counts by its hash. */
final class MigrationCounts {
  /** A build that lacked more of this one's migrations is not searched for. */
  private static final int MOST_ADDED = 3;

  private final List<Codec<Object>> records;

  /** What each record adds to the hash, after each number of migrations. */
  private final long[][] parts;

  private final long hash;
  private final Map<Long, int[]> found = new ConcurrentHashMap<>();

  MigrationCounts(Collection<Codec<Object>> migrated) {
    records = List.copyOf(migrated);
    parts = records.stream().map(MigrationCounts::partsOf).toArray(long[][]::new);
    hash = IntStream.range(0, parts.length).mapToLong(i -> parts[i][parts[i].length - 1]).sum();
  }

  private static long[] partsOf(Codec<Object> record) {
    long[] parts = new long[record.version() + 1];
    for (int count = 1; count < parts.length; count++) {
      byte[] text = (record.type().toCanonical() + " " + count).getBytes(UTF_8);
      parts[count] = Bytes.hash(text, 0, text.length);
    }
    return parts;
  }

  long hash() {
    return hash;
  }

  /** How many migrations the record had in the build with that hash, or 0 if that is unknown. */
  int in(long build, Codec<Object> record) {
    return found.computeIfAbsent(build, this::search)[records.indexOf(record)];
  }

  private int[] search(long build) {
    int[] counts = records.stream().mapToInt(Codec::version).toArray();
    return lower(counts, 0, MOST_ADDED, hash - build) ? counts : new int[counts.length];
  }

  /** Takes up to {@code most} off the counts from {@code first} on, until no excess is left. */
  private boolean lower(int[] counts, int first, int most, long excess) {
    for (int i = first; excess != 0 && most > 0 && i < counts.length; i++) {
      if (counts[i] > 0) {
        int count = counts[i]--;
        if (lower(counts, i, most - 1, excess - parts[i][count] + parts[i][count - 1])) {
          return true;
        }
        counts[i]++;
      }
    }
    return excess == 0;
  }
}
