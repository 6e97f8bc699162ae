package dev.skald.node.storage.rocks;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The index of some consecutive {@link KeyBlocks}, which never changes. It divides the range of
 * hashes evenly into pages. A page is a row of entries, oldest first, and an entry is a key's hash
 * and its block's number. Each page also has a Bloom filter, in a row an eighth as large. The
 * filters of a chunk of pages lie together, so that they stay cached where the pages would not.
 *
 * <p>All of this is part of the stored format.
 *
 * @param keys how many entries it has
 */
record IndexRun(int firstBlock, int lastBlock, long keys) {
  /** The first byte of its rows' keys. */
  static final byte TAG = (byte) 0xFD;

  static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;
  static final int PAGES_A_CHUNK = 256;

  /** On disk, with the filters, roughly. */
  static final int BYTES_A_KEY = 14;

  private static final int KEYS_A_PAGE = 128;

  /** About one absent key in 90 passes a filter. */
  private static final int KEYS_A_FILTER_WORD = 5;

  // The kinds of row, which come second last in a key.
  private static final int FILTER = 0;
  private static final int PAGE = 1;
  private static final int END = 2;

  /** The run that a row with this key is part of. */
  static IndexRun of(byte[] key) {
    Input in = new Input(key, 1, key.length);
    return new IndexRun(in.i32(), in.i32(), in.i64());
  }

  static boolean isPage(byte[] key) {
    return key[key.length - 2] == PAGE;
  }

  /** Whether it indexes all that another run does, as after their merge. */
  boolean replaces(IndexRun other) {
    return firstBlock <= other.firstBlock && other.lastBlock <= lastBlock && !equals(other);
  }

  int pages() {
    return (int) Math.ceilDiv(keys, KEYS_A_PAGE);
  }

  static int pageOf(long hash, int pages) {
    return (int) (((hash >>> Integer.SIZE) * pages) >>> Integer.SIZE);
  }

  byte[] filterKey(int page) {
    return key(FILTER, page);
  }

  byte[] pageKey(int page) {
    return key(PAGE, page);
  }

  /** A key after all of its rows, and before any other run's. */
  byte[] endKey() {
    return key(END, pages());
  }

  private byte[] key(int kind, int page) {
    Output key = new Output(23).u8(TAG).i32(firstBlock).i32(lastBlock).i64(keys);
    return key.i32(page / PAGES_A_CHUNK).u8(kind).u8(page % PAGES_A_CHUNK).finish();
  }

  /** The filter of the page that lies between those offsets. */
  static byte[] filterOf(byte[] entries, int from, int to) {
    byte[] filter = new byte[((to - from) / ENTRY_BYTES / KEYS_A_FILTER_WORD + 1) * Long.BYTES];
    for (int entry = from; entry < to; entry += ENTRY_BYTES) {
      long mixed = Bytes.mix(Bytes.getLong(entries, entry));
      int at = wordAt(filter, mixed);
      Bytes.setLong(filter, at, Bytes.getLong(filter, at) | bits(mixed));
    }
    return filter;
  }

  static boolean passes(byte[] filter, long hash) {
    long mixed = Bytes.mix(hash);
    return (~Bytes.getLong(filter, wordAt(filter, mixed)) & bits(mixed)) == 0;
  }

  private static int wordAt(byte[] filter, long mixed) {
    return pageOf(mixed, filter.length / Long.BYTES) * Long.BYTES;
  }

  private static long bits(long mixed) {
    return 1L << mixed | 1L << (mixed >>> 6) | 1L << (mixed >>> 12) | 1L << (mixed >>> 18);
  }
}
