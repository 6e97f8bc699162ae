package dev.skald.core.call;

import dev.skald.core.backup.Nonces;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.model.Address;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * An unsettled call. It is the value of its row in a service's queue.
 *
 * @param result for an undo, what the call being undone returned
 * @param trace the W3C traceparent of the request that caused it, or empty
 * @param name the number behind a saga's call's idempotency key, or 0 if that comes from {@code
 *     key}
 * @param unsureAt its request's {@link Nonces#unsureAt}
 * @param askedWait what its row's due time can't tell of the wait after its last attempt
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
    History history,
    long name,
    long unsureAt,
    AskedWaits.@Nullable Wait askedWait)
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
    return new Call(
        owner, key, purpose, action, body, result, replyTo, "", History.NONE, 0, 0, null);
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
    long name = in.remaining() == 0 ? 0 : in.i64(); // From format 3.
    if (in.remaining() > 0 && in.bool()) { // From format 3.
      history = history.withLeftOpen();
    }
    long unsureAt = in.remaining() == 0 ? 0 : in.varlong(); // From format 3.
    AskedWaits.Wait wait = in.remaining() == 0 ? null : AskedWaits.Wait.read(in); // From format 3.
    return new Call(
        owner, key, purpose, action, body, result, replyTo, trace, history, name, unsureAt, wait);
  }

  @Override
  public void writeTo(Output out) {
    key.writeTo(owner.writeTo(out)).u8(purpose.ordinal()).string(action).bytes(body).bytes(result);
    ReplyTo.write(replyTo, out);
    history.writeTo(out, body);
    out.string(trace);
    boolean dated = unsureAt != 0 || askedWait != null;
    if (name != 0 || history.leftOpen() || dated) {
      out.i64(name);
    }
    if (history.leftOpen() || dated) {
      out.bool(history.leftOpen());
    }
    if (dated) {
      out.varint(unsureAt);
    }
    if (askedWait != null) {
      askedWait.writeTo(out);
    }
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
        + hex.toHexDigits(name == 0 ? key.nonce() : name)
        + "-"
        + (name == 0 ? key.branch() : 0)
        + (purpose == Purpose.UNDO ? "-undo" : "")
        + (history.newKeys() == 0 ? "" : "-r" + history.newKeys());
  }

  /** This call as part of a trace, if {@code traceparent} is not empty. */
  public Call traced(String traceparent) {
    return traceparent.isEmpty()
        ? this
        : new Call(
            owner,
            key,
            purpose,
            action,
            body,
            result,
            replyTo,
            traceparent,
            history,
            name,
            unsureAt,
            askedWait);
  }

  public Call named(long given) {
    return given == name
        ? this
        : new Call(
            owner, key, purpose, action, body, result, replyTo, trace, history, given, unsureAt,
            askedWait);
  }

  public Call unsure(long at) {
    return at == unsureAt
        ? this
        : new Call(
            owner, key, purpose, action, body, result, replyTo, trace, history, name, at,
            askedWait);
  }

  /** When it was asked for, as far as a restore is concerned. One that is not in doubt is new. */
  public long askedAt() {
    return unsureAt != 0
        ? Math.abs(unsureAt)
        : history.inDoubt() ? history.firstAt() : Long.MAX_VALUE;
  }

  /** This call as one that may have been made from that time on, unless that is 0. */
  public Call doubtedSince(long date) {
    return date == 0 || history.inDoubt() ? this : with(history.dated(date));
  }

  /** Puts the call in that row in doubt since then, unless it is already. */
  public static void doubtStored(Rows rows, Key row, long date) {
    Call call = rows.require(row, Call::read);
    if (!call.history.inDoubt()) {
      rows.put(row, call.doubtedSince(date));
    }
  }

  boolean mayBeRefused() {
    return purpose == Purpose.ACTION || purpose == Purpose.STEP;
  }

  /** The action's name and, unless they are the call's own, the keys that its service has seen. */
  String title() {
    String first = purpose == Purpose.UNDO ? "undo of " + action : action;
    return first + history.trail().describe(idempotencyKey());
  }

  Call waiting(AskedWaits.Wait wait) {
    return new Call(
        owner, key, purpose, action, body, result, replyTo, trace, history, name, unsureAt, wait);
  }

  /** It has no {@link #askedWait}, which ends with the next attempt. */
  Call with(History changed) {
    return new Call(
        owner, key, purpose, action, body, result, replyTo, trace, changed, name, unsureAt, null);
  }
}
