package dev.skald.testkit.storage;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** What one simulated store durably holds. */
final class StoreContents {
  private static final byte[] FIRST_EXPIRING = {Store.JOURNAL_TABLE};
  private static final byte[] FIRST_LASTING = {Store.LAST_EXPIRING_TABLE + 1};

  final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);

  /** The keys of the rows that were appended, which scans don't find. */
  final Set<byte[]> appended = new TreeSet<>(Arrays::compareUnsigned);

  Position position = Position.NONE;

  /** The key of a row that fails its checksum. */
  byte @Nullable [] damagedKey;

  /** No row expires before this, which spares a large store a scan each second. */
  private long earliestExpiry = Long.MIN_VALUE;

  StoreContents copy() {
    StoreContents copy = new StoreContents();
    copy.rows.putAll(rows);
    copy.appended.addAll(appended);
    copy.position = position;
    copy.damagedKey = damagedKey;
    return copy;
  }

  void apply(Store.Changes changes, Position to) {
    byte[][] previous = {Bytes.EMPTY};
    changes.forEachInKeyOrder(
        (bytes, keyAt, keyLength, valueAt, valueLength) -> {
          byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
          if (Arrays.compareUnsigned(previous[0], key) >= 0) {
            throw new IllegalArgumentException("a checkpoint's keys must be distinct and in order");
          }
          previous[0] = key;
          if (appended.contains(key)) {
            throw new IllegalArgumentException("an appended row can't be put or deleted");
          } else if (valueLength < 0) {
            rows.remove(key);
          } else {
            put(key, Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength));
          }
        });
    changes.forEachAppended(
        (bytes, keyAt, keyLength, valueAt, valueLength) -> {
          byte[] key = Arrays.copyOfRange(bytes, keyAt, keyAt + keyLength);
          put(key, Arrays.copyOfRange(bytes, valueAt, valueAt + valueLength));
          appended.add(key);
        });
    position = to;
  }

  private void put(byte[] key, byte[] value) {
    rows.put(key, value);
    if (key[0] >= FIRST_EXPIRING[0] && key[0] < FIRST_LASTING[0]) {
      earliestExpiry = Math.min(earliestExpiry, Bytes.getLong(value, 0));
    }
  }

  /** Drops most expired rows but not all, because replicas don't drop them in step. */
  void expire(long time, long keptFrom, RandomGenerator random) {
    if (time <= earliestExpiry) {
      return;
    }
    earliestExpiry = Long.MAX_VALUE;
    rows.subMap(FIRST_EXPIRING, FIRST_LASTING)
        .entrySet()
        .removeIf(
            row -> {
              long limit = row.getKey()[0] == Store.JOURNAL_TABLE ? time : Math.min(time, keptFrom);
              long expiry = Bytes.getLong(row.getValue(), 0);
              earliestExpiry = Math.min(earliestExpiry, expiry);
              return expiry < limit && random.nextInt(4) != 0;
            });
    appended.retainAll(rows.keySet());
  }

  byte[] encode() {
    Output out = new Output(1024).i32(position.term()).i64(position.index()).varint(rows.size());
    rows.forEach((key, value) -> out.bytes(key).bytes(value).bool(appended.contains(key)));
    return out.i64(Bytes.hash(out.array(), 0, out.size())).toBytes();
  }

  /** Gives null unless these are the bytes that {@link #encode} gave. */
  static @Nullable StoreContents decode(byte[] bytes) {
    int length = bytes.length - 8;
    if (length < 0 || Bytes.getLong(bytes, length) != Bytes.hash(bytes, 0, length)) {
      return null;
    }
    Input in = new Input(bytes);
    StoreContents contents = new StoreContents();
    contents.position = new Position(in.i32(), in.i64());
    for (int left = in.count(); left > 0; left--) {
      byte[] key = in.bytes();
      contents.rows.put(key, in.bytes());
      if (in.bool()) {
        contents.appended.add(key);
      }
    }
    return contents;
  }
}
