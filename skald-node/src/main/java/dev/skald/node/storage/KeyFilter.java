package dev.skald.node.storage;

import dev.skald.core.wire.Bytes;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import org.rocksdb.RocksDBException;

/**
 * One Bloom filter over all of a store's rows but the journal. It rules out an absent key with one
 * memory access, where RocksDB asks a filter for each sorted run. Its size is fixed, so it helps
 * less as a store outgrows it. Only {@link #rulesOut} is for the loop.
 */
final class KeyFilter {
  private static final int KEYS_A_WORD = 12;
  private static final int KEYS_LEARNED_AT_ONCE = 32 << 10;
  private static final byte[] END = {Database.OWN_TABLE};

  private final LongBuffer words;
  private final long capacity;
  private final int bytes;
  private boolean complete;

  // These belong to the store's thread.
  private byte[] cursor = Bytes.EMPTY;
  private long keys;
  private int learned;

  KeyFilter(int bytes) {
    this.bytes = bytes;
    words = ByteBuffer.allocateDirect(bytes).order(ByteOrder.nativeOrder()).asLongBuffer();
    capacity = (long) words.capacity() * KEYS_A_WORD;
  }

  int bytes() {
    return bytes;
  }

  synchronized boolean rulesOut(byte[] key) {
    long hash = Bytes.hash(key, 0, key.length);
    return complete && (~words.get(word(hash)) & bits(hash)) != 0;
  }

  /** Must come before the row can be read. */
  void add(byte[] bytes, int keyAt, int keyLength) {
    long hash = Bytes.hash(bytes, keyAt, keyLength);
    int word = word(hash);
    long before = words.get(word);
    words.put(word, before | bits(hash));
    keys += (~before & bits(hash)) != 0 ? 1 : 0;
  }

  /** Rules nothing out until it has learned the store's keys again. */
  void forget() {
    setComplete(false);
    cursor = Bytes.EMPTY;
    for (int word = 0; keys > 0 && word < words.capacity(); word++) {
      words.put(word, 0);
    }
    keys = 0;
  }

  /** Learns some more of the store's keys if need be, and starts again once most have gone. */
  void refresh(Database database) throws RocksDBException {
    if (complete && keys > capacity && database.estimatedRows() < capacity / 2) {
      forget();
    }
    if (complete || database.estimatedRows() > 2 * capacity) {
      return;
    }
    learned = 0;
    setComplete(database.scan(database.rows, cursor, END, false, (key, value) -> learn(key)));
  }

  private boolean learn(byte[] key) {
    add(key, 0, key.length);
    cursor = key;
    return ++learned < KEYS_LEARNED_AT_ONCE;
  }

  private synchronized void setComplete(boolean complete) {
    this.complete = complete;
  }

  private int word(long hash) {
    return (int) (((hash >>> 32) * words.capacity()) >>> 32);
  }

  private static long bits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
