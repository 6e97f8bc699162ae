package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What outlasts a channel's leader: its numbers, and its unconfirmed parcels. A parcel has a row of
 * its own or is in one of the {@link PackedRows}. Packed parcels may follow the last that the
 * channel's row counts, so that making one changes no other row.
 */
final class Backlog implements Row {
  // Beyond either, a parcel gets a row of its own. So a silent receiver pins only a few packed
  // rows.
  private static final int SMALL_PARCEL_BYTES = 512;
  private static final int MOST_PACKED = 64;

  final int destination;
  final Lane lane;
  private final BatchContext context;
  private final PackedRows packedRows;
  private final Key key;
  private final ArrayDeque<PackedRows.Entry> packed = new ArrayDeque<>(2);
  private int end;
  private Predecessor predecessor = Predecessor.NONE;
  private SharedParcels sharedParcels = SharedParcels.NONE;

  // Parcels before `confirmed` are gone, and `next` is unused.
  private long confirmed;
  private long next;
  private long bytes;

  /** The row of the last parcel that was started, or null while that is packed. */
  private @Nullable Key lastKey;

  /** An empty one, for the hashes from {@code destination} up to {@code end}. */
  Backlog(BatchContext context, PackedRows packedRows, int destination, int end, Lane lane) {
    this.context = context;
    this.packedRows = packedRows;
    this.destination = destination;
    this.end = end;
    this.lane = lane;
    key = Key.of(Table.CHANNEL.key().i32(destination).u8(lane.ordinal()));
  }

  /** Reads a channel's row, and holds its parcels among those {@code found} in packed rows. */
  static Backlog load(
      BatchContext context,
      PackedRows packedRows,
      Key key,
      Map<Parcel.Id, PackedRows.Entry> found) {
    Input name = key.from(1);
    int destination = name.i32();
    Lane lane = Lane.read(name);
    Backlog backlog =
        context.rows.require(
            key, in -> new Backlog(context, packedRows, destination, in.i32(), lane).restore(in));
    backlog.claim(found);
    return backlog;
  }

  private Backlog restore(Input in) {
    int source = in.i32();
    long first = in.varlong();
    long unused = in.varlong();
    predecessor = first == 0 ? Predecessor.read(in) : Predecessor.NONE;
    if (source == context.shard.id()) {
      confirmed = first;
      next = unused;
      bytes = in.varlong();
      sharedParcels = SharedParcels.read(in);
    } else if (first < unused) {
      // This shard was split off from the one that wrote the row, which still sends those parcels.
      predecessor = new Predecessor(source, unused);
    }
    return this;
  }

  private void claim(Map<Parcel.Id, PackedRows.Entry> found) {
    for (PackedRows.Entry later; (later = found.get(idOf(next))) != null; next++) {
      bytes += later.parcel.weight();
    }
    for (long number = confirmed; number < next; number++) {
      PackedRows.Entry entry = found.get(idOf(number));
      if (entry != null) {
        packed.add(entry.hold());
      }
    }
  }

  /** Brings the channel's row up to date in the open batch. */
  void save() {
    context.rows.put(key, this);
  }

  @Override
  public void writeTo(Output out) {
    out.i32(end).i32(context.shard.id()).varint(confirmed).varint(next);
    if (confirmed == 0) {
      predecessor.writeTo(out);
    }
    sharedParcels.writeTo(out.varint(bytes), confirmed);
  }

  /** Keeps the hashes below {@code middle}, and gives the rest a backlog of the same parcels. */
  Backlog divide(int middle) {
    Backlog upper = new Backlog(context, packedRows, middle, end, lane);
    upper.confirmed = confirmed;
    upper.next = next;
    upper.bytes = bytes;
    upper.predecessor = predecessor;
    upper.sharedParcels = sharedParcels = sharedParcels.and(destination, next);
    packed.forEach(entry -> upper.packed.add(entry.hold()));
    end = middle;
    save();
    upper.save();
    return upper;
  }

  int end() {
    return end;
  }

  long confirmed() {
    return confirmed;
  }

  long next() {
    return next;
  }

  long bytes() {
    return bytes;
  }

  /** What must reach the receiver before parcel 0. */
  Predecessor predecessor() {
    return predecessor;
  }

  /** Starts the next parcel. */
  Parcel start() {
    if (next == 0) {
      save();
    }
    Parcel parcel = new Parcel(new Output(128));
    packed.add(packedRows.add(idOf(next++), parcel).hold());
    lastKey = null;
    return parcel;
  }

  /** Adds to the last parcel, which must have been started in the open batch. */
  void append(Parcel last, Envelope envelope) {
    int before = last.weight();
    envelope.writeTo(last.bytes());
    int added = last.weight() - before;
    bytes += added;
    if (lastKey == null && (last.weight() > SMALL_PARCEL_BYTES || packed.size() > MOST_PACKED)) {
      packed.removeLast().letGo();
      lastKey = keyOf(next - 1);
      save();
    }
    if (lastKey == null) {
      packedRows.grew(added);
    } else {
      context.rows.insert(lastKey, last);
    }
  }

  Parcel parcel(long number) {
    for (PackedRows.Entry entry : packed) {
      if (entry.id.number() == number) {
        return entry.parcel;
      }
    }
    return context.rows.require(keyOf(number), Parcel::read);
  }

  /**
   * Lets go of the oldest parcel, of {@code size} bytes. {@link #save} must follow. {@code all} are
   * the backlogs of its lane.
   */
  void confirm(int size, Supplier<Stream<Backlog>> all) {
    long number = confirmed++;
    bytes -= size;
    if (!packed.isEmpty() && packed.element().id.number() == number) {
      packed.remove().letGo();
    } else if (!sharedParcels.contains(number)
        || all.get().noneMatch(other -> other.needs(idOf(number)))) {
      context.rows.delete(keyOf(number));
    }
  }

  /** Whether it has yet to have this shared parcel confirmed. */
  private boolean needs(Parcel.Id id) {
    return id.number() >= confirmed
        && sharedParcels.contains(id.number())
        && idOf(id.number()).equals(id);
  }

  private Parcel.Id idOf(long number) {
    return new Parcel.Id(sharedParcels.owner(number, destination), lane, number);
  }

  private Key keyOf(long number) {
    return Key.of(
        Table.OUTBOX
            .key()
            .i32(context.shard.id())
            .i32(sharedParcels.owner(number, destination))
            .u8(lane.ordinal())
            .i64(number));
  }
}
