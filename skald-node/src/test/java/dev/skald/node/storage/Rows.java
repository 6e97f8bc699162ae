package dev.skald.node.storage;

import dev.skald.core.port.Store;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import dev.skald.node.storage.rocks.StorageLimits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Changes for a checkpoint. A null value deletes. */
final class Rows implements Store.Changes {
  static final int FILES = 32;

  final NavigableMap<byte[], byte[]> map = new TreeMap<>(Arrays::compareUnsigned);
  final List<Map.Entry<byte[], byte[]>> appended = new ArrayList<>();

  static StorageLimits limits(long memoryBytes, long retainedLogBytes) {
    return new StorageLimits(
        memoryBytes, FILES, retainedLogBytes, Duration.ofSeconds(100), Duration.ofDays(1), false);
  }

  static byte[] key(int table, long number) {
    return new Output(13).u8(table).i32((int) (Bytes.mix(number) >>> 34)).i64(number).toBytes();
  }

  static byte[] journalKey(int retention, long number) {
    return new Output(13).u8(Store.JOURNAL_TABLE).i32(retention).i64(number).toBytes();
  }

  /** A value that starts with a number and compresses to about half. */
  static byte[] value(long number, int size) {
    byte[] value = new byte[size];
    for (int at = 8; at + 8 <= size; at += 16) {
      Bytes.setLong(value, at, Bytes.mix(number * 31 + at));
    }
    Bytes.setLong(value, 0, number);
    return value;
  }

  Rows put(byte[] key, byte[] value) {
    map.put(key, value);
    return this;
  }

  Rows append(byte[] key, byte[] value) {
    appended.add(Map.entry(key, value));
    return this;
  }

  @Override
  public void forEachInKeyOrder(Store.ChangeVisitor visitor) {
    map.forEach((key, value) -> give(key, value, visitor));
  }

  @Override
  public void forEachAppended(Store.ChangeVisitor visitor) {
    appended.forEach(row -> give(row.getKey(), row.getValue(), visitor));
  }

  private static void give(byte[] key, byte[] value, Store.ChangeVisitor visitor) {
    Output both = new Output(64).u8(0).raw(key).raw(value == null ? Bytes.EMPTY : value);
    visitor.visit(both.array(), 1, key.length, 1 + key.length, value == null ? -1 : value.length);
  }
}
