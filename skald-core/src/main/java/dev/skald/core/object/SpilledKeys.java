package dev.skald.core.object;

import dev.skald.core.object.StepRecord.StepId;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The steps' keys that are rows. A counting filter says which keys are not among them, so that a
 * new step needs no read of the store. Each leader fills its filter by going through the rows once.
 */
final class SpilledKeys {
  private static final Key FIRST = Key.of(Table.STEP_KEY.key());
  private static final int PAGE = 1024;

  /** One turn reads no more pages than this. */
  private static final int MOST_PAGES = 32;

  private static final int MOST_BOOKMARKS = 1024;

  private final Rows rows;
  private final int filterBytes;

  /** How many counted keys have each hash. A count that reaches its limit stays there. */
  private byte[] filter = Bytes.EMPTY;

  private long counted;

  /** The rows from this one on are not in the filter yet. Null once all are. */
  private @Nullable Key uncounted = FIRST;

  /**
   * For objects with more keys than one turn reads, the key before which none of theirs can be
   * undone. The least recently advanced is first.
   */
  private final SequencedMap<Address, Key> bookmarks = new LinkedHashMap<>();

  SpilledKeys(Rows rows, int filterBytes) {
    this.rows = rows;
    this.filterBytes = filterBytes;
    countSome();
  }

  /** Adds a page of rows to the filter, unless that is already too full to be of use. */
  void countSome() {
    if (uncounted != null && counted < 2L * filterBytes) {
      KeyPage page = rows.page(uncounted, FIRST.endOfPrefix(), PAGE);
      uncounted = page.next();
      page.keys().forEach(key -> count(StepId.read(key.from(1)), 1));
    }
  }

  private boolean isCounted(StepId id) {
    return uncounted == null || id.rowKey().compareTo(uncounted) < 0;
  }

  private void count(StepId id, int change) {
    if (!isCounted(id)) {
      return;
    }
    if (filter.length == 0) {
      filter = new byte[filterBytes];
    }
    counted += change;
    int place = placeOf(id);
    if (filter[place] < Byte.MAX_VALUE) {
      filter[place] = (byte) (filter[place] + change);
    }
  }

  private int placeOf(StepId id) {
    return Math.floorMod(Bytes.mix(id.nonce() + id.branch()), filterBytes);
  }

  boolean mayHave(StepId id) {
    return !isCounted(id) || (counted > 0 && filter[placeOf(id)] > 0);
  }

  @Nullable StepRecord find(StepId id) {
    Row.Raw row = mayHave(id) ? rows.get(id.rowKey(), Row.Raw::read) : null;
    return row == null ? null : StepRecord.read(row.bytes());
  }

  /** The key must be new. */
  void add(StepId id, byte[] encoded) {
    Key key = id.rowKey();
    rows.insert(key, new Row.Raw(encoded));
    count(id, 1);
    Address object = bookmarks.isEmpty() ? null : StepRecord.read(encoded).object();
    if (object != null) {
      bookmarks.computeIfPresent(object, (unused, mark) -> key.compareTo(mark) < 0 ? key : mark);
    }
  }

  /** The key must be here. */
  void replace(StepId id, byte[] encoded) {
    rows.put(id.rowKey(), new Row.Raw(encoded));
  }

  /** A saga also frees the key of a step that was handed back, and so left none. */
  void remove(StepId id) {
    if (!isCounted(id) || find(id) != null) {
      rows.delete(id.rowKey());
      count(id, -1);
    }
  }

  /** As {@link StepKeys#anyUndoable}. */
  boolean anyUndoable(Address object) throws Failure {
    if (uncounted == null && counted == 0) {
      return false;
    }
    Key first = Key.of(Table.STEP_KEY.key().i32(object.hash()));
    int pages = 0;
    for (Key from = bookmarks.getOrDefault(object, first); from != null; ) {
      if (pages++ == MOST_PAGES) {
        bookmarks.putLast(object, from);
        if (bookmarks.size() > MOST_BOOKMARKS) {
          bookmarks.pollFirstEntry();
        }
        throw new Failure(
            ResultCode.BUSY, "the object has had so many steps that its deletion takes more tries");
      }
      KeyPage page = rows.page(from, first.endOfPrefix(), PAGE);
      for (Key key : page.keys()) {
        if (object.equals(StepRecord.read(rows.require(key, Row.Raw::read).bytes()).object())) {
          return true;
        }
      }
      from = page.next();
    }
    return false;
  }
}
