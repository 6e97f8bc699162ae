package dev.skald.core.object;

import dev.skald.core.journal.Head;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/** An object's state, and what it needs to find its other rows. */
final class ObjectRow implements Row {
  private static final int MOST_OTHER_BYTES = 64;

  /** A busy object is logged twice in a batch if its state is no larger. */
  private static final int LARGEST_SETTLED = 512;

  /** Added to the version, which is far smaller, if a {@link #feedKey} follows. */
  private static final int HAS_FEED_KEY = 1 << 20;

  /** Added to the version for {@link #hasOneSchedule}. Since format 6. */
  private static final int HAS_ONE_SCHEDULE = 1 << 19;

  final Address address;
  private final Key key;
  int version;

  /** Empty for the initial state. */
  byte[] state = Bytes.EMPTY;

  Head journal = Head.NONE;

  /**
   * The batch of its journal's first entry, which tells that journal from a deleted object's of the
   * same key. It is 0 if that entry was written before format 3.
   */
  long journalBegan;

  /**
   * A random number in the keys of its collections and schedules. Deleting the object resets it,
   * which hides those rows at once. It is 0 until the object has any.
   */
  long life;

  /** Set once a firing has looked for its other schedules in vain, until it gets a new one. */
  boolean hasOneSchedule;

  long parkedEvents;

  /** See {@link StateSeals}. It is empty until a state is sealed, and after a deletion. */
  byte[] feedKey = Bytes.EMPTY;

  private ObjectRow(Address address, Key key) {
    this.address = address;
    this.key = key;
  }

  static ObjectRow load(Rows rows, Address address) {
    return load(rows, address, keyOf(address), Rows.UNPROVEN);
  }

  static ObjectRow load(Rows rows, Address address, Key key, long absentBefore) {
    ObjectRow stored = rows.get(key, absentBefore, in -> new ObjectRow(address, key).restore(in));
    return stored != null ? stored : new ObjectRow(address, key);
  }

  static void readAhead(Rows rows, List<Address> addresses) {
    if (addresses.size() > 1) {
      rows.readAhead(addresses.stream().map(ObjectRow::keyOf).toList());
    }
  }

  static Key keyOf(Address address) {
    return Key.of(Table.OBJECT.key(address));
  }

  private ObjectRow restore(Input in) {
    int tagged = in.varint();
    version = tagged & ~(HAS_FEED_KEY | HAS_ONE_SCHEDULE);
    hasOneSchedule = (tagged & HAS_ONE_SCHEDULE) != 0;
    feedKey = (tagged & HAS_FEED_KEY) == 0 ? Bytes.EMPTY : in.bytes();
    state = in.bytes();
    journal = Head.read(in);
    life = in.varlong();
    parkedEvents = in.varlong();
    journalBegan = in.remaining() > 0 ? in.varlong() : 0;
    return this;
  }

  void save(Rows rows) {
    if (journal.number() <= 1) {
      journalBegan = journal.batch();
    }
    if (state.length == 0 && journal.number() == 0 && life == 0 && parkedEvents == 0) {
      rows.delete(key);
    } else {
      rows.put(key, this);
    }
  }

  /** Starts the key of one of this life's rows. */
  Output childKey(Table table) {
    return table.key(address).i64(life);
  }

  @Override
  public boolean settled() {
    return state.length <= LARGEST_SETTLED;
  }

  @Override
  public int encodedSize(Output scratch) {
    return state.length + feedKey.length + MOST_OTHER_BYTES;
  }

  @Override
  public void writeTo(Output out) {
    int tagged = hasOneSchedule ? version | HAS_ONE_SCHEDULE : version;
    if (feedKey.length == 0) {
      out.varint(tagged);
    } else {
      out.varint(tagged | HAS_FEED_KEY).bytes(feedKey);
    }
    journal.writeTo(out.bytes(state)).varint(life).varint(parkedEvents);
    if (journalBegan != 0) {
      out.varint(journalBegan);
    }
  }
}
