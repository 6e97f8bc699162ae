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
 */
record StepRecord(@Nullable Address object, String handler, byte[] body, byte[] result) {
  static final StepRecord CLOSED = new StepRecord(null, "", Bytes.EMPTY, Bytes.EMPTY);

  /**
   * Format 5's mark on a step whose undo only asked to delete, and was answered as done. Its object
   * is listed as {@code reconcile-deletion}.
   */
  private static final int UNDONE_WITHOUT_DELETION = 2;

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

  static StepRecord read(byte[] encoded) {
    Input in = new Input(encoded);
    if (!in.bool()) {
      return CLOSED;
    }
    StepRecord step = new StepRecord(Address.read(in), in.name(), in.bytes(), in.bytes());
    // Up to format 5, undos that deleted were ordered by a flag, a journal number and a mark.
    in.bool();
    if (in.remaining() > 0) {
      in.varlong();
    }
    return in.remaining() > 0 && in.u8() == UNDONE_WITHOUT_DELETION ? CLOSED : step;
  }

  Output writeTo(Output out) {
    return object == null
        ? out.bool(false)
        : object.writeTo(out.bool(true)).string(handler).bytes(body).bytes(result).bool(false);
  }
}
