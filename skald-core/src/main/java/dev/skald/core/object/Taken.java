package dev.skald.core.object;

import dev.skald.core.channel.StepKey;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * What one step did to its object.
 *
 * @param object null if there is nothing to undo: the step was refused, undone, fenced or final
 * @param waiting whether its saga is being undone, and has had to wait to delete some object
 * @param entry the number of its entry in the object's journal, or 0 if a format before 5 saved it
 */
record Taken(
    @Nullable Address object,
    String handler,
    byte[] body,
    byte[] result,
    boolean waiting,
    long entry,
    Deletion deletion) {
  /** Whether its undo has asked to delete the object. Stored by position. */
  enum Deletion {
    NONE,
    ASKED,
    /** That was all that it did, and was not carried out. */
    RUNS_AGAIN
  }

  static final Taken CLOSED =
      new Taken(null, "", Bytes.EMPTY, Bytes.EMPTY, false, 0, Deletion.NONE);

  /** A {@link StepKey} at the object with that hash. */
  record StepId(int objectHash, long nonce, int branch) {
    StepId(int objectHash, StepKey step) {
      this(objectHash, step.nonce(), step.branch());
    }

    static StepId read(Input in) {
      return new StepId(in.i32(), in.i64(), in.varint());
    }

    Output writeTo(Output out) {
      return out.i32(objectHash).i64(nonce).varint(branch);
    }

    Key rowKey() {
      return Key.of(writeTo(Table.STEP_KEY.key()));
    }
  }

  static Taken read(byte[] encoded) {
    Input in = new Input(encoded);
    return in.bool()
        ? new Taken(
            Address.read(in),
            in.name(),
            in.bytes(),
            in.bytes(),
            in.bool(),
            in.remaining() > 0 ? in.varlong() : 0,
            in.remaining() > 0 ? in.oneOf(Deletion.values()) : Deletion.NONE)
        : CLOSED;
  }

  Output writeTo(Output out) {
    if (object == null) {
      return out.bool(false);
    }
    object.writeTo(out.bool(true)).string(handler).bytes(body).bytes(result).bool(waiting);
    if (deletion != Deletion.NONE) {
      return out.varint(entry).u8(deletion.ordinal());
    }
    return entry == 0 ? out : out.varint(entry);
  }

  Taken with(Deletion asked) {
    return new Taken(object, handler, body, result, waiting, entry, asked);
  }

  Taken markedWaiting() {
    return new Taken(object, handler, body, result, true, entry, deletion);
  }
}
