package dev.skald.core.index;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.Envelope;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Term;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.math.BigInteger;
import org.jspecify.annotations.Nullable;

/**
 * The entries that a shard holds, and their totals. An entry records what it has added, so one that
 * is posted twice counts once, and one that is swept takes its share away.
 */
final class Entries {
  /** {@code amount} is null unless it counts towards a total. */
  private record Entry(int history, @Nullable Long amount) implements Row {
    static Entry read(Input in) {
      Long amount = in.fields().get(Field.INDEX_AMOUNT, Input::i64);
      return new Entry(in.varint(), amount);
    }

    @Override
    public void writeTo(Output out) {
      out.fields(Fields.NONE.with(Field.INDEX_AMOUNT, amount, Output::i64)).varint(history);
    }
  }

  /** Of a term's entries in one bucket. */
  record Total(long count, BigInteger sum) implements Row {
    static final Total NONE = new Total(0, BigInteger.ZERO);

    static Total read(Input in) {
      return new Total(in.i64(), new BigInteger(in.bytes()));
    }

    Total plus(long entries, BigInteger amount) {
      return new Total(count + entries, sum.add(amount));
    }

    @Override
    public void writeTo(Output out) {
      out.i64(count).bytes(sum.toByteArray());
    }
  }

  private final Rows rows;

  Entries(Rows rows) {
    this.rows = rows;
  }

  void receive(Envelope.IndexEntry entry) {
    Key key = keyOf(entry.destination(), entry.term(), entry.key().getBytes(UTF_8));
    Long amount = entry.amount();
    Entry last = amount == null ? null : rows.get(key, Entry::read);
    if (last != null) {
      add(key, -1, last.amount);
    }
    if (entry.present()) {
      add(key, 1, amount);
      rows.put(key, new Entry(entry.history(), amount));
    } else {
      rows.delete(key);
      rows.removesLate(entry.deletedAt());
    }
  }

  /** Its owner may have forgotten an older entry. If not, it has been posted again, or will be. */
  void sweep(Key key, int history) {
    Entry entry = rows.require(key, Entry::read);
    if (entry.history < history) {
      add(key, -1, entry.amount);
      rows.delete(key);
    }
  }

  private void add(Key entry, int sign, @Nullable Long amount) {
    if (amount == null) {
      return;
    }
    Input in = entry.from(1);
    Key key = totalKey(in.i32(), Term.read(in));
    Total total = at(key).plus(sign, BigInteger.valueOf(amount).multiply(BigInteger.valueOf(sign)));
    if (total.count == 0) {
      rows.delete(key);
    } else {
      rows.put(key, total);
    }
  }

  Total totalOf(int hash, Term term) {
    return at(totalKey(hash, term));
  }

  private Total at(Key key) {
    return requireNonNullElse(rows.get(key, Total::read), Total.NONE);
  }

  private static Key totalKey(int hash, Term term) {
    return Key.of(term.writeTo(Table.INDEX_TOTAL.key().i32(hash)));
  }

  static Key keyOf(int hash, Term term, byte[] place) {
    return Key.of(term.writeTo(Table.INDEX_ENTRY.key().i32(hash)).raw(place));
  }
}
