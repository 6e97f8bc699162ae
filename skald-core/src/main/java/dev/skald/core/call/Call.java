package dev.skald.core.call;

import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.model.Address;
import dev.skald.core.state.Row;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An unsettled call. It is the value of its row in a service's queue.
 *
 * @param result for an undo, what the call being undone returned
 * @param trace the W3C traceparent of the request that caused it, or empty
 */
public record Call(
    Address owner,
    StepKey key,
    Purpose purpose,
    String action,
    byte[] body,
    byte[] result,
    @Nullable ReplyTo replyTo,
    String trace,
    History history)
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
    return new Call(owner, key, purpose, action, body, result, replyTo, "", History.NONE);
  }

  static Call read(Input in) {
    Address owner = Address.read(in);
    StepKey key = StepKey.read(in);
    Purpose purpose = in.oneOf(PURPOSES);
    String action = in.name();
    byte[] body = in.bytes();
    byte[] result = in.bytes();
    ReplyTo replyTo = ReplyTo.read(in);
    History history = History.read(in, body);
    String trace = in.remaining() == 0 ? "" : in.string(); // Format 1 has none.
    return new Call(owner, key, purpose, action, body, result, replyTo, trace, history);
  }

  @Override
  public void writeTo(Output out) {
    key.writeTo(owner.writeTo(out)).u8(purpose.ordinal()).string(action).bytes(body).bytes(result);
    ReplyTo.write(replyTo, out);
    history.writeTo(out, body);
    out.string(trace);
  }

  /** The bytes of whatever in it can be large. */
  int weight() {
    int callback = replyTo == null ? 0 : replyTo.object().size() + replyTo.body().length;
    return owner.size() + body.length + result.length + callback + history.weight();
  }

  /** What the service sees, on every attempt and from any node. */
  public String idempotencyKey() {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(owner.hash())
        + hex.toHexDigits(key.nonce())
        + "-"
        + key.branch()
        + (purpose == Purpose.UNDO ? "-undo" : "")
        + (history.newKeys() == 0 ? "" : "-r" + history.newKeys());
  }

  /** This call as part of a trace, if {@code traceparent} is not empty. */
  public Call traced(String traceparent) {
    return traceparent.isEmpty()
        ? this
        : new Call(owner, key, purpose, action, body, result, replyTo, traceparent, history);
  }

  boolean mayBeRefused() {
    return purpose == Purpose.ACTION || purpose == Purpose.STEP;
  }

  /** The action's name, as an operator reads it. */
  String title() {
    return purpose == Purpose.UNDO ? "undo of " + action : action;
  }

  Call with(History changed) {
    return new Call(owner, key, purpose, action, body, result, replyTo, trace, changed);
  }
}
