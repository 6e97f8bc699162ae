package dev.skald.core.context;

import dev.skald.core.request.Cursors;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes one page of a search that has no index, within bounds on its rows, bytes and time. So a
 * page holds up the shard's other work only briefly, and it may be empty before the end.
 */
public final class Scan {
  /** Keys are read in stretches of so many, or fewer where rows are large or lately deleted. */
  private static final int STRETCH = 1024;

  private static final int MOST_STRETCHES = 32;

  /** A page that has room reads another stretch only if it has taken less than this so far. */
  private static final long GOES_ON_NANOS = 4_000_000;

  private static final int PAGE_BYTES = 1 << 20;

  private Scan() {}

  /**
   * Goes through this shard's part of a table whose keys start with their owner's hash. After the
   * shard's last row, the page's {@code next} leads into the shard above.
   *
   * @param describe gives null for a row that is not wanted
   */
  public static Response ofShard(
      BatchContext context,
      KeyPage.Source source,
      Table table,
      String cursor,
      int limit,
      String field,
      Function<Key, @Nullable JsonObject> describe)
      throws Failure {
    return ofShard(context, source, table, cursor, rows -> rows >= limit, field, describe);
  }

  /** The same, for rows whose cost varies. {@code isFull} is given the number of rows so far. */
  public static Response ofShard(
      BatchContext context,
      KeyPage.Source source,
      Table table,
      String cursor,
      IntPredicate isFull,
      String field,
      Function<Key, @Nullable JsonObject> describe)
      throws Failure {
    return page(
        context,
        List.of(),
        after(table.key(), cursor),
        from -> keysOf(source, table, from),
        1,
        isFull,
        field,
        describe,
        Cursors.before(context.shard.end()));
  }

  /**
   * As {@link #ofShard}, with some items that have no rows at the head of the shard's first page.
   */
  public static Response ofShardWith(
      List<JsonObject> unstored,
      BatchContext context,
      Table table,
      String cursor,
      int limit,
      String field,
      Function<Key, @Nullable JsonObject> describe)
      throws Failure {
    Key first = after(table.key(), cursor);
    List<JsonObject> head = Cursors.decode(cursor).length <= Integer.BYTES ? unstored : List.of();
    return page(
        context,
        head,
        first,
        from -> keysOf(context.rows::page, table, from),
        1,
        rows -> rows >= Math.max(1, limit - head.size()),
        field,
        describe,
        Cursors.before(context.shard.end()));
  }

  private static KeyPage keysOf(KeyPage.Source source, Table table, Key from) {
    Key end = Key.of(table.key()).endOfPrefix();
    return endingBetweenHashes(source.page(from, end, STRETCH), from);
  }

  private static KeyPage endingBetweenHashes(KeyPage page, Key from) {
    Key stop = page.next();
    Key next = stop == null ? null : betweenHashes(from, stop);
    return next == null
        ? page
        : new KeyPage(page.keys().stream().filter(key -> key.compareTo(next) < 0).toList(), next);
  }

  /**
   * All types share the table, so a cursor must not spell out the row at which the page happened to
   * stop. This gives the start of that row's hash, and no more of it than is needed to get past
   * {@code from}. It gives null if the two have one hash.
   */
  private static @Nullable Key betweenHashes(Key from, Key stop) {
    for (int kept = Table.OWNER_AT - 1; kept <= Table.OWNER_AT; kept++) {
      // A cursor that has only a hash would be taken for the start of a shard.
      byte[] place = Arrays.copyOf(Arrays.copyOf(stop.bytes(), kept), Table.OWNER_AT + 1);
      Key next = Key.of(new Output(place.length).raw(place));
      if (next.compareTo(from) > 0 && next.compareTo(stop) <= 0) {
        return next;
      }
    }
    return null;
  }

  /** Goes through the rows whose keys start with {@code prefix}. */
  public static Response ofPrefix(
      BatchContext context,
      Output prefix,
      String cursor,
      int limit,
      String field,
      Function<Key, @Nullable JsonObject> describe)
      throws Failure {
    int length = prefix.size();
    Key end = Key.of(prefix).endOfPrefix();
    return page(
        context,
        List.of(),
        after(prefix, cursor),
        from -> context.rows.page(from, end, STRETCH),
        length,
        rows -> rows >= limit,
        field,
        describe,
        null);
  }

  private static Response page(
      BatchContext context,
      List<JsonObject> head,
      Key first,
      Function<Key, KeyPage> stretchFrom,
      int prefixLength,
      IntPredicate isFull,
      String field,
      Function<Key, @Nullable JsonObject> describe,
      byte @Nullable [] afterLast) {
    long began = context.loop.nanos();
    List<JsonObject> rows = new ArrayList<>();
    int bytes = 0;
    Key rest = first;
    boolean goesOn = true;
    for (int stretches = 1; goesOn && rest != null; stretches++) {
      KeyPage stretch = stretchFrom.apply(rest);
      List<Key> keys = stretch.keys();
      PageTimer timer = new PageTimer(context.loop);
      rest = null;
      for (int at = 0; at < keys.size() && rest == null; at++) {
        Key key = keys.get(at);
        JsonObject row = describe.apply(key);
        if (row != null) {
          rows.add(row);
          bytes += row.size();
        }
        if (at + 1 < keys.size()
            && (isFull.test(rows.size()) || bytes >= PAGE_BYTES || timer.ranOut())) {
          // A cursor may spell out a row that the reader has seen, or one under its own prefix.
          rest =
              row != null || prefixLength > 1 ? key.next() : betweenHashes(key, keys.get(at + 1));
        }
      }
      goesOn =
          rest == null
              && keys.size() > STRETCH / 2
              && stretches < MOST_STRETCHES
              && !isFull.test(rows.size())
              && bytes < PAGE_BYTES
              && context.loop.nanos() - began < GOES_ON_NANOS;
      rest = rest == null ? stretch.next() : rest;
    }
    byte[] next = rest != null ? placeOf(rest, prefixLength) : afterLast;
    rows.addAll(0, head);
    return Response.ok(Cursors.page(field, rows, next));
  }

  /**
   * What a cursor holds of a key. A first page may get nowhere, and readers take an empty cursor
   * for the end, so the start of a list is a zero.
   */
  public static byte[] placeOf(Key key, int prefixLength) {
    return key.bytes().length == prefixLength
        ? new byte[1]
        : key.from(prefixLength).copyRest().toBytes();
  }

  private static Key after(Output prefix, String cursor) throws Failure {
    return Key.of(prefix.raw(placeOf(cursor)));
  }

  public static byte[] placeOf(String cursor) throws Failure {
    try {
      return Cursors.decode(cursor);
    } catch (MalformedException notOurs) {
      throw new Failure(ResultCode.INVALID, "the cursor is not one of this list's");
    }
  }
}
