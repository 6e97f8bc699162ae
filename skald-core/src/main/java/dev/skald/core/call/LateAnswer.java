package dev.skald.core.call;

import dev.skald.core.state.Key;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * How a resident call's first attempt has ended, on a node that has since handed its shard over or
 * split it.
 *
 * @param number the call's {@link Slot#number}, or 0 if it has a row
 * @param row the row that a split has made of it, from format 7 on
 * @param mark the {@link #markOf} the call as it was logged, since numbers may be used again
 * @param call the call as the attempt has left it
 */
record LateAnswer(
    long number, @Nullable Key row, long mark, Call call, long tookMillis, Ending ending) {
  private static final int APPLIED = 0;
  private static final int REFUSED = 1;
  private static final int FAILED = 2;
  private static final Ending.Cause[] CAUSES = Ending.Cause.values();

  static LateAnswer of(InFlightCall flight, long now) {
    Slot slot = flight.slot();
    Ending ending = flight.ending();
    long number = slot.row == null ? slot.number : 0;
    return new LateAnswer(
        number, slot.row, markOf(slot), flight.call(), now - flight.launchedAt(), ending);
  }

  static long markOf(Slot slot) {
    Output out = new Output(slot.bytes);
    slot.call.writeTo(out.string(slot.service));
    return Bytes.hash(out.array(), 0, out.size());
  }

  static LateAnswer read(Input in) {
    long number = in.varlong();
    Key row = number == 0 ? new Key(in.bytes()) : null;
    return new LateAnswer(number, row, in.i64(), Call.read(in), in.varlong(), readEnding(in));
  }

  private static Ending readEnding(Input in) {
    return switch (in.u8()) {
      case APPLIED -> new Ending.Applied(in.bytes());
      case REFUSED -> new Ending.Refused(in.string(), in.bool(), in.bool() ? in.string() : null);
      case FAILED -> new Ending.Failed(in.string(), in.oneOf(CAUSES), in.varlong(), in.bool());
      default -> throw new MalformedException("no attempt ends in that way");
    };
  }

  void writeTo(Output out) {
    out.varint(number);
    if (row != null) {
      out.bytes(row.bytes());
    }
    call.writeTo(out.i64(mark));
    out.varint(tookMillis);
    switch (ending) {
      case Ending.Applied(byte[] result) -> out.u8(APPLIED).bytes(result);
      case Ending.Refused(String reason, boolean keyChecked, String doubt) -> {
        out.u8(REFUSED).string(reason).bool(keyChecked).bool(doubt != null);
        if (doubt != null) {
          out.string(doubt);
        }
      }
      case Ending.Failed(String reason, Ending.Cause cause, long waitMillis, boolean neverSent) -> {
        // Format 6 lacks that cause. The successor's own attempt will find it again.
        Ending.Cause sent = cause == Ending.Cause.KEY_UNKNOWN ? Ending.Cause.APPLICATION : cause;
        out.u8(FAILED).string(reason).u8(sent.ordinal()).varint(waitMillis).bool(neverSent);
      }
      case Ending.HandedOver handedOver ->
          throw new IllegalStateException("An action of one request has no successor");
    }
  }
}
