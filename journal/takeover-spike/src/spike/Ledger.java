package spike;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * A shard's state: its store, under the records since its last checkpoint. A record is its kind, its
 * length and its fields. Rows are indexed where they lie in the log.
 */
final class Ledger {
  static final int START = 0, STAGE = 1, SETTLE = 2, CALL = 3, ATTEMPT = 4, END = 5;
  static final int TURN = 6, PUT = 7, INSERT = 8, DELETE = 9, SPILL = 10;

  /** The first bytes of keys. Those from SAGA on are running work. */
  static final byte OBJECT = 1, OUTCOME = 2, NAME = 3, SAGA = 4, STEP_KEY = 5, PARCEL = 6, MARK = 7, SPILLED = 8;

  record Change(byte[] key, byte[] value) {}

  /** A saga that has records here. A lazy ledger only notes where they are. */
  static final class Touched {
    Saga saga;
    boolean stored;
    int[] records;
    int count;
  }

  final byte[] log;
  final RocksDB store;
  final boolean lazy;
  final Map<Long, Touched> sagas = new HashMap<>();
  final List<Long> endedStored = new ArrayList<>();
  int storeReads;

  /** Open addressing. A slot has a hash, its key's place, its value's or 0, and whether it is new. */
  private int[] slots = new int[4 << 12];

  private int rows;

  Ledger(byte[] log, RocksDB store, boolean lazy) {
    this.log = log;
    this.store = store;
    this.lazy = lazy;
  }

  void apply(int from, int to) throws RocksDBException {
    for (Buf in = new Buf(log, from); in.at < to; ) {
      applyOne(in);
    }
  }

  private void applyOne(Buf in) throws RocksDBException {
    int start = in.at;
    int kind = in.u8();
    int length = (int) in.num();
    int end = in.at + length;
    switch (kind) {
      case TURN -> {
        put(in.skip(), in.skip(), false); // The object and its state.
        put(in.skip(), in.skip(), in.u8() == 1); // The step's key and its message.
      }
      case PUT, INSERT -> put(in.skip(), in.skip(), kind == INSERT);
      case DELETE -> put(in.skip(), 0, false);
      case END, SPILL -> {
        long number = in.num();
        Touched last = sagas.remove(number);
        if (last == null || last.stored) {
          endedStored.add(number);
        }
        put(in.skip(), in.skip(), true); // The outcome, or the whole saga.
        put(in.skip(), in.skip(), true); // The id, used for ever, or the saga's call.
      }
      default -> touch(in.num(), kind, start, in);
    }
    in.at = end;
  }

  private void touch(long number, int kind, int start, Buf in) throws RocksDBException {
    Touched entry = sagas.get(number);
    if (entry == null) {
      sagas.put(number, entry = new Touched());
      entry.stored = kind != START;
    }
    if (!lazy) {
      load(number, entry).apply(kind, in);
      return;
    }
    if (entry.records == null || entry.count == entry.records.length) {
      entry.records = entry.records == null ? new int[16] : Arrays.copyOf(entry.records, 2 * entry.count);
    }
    entry.records[entry.count++] = start;
  }

  /** The saga's stored row, if it has one, with its later records applied. */
  Saga load(long number, Touched entry) throws RocksDBException {
    if (entry.saga == null) {
      storeReads += entry.stored ? 1 : 0;
      entry.saga = entry.stored ? Saga.fromRow(store.get(sagaKey(number))) : new Saga();
      for (int i = 0; i < entry.count; i++) {
        Buf in = new Buf(log, entry.records[i]);
        int kind = in.u8();
        in.num();
        in.num();
        entry.saga.apply(kind, in);
      }
      entry.records = null;
    }
    return entry.saga;
  }

  /** Rows sort by their owner's hash, so neighbours in time are far apart. */
  static byte[] sagaKey(long number) {
    int hash = (int) (number * 0x9E3779B97F4A7C15L >>> 32);
    return ByteBuffer.allocate(13).put(SAGA).putInt(hash).putLong(number).array();
  }

  private void put(int key, int value, boolean isNew) {
    if (8 * rows >= slots.length) {
      int[] old = slots;
      slots = new int[2 * old.length];
      for (int i = 0; i < old.length; i += 4) {
        if (old[i + 1] != 0) {
          System.arraycopy(old, i, slots, find(old[i], old[i + 1]), 4);
        }
      }
    }
    // A key is its length, its table and then its hash.
    int hash = log[key + 2] << 24 ^ (log[key + 3] & 255) << 16 ^ (log[key + 4] & 255) << 8 ^ log[key + 5] & 255;
    hash += log[key + 1];
    int slot = find(hash, key);
    if (slots[slot + 1] == 0) {
      rows++;
      slots[slot] = hash;
      slots[slot + 1] = key;
      slots[slot + 3] = isNew ? 1 : 0;
    }
    slots[slot + 2] = value;
  }

  private int find(int hash, int key) {
    int length = log[key] + 1;
    for (int i = hash << 2 & slots.length - 1; ; i = i + 4 & slots.length - 1) {
      int other = slots[i + 1];
      if (other == 0
          || slots[i] == hash && Arrays.equals(log, other, other + length, log, key, key + length)) {
        return i;
      }
    }
  }

  /** What a checkpoint saves: the rows and sagas that have changed, unless they came and went. */
  List<Change> changes() throws RocksDBException {
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < slots.length; i += 4) {
      if (slots[i + 1] != 0 && (slots[i + 2] != 0 || slots[i + 3] == 0)) {
        byte[] value = slots[i + 2] == 0 ? null : new Buf(log, slots[i + 2]).field();
        changes.add(new Change(new Buf(log, slots[i + 1]).field(), value));
      }
    }
    Buf scratch = new Buf(new byte[4096], 0);
    for (Map.Entry<Long, Touched> each : sagas.entrySet()) {
      changes.add(new Change(sagaKey(each.getKey()), load(each.getKey(), each.getValue()).toRow(scratch)));
    }
    endedStored.forEach(number -> changes.add(new Change(sagaKey(number), null)));
    return changes;
  }
}
