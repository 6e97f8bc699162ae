package dev.skald.core.call;

import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.routing.Address;
import dev.skald.core.state.Row;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An unsettled call. It is the value of its row in a service's queue.
 *
 * @param result for an undo, what the call being undone returned
 * @param firstAt a time that had passed when it was marked as possibly made, or 0 if it was not
 */
public record Call(
    Address owner,
    StepKey key,
    Purpose purpose,
    String action,
    byte[] body,
    byte[] result,
    @Nullable ReplyTo replyTo,
    long firstAt,
    int failures)
    implements Row {
  /** The most bytes in an action's result. */
  public static final int MAX_RESULT = 64 << 10;

  /** Stored by position: add only at the end. */
  public enum Purpose {
    /** An object's action. */
    ACTION,
    /** A saga's step. */
    STEP,
    /** A saga's step after its point of no return, where a refusal settles nothing. */
    FINAL_STEP,
    /** The undo of a saga's step. */
    UNDO
  }

  private static final Purpose[] PURPOSES = Purpose.values();

  public static Call of(
      Address owner,
      StepKey key,
      Purpose purpose,
      String action,
      byte[] body,
      byte[] result,
      @Nullable ReplyTo replyTo) {
    return new Call(owner, key, purpose, action, body, result, replyTo, 0, 0);
  }

  static Call read(Input in) {
    return new Call(
        Address.read(in),
        StepKey.read(in),
        in.oneOf(PURPOSES),
        in.string(),
        in.bytes(),
        in.bytes(),
        ReplyTo.read(in),
        in.varlong(),
        in.varint());
  }

  @Override
  public void writeTo(Output out) {
    key.writeTo(owner.writeTo(out)).u8(purpose.ordinal()).string(action).bytes(body).bytes(result);
    ReplyTo.write(replyTo, out);
    out.varint(firstAt).varint(failures);
  }

  @Override
  public int weight() {
    int callback = replyTo == null ? 0 : replyTo.object().size() + replyTo.body().length;
    return owner.size() + body.length + result.length + callback;
  }

  /** What the service sees, on every attempt and from any node. */
  public String idempotencyKey() {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(owner.hash())
        + hex.toHexDigits(key.nonce())
        + "-"
        + key.branch()
        + (purpose == Purpose.UNDO ? "-undo" : "");
  }

  boolean mayBeRefused() {
    return purpose == Purpose.ACTION || purpose == Purpose.STEP;
  }

  Call with(long firstAt, int failures) {
    return new Call(owner, key, purpose, action, body, result, replyTo, firstAt, failures);
  }
}
