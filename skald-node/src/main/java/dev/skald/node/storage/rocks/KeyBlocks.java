package dev.skald.node.storage.rocks;

import static dev.skald.node.storage.rocks.IndexRun.ENTRY_BYTES;
import static java.util.Objects.requireNonNull;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileMetaData;
import org.rocksdb.Status;

/**
 * The appended rows of one {@link ExpiryWindow}, which are clients' keys. They lie in numbered
 * blocks in the order of their arrival, and are never rewritten. Only their {@link IndexRun}s are
 * merged. RocksDB holds blocks and runs as a few large rows, in a column family whose files never
 * overlap. journal/key-blocks.md has the reasons.
 *
 * <p>Any thread may call {@link #find}. All else is for the store's thread.
 */
final class KeyBlocks {
  /** The first byte of a block's key. Its value is keys and values, each after its length. */
  private static final byte TAG = (byte) 0xFE;

  /** It sorts after every key of the window's other rows. */
  static final byte[] START = {TAG};

  private static final byte[] END = {TAG + 1};

  /** Null until the window's first row is appended. */
  private volatile @Nullable Family family;

  /** The oldest is first. */
  private volatile List<IndexRun> runs = List.of();

  private List<IndexRun> replaced = List.of();

  static byte[] keyOf(int block) {
    return new Output(5).u8(TAG).i32(block).finish();
  }

  static boolean holdsBlocks(SstFileMetaData file) {
    return file.smallestKey()[0] == TAG;
  }

  @Nullable Family family() {
    return family;
  }

  void open(Family opened) {
    family = opened;
    listRuns();
  }

  /** Leaves it empty. {@code awaitReads} returns once every read that has begun is over. */
  void forget(Runnable awaitReads) {
    runs = List.of();
    replaced = List.of();
    awaitReads.run();
    family = null;
  }

  /** Must follow each change to the family's files. It reads none of them. */
  void listRuns() {
    List<IndexRun> all =
        requireNonNull(family).levels().stream()
            .flatMap(level -> level.files().stream())
            .filter(file -> !holdsBlocks(file))
            .map(file -> IndexRun.of(file.smallestKey()))
            .distinct()
            .sorted(Comparator.comparingInt(IndexRun::firstBlock))
            .toList();
    replaced = all.stream().filter(run -> all.stream().anyMatch(by -> by.replaces(run))).toList();
    runs = all.stream().filter(run -> !replaced.contains(run)).toList();
  }

  List<IndexRun> runs() {
    return runs;
  }

  /** The runs that have been merged, and whose files are still there. */
  List<IndexRun> replaced() {
    return replaced;
  }

  long keys() {
    return runs.stream().mapToLong(IndexRun::keys).sum();
  }

  int nextBlock() {
    return runs.isEmpty() ? 0 : runs.getLast().lastBlock() + 1;
  }

  /**
   * The value that was last appended under that key, which is in no block from {@code end} on. A
   * hash only finds candidates.
   */
  byte @Nullable [] find(byte[] key, long hash, int end) throws RocksDBException {
    for (IndexRun run : runs.reversed()) {
      int number = IndexRun.pageOf(hash, run.pages());
      if (run.firstBlock() >= end || !IndexRun.passes(require(run.filterKey(number)), hash)) {
        continue;
      }
      byte[] page = require(run.pageKey(number));
      int searched = -1;
      for (int at = page.length - ENTRY_BYTES; at >= 0; at -= ENTRY_BYTES) {
        int block = Bytes.getInt(page, at + Long.BYTES);
        if (Bytes.getLong(page, at) == hash && block != searched) {
          byte[] value = findIn(require(keyOf(block)), key);
          if (value != null) {
            return value;
          }
          searched = block;
        }
      }
    }
    return null;
  }

  private static byte @Nullable [] findIn(byte[] block, byte[] key) {
    byte[] latest = null;
    for (Input in = new Input(block); in.remaining() > 0; ) {
      int keyAt = in.skip(in.varint());
      if (Arrays.equals(block, keyAt, in.position(), key, 0, key.length)) {
        latest = in.bytes();
      } else {
        in.skip(in.varint());
      }
    }
    return latest;
  }

  /** Even an empty page has its rows, so one that is missing never passes for an absent key. */
  private byte[] require(byte[] key) throws RocksDBException {
    byte[] value = requireNonNull(family).get(key);
    if (value == null) {
      String problem = "a block of keys, or a page of their index, is missing";
      throw new RocksDBException(
          problem, new Status(Status.Code.Corruption, Status.SubCode.None, problem));
    }
    return value;
  }

  /**
   * Gives the hashes of about {@code most} keys, from the block with the key {@code from} on.
   * Returns where to go on, or null at the end.
   */
  byte @Nullable [] forEachHash(byte[] from, int most, LongConsumer visitor)
      throws RocksDBException {
    Family blocks = family;
    byte[][] last = {from};
    int[] left = {most};
    boolean all =
        blocks == null
            || blocks.scan(
                from,
                END,
                false,
                (key, block) -> {
                  for (Input in = new Input(block); in.remaining() > 0; left[0]--) {
                    int length = in.varint();
                    visitor.accept(Bytes.hash(block, in.skip(length), length));
                    in.skip(in.varint());
                  }
                  last[0] = key;
                  return left[0] > 0;
                });
    return all ? null : Arrays.copyOf(last[0], last[0].length + 1);
  }
}
