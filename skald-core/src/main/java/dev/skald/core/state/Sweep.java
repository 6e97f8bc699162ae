package dev.skald.core.state;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.model.catalog.Address;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes, a page at a time, the rows that a split has given to the other half. Its own row says
 * how far it has got. Until that is gone, listings of keys pass over such rows.
 */
public final class Sweep {
  /** A store that has this row may still have rows of the other half. */
  public static final Key KEY = Key.of(Table.SWEEP.key());

  private final Rows rows;
  private final Ownership ownership;
  private @Nullable Key cursor;

  /** Make it before anything lists keys. */
  public Sweep(Rows rows, CommittedState state, ShardSpec shard) {
    this.rows = rows;
    ownership = new Ownership(state, shard);
    rows.confineTo(ownership);
    Row.Raw row = rows.get(KEY, Row.Raw::read);
    if (row != null) {
      cursor = new Key(row.bytes());
      rows.hide(ownership::isForeign);
    }
  }

  /** Has the next leaders, of both halves, start from the top. Don't {@link #advance} after it. */
  public void prepare() {
    rows.put(KEY, new Row.Raw(Table.META.key().toBytes()));
  }

  public boolean underWay() {
    return cursor != null;
  }

  /**
   * Looks at up to {@code limit} more rows, or says that there were none left.
   *
   * @param leaving hears of each running saga of the other half, while its row is still there
   */
  public boolean advance(int limit, Consumer<Address> leaving) {
    if (cursor == null) {
      return false;
    }
    for (Ownership.Stretch stretch : ownership.suspects()) {
      if (cursor.compareTo(stretch.to()) < 0) {
        Key from = cursor.compareTo(stretch.from()) > 0 ? cursor : stretch.from();
        KeyPage page = rows.pageOfAll(from, stretch.to(), limit);
        page.keys().stream().filter(ownership::isForeign).forEach(key -> remove(key, leaving));
        cursor = requireNonNullElse(page.next(), stretch.to());
        rows.put(KEY, new Row.Raw(cursor.bytes()));
        return true;
      }
    }
    return false;
  }

  /** Ends it, once {@link #advance} has nothing left. */
  public void finish() {
    cursor = null;
    rows.delete(KEY);
    rows.hide(null);
  }

  private void remove(Key key, Consumer<Address> leaving) {
    rows.delete(key);
    if (key.bytes()[0] == Table.SAGA_INPUT.id()) {
      leaving.accept(Address.read(key.from(Table.OWNER_AT)));
      // A running saga's row never expires. Its key differs from the input's only in the table.
      byte[] saga = key.bytes().clone();
      saga[0] = (byte) Table.SAGA.id();
      rows.delete(new Key(saga));
    }
  }
}
