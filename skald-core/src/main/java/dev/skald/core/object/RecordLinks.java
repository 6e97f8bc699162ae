package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.TurnContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.RecordKey;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists the idempotency keys under which an object has been given a sink's record. No scan finds an
 * appended answer, so each record has a chain of links to its keys. Answers of format 5 and earlier
 * have none, and are scanned for until they have all gone.
 */
final class RecordLinks {
  /** Follows a record's name in the keys of its links. No UTF-8 has this byte. */
  private static final int LINK = 0xFF;

  private static final int PAGE = 16;

  /** Operators' commands leave sorted rows too. If there are more, scans go on. */
  private static final int MOST_OTHER_ROWS = 256;

  private static final long LOOK_MILLIS = 10_000;

  /**
   * The latest link is under the record's name, and each earlier one also under its number.
   *
   * @param rest what follows the record's name in the idempotency key
   */
  private record Link(long expiresAt, long number, String rest) implements Row {
    static Link read(Input in) {
      return new Link(in.i64(), in.varlong(), in.string());
    }

    @Override
    public void writeTo(Output out) {
      out.i64(expiresAt).varint(number).string(rest);
    }
  }

  private final TurnContext context;
  private boolean allLinked;
  private long nextLook = Long.MIN_VALUE;

  RecordLinks(TurnContext context) {
    this.context = context;
  }

  /** Notes a key whose answer has just been stored. */
  void add(Address object, RecordKey call, long expiresAt) {

    Key head = Key.of(linkKey(object, call.record()));
    Link last = context.rows.get(head, Link::read);
    if (last != null) {
      context.rows.append(Key.of(linkKey(object, call.record()).i64(last.number)), last);
    }
    context.rows.append(
        head,
        new Link(
            last == null ? expiresAt : Math.max(expiresAt, last.expiresAt),
            last == null ? 0 : last.number + 1,
            call.text().substring(call.record().length())));
  }

  /** Some of their answers may have expired. */
  SortedSet<String> keysOf(Address object, String record) {
    SortedSet<String> keys = new TreeSet<>();
    Link link = read(linkKey(object, record));
    while (link != null) {
      keys.add(record + link.rest);
      link = link.number == 0 ? null : read(linkKey(object, record).i64(link.number - 1));
    }
    if (!allLinked()) {
      scan(object, record, keys);
    }
    return keys;
  }

  private @Nullable Link read(Output key) {
    return context.rows.get(Key.of(key), Link::read);
  }

  private static Output linkKey(Address object, String record) {
    byte[] name = record.getBytes(UTF_8);
    Output key = Table.CLIENT_KEY.key(Table.OWNER_AT + object.size() + name.length + 1);
    return object.writeTo(key.i32(object.hash())).raw(name).u8(LINK);
  }

  private void scan(Address object, String record, SortedSet<String> keys) {
    Key prefix = Invocations.keyOf(object, record);
    for (Key from = prefix; from != null; ) {
      KeyPage page = context.rows.pageOnce(from, prefix.endOfPrefix(), PAGE);
      page.keys().forEach(row -> keys.add(textOf(row)));
      from = page.next();
    }
  }

  /** Whether the shard has no record's answer that lacks a link. From format 6, it gets no more. */
  private boolean allLinked() {
    if (!allLinked && context.loop.millis() >= nextLook) {
      nextLook = context.loop.millis() + LOOK_MILLIS;
      Key table = Key.of(Table.CLIENT_KEY.key());
      KeyPage page = context.rows.page(table, table.endOfPrefix(), MOST_OTHER_ROWS);
      allLinked =
          page.next() == null
              && page.keys().stream().noneMatch(row -> RecordKey.parse(textOf(row)) != null);
    }
    return allLinked;
  }

  private static String textOf(Key answer) {
    Input in = answer.from(Table.OWNER_AT);
    Address.read(in);
    return new String(in.raw(in.remaining()), UTF_8);
  }
}
