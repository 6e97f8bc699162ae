package dev.skald.node.storage.rocks;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.port.Store;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/**
 * The rows that expire within one span of time: a column family of sorted ones, and the blocks of
 * those that were appended. They are dropped whole when that time has passed, so expiry reads and
 * writes no row, however many there are.
 */
public record ExpiryWindow(Span span, Family family, KeyBlocks blocks, KeyFilter filter) {
  /** It is for a key that the filter has not ruled out. */
  byte @Nullable [] get(byte[] key, long hash) throws RocksDBException {
    byte[] appended =
        key[0] == Store.APPENDED_TABLE ? blocks.find(key, hash, filter.endOf(hash)) : null;
    return appended != null ? appended : family.get(key);
  }

  boolean rulesOut(byte table, long hash) {
    return filters(table) && filter.rulesOut(hash);
  }

  /** Whether windows' filters hold that table's keys. */
  static boolean filters(byte table) {
    return table != Store.LAST_EXPIRING_TABLE;
  }

  /** Epoch milliseconds from {@code start} up to but not including {@code end}. */
  public record Span(long start, long end) {
    private static final Pattern NAME = Pattern.compile("expiring-([0-9]{1,19})-([0-9]{1,19})");

    /** Gives null for a family that is no window. */
    static @Nullable Span named(byte[] family) {
      Matcher name = NAME.matcher(new String(family, US_ASCII));
      return name.matches()
          ? new Span(Long.parseLong(name.group(1)), Long.parseLong(name.group(2)))
          : null;
    }

    byte[] name() {
      return ("expiring-" + start + "-" + end).getBytes(US_ASCII);
    }

    /** The name of the family of its {@link KeyBlocks}. */
    byte[] blocksName() {
      return ("keys-" + start + "-" + end).getBytes(US_ASCII);
    }

    boolean holds(long expiry) {
      return start <= expiry && expiry < end;
    }
  }
}
