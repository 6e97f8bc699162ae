package dev.skald.core.backup;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.wire.Output;
import java.util.Arrays;

/**
 * The build that last led a shard: the hash of its code, the digest of its manifest, and whether it
 * has gone through the shard's work. Every release only compares these bytes, so one that wrote
 * others just counts as another build.
 */
public final class LastBuild {
  private static final Key KEY = Key.of(Table.LAST_BUILD.key());
  private static final int NAME_BYTES = 2 * Long.BYTES;

  private LastBuild() {}

  /** Whether the shard was last led by another build. */
  public static boolean differs(Rows rows, Catalog build) {
    byte[] last = stored(rows);
    int known = Math.min(last.length, NAME_BYTES);
    return !Arrays.equals(last, 0, known, encode(build, false), 0, known);
  }

  public static boolean hasGoneThrough(Rows rows, Catalog build) {
    return Arrays.equals(stored(rows), encode(build, true));
  }

  public static void put(Rows rows, Catalog build, boolean goneThrough) {
    rows.put(KEY, new Row.Raw(encode(build, goneThrough)));
  }

  /** For a restore, which may bring another release of Skald to the same code. */
  public static void keepOnlyCode(Rows rows) {
    byte[] last = stored(rows);
    rows.put(KEY, new Row.Raw(Arrays.copyOf(last, Math.min(last.length, Long.BYTES))));
  }

  private static byte[] stored(Rows rows) {
    Row.Raw last = rows.get(KEY, Row.Raw::read);
    return (last == null ? Row.Raw.EMPTY : last).bytes();
  }

  private static byte[] encode(Catalog build, boolean goneThrough) {
    long rest = build.digest() ^ build.classPath().forNames();
    Output out = new Output(NAME_BYTES + 1).i64(build.code()).i64(rest);
    return out.bool(goneThrough).toBytes();
  }
}
