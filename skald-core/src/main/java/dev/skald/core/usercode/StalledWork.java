package dev.skald.core.usercode;

import dev.skald.core.request.JsonObject;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The durable list of work that keeps failing, which is what an operator sees as stalled. */
public final class StalledWork {
  /** Stored by position: add only at the end. */
  public enum Kind {
    HANDLER("handler"),
    SCHEDULE("schedule"),
    EVENTS("events from"),
    CALL("call"),
    SAGA("saga"),
    /** An object that clients call, and that this build can't read. */
    STATE("state"),
    /**
     * A handler's message that was refused. Its work is the message's body, if that is small. Also
     * a {@link Reconciliation}.
     */
    REFUSED("refused"),
    /** An object or a saga that can't be read for its indexes. */
    INDEX("index");

    private final String label;

    Kind(String label) {
      this.label = label;
    }
  }

  private static final Kind[] KINDS = Kind.values();

  /** {@code work} is whatever its part of the runtime needs to find the work again. */
  public record Item(
      Address owner, Kind kind, String name, String reason, long since, int failures, byte[] work)
      implements Row {
    public static Item read(Input in) {
      return new Item(
          Address.read(in),
          in.oneOf(KINDS),
          in.string(),
          in.string(),
          in.varlong(),
          in.varint(),
          in.bytes());
    }

    @Override
    public void writeTo(Output out) {
      owner
          .writeTo(out)
          .u8(kind.ordinal())
          .string(name)
          .string(reason)
          .varint(since)
          .varint(failures)
          .bytes(work);
    }

    public JsonObject describe() {
      String what = name.isEmpty() ? kind.label : kind.label + " " + name;
      return new JsonObject()
          .text("type", owner.type())
          .text("key", owner.key())
          .text("what", Reconciliation.is(this) ? name : what)
          .text("call", kind == Kind.CALL ? name : "")
          .text("refused", kind == Kind.REFUSED ? name : "")
          .json("body", kind == Kind.REFUSED ? work : Bytes.EMPTY)
          .text("reason", reason)
          .number("since", since)
          .number("failures", failures);
    }
  }

  private final Rows rows;
  private final LongSupplier now;

  public StalledWork(Rows rows, LongSupplier now) {
    this.rows = rows;
    this.now = now;
  }

  public void report(
      Address owner, Kind kind, String name, String reason, int failures, byte[] work) {
    Item earlier = find(owner, kind, name);
    long since = earlier == null ? now.getAsLong() : earlier.since();
    int count =
        failures < 0 ? Integer.MAX_VALUE : failures; // One that overflowed could not be read.
    rows.put(key(owner, kind, name), new Item(owner, kind, name, reason, since, count, work));
  }

  public void clear(Address owner, Kind kind, String name) {
    rows.delete(key(owner, kind, name));
  }

  public @Nullable Item find(Address owner, Kind kind, String name) {
    return rows.get(key(owner, kind, name), Item::read);
  }

  private static Key key(Address owner, Kind kind, String name) {
    return Key.of(prefix(owner, kind).string(name));
  }

  /** What the keys of an owner's items of one kind begin with. */
  public static Output prefix(Address owner, Kind kind) {
    return Table.STALLED.key(owner).u8(kind.ordinal());
  }
}
