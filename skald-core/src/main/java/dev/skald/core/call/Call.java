package dev.skald.core.call;

import dev.skald.core.backup.Restores;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.BatchContext;
import dev.skald.core.identity.CallKey;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * An unsettled call. Its row and its record hold the same bytes.
 *
 * @param result for an undo, what the call being undone returned
 * @param trace the W3C traceparent of the request that caused it, or empty
 * @param id what its idempotency key starts with
 * @param epoch see {@link Restores}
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
    AttemptStats stats,
    CallKey id,
    int epoch,
    @Nullable AskedWait askedWait)
    implements Row {
  /** The most bytes in an action's result. */
  public static final int MAX_RESULT = 64 << 10;

  private static final int MOST_SHOWN = 4096;

  // One byte holds the purpose, and says which of these the call has.
  private static final int PURPOSE = 7;
  private static final int RESULT = 8;
  private static final int CALLBACK = 16;
  private static final int TRACE = 32;
  private static final int EPOCH = 64;
  private static final int WAIT = 128;

  /** Stored by position: add only at the end. */
  public enum Purpose {
    /** An object's action. */
    ACTION,
    /** A saga's step. */
    STEP,
    /** A saga's step after its point of no return, where a refusal settles nothing. */
    FINAL_STEP,
    /** The undo of a saga's step. */
    UNDO,
    /** As FINAL_STEP, but its plan has something to follow a refusal. */
    FINAL_TRY
  }

  private static final Purpose[] PURPOSES = Purpose.values();

  public static Call of(
      Address owner,
      StepKey key,
      Purpose purpose,
      String action,
      byte[] body,
      byte[] result,
      @Nullable ReplyTo replyTo,
      CallKey id,
      int epoch) {
    return new Call(
        owner, key, purpose, action, body, result, replyTo, "", AttemptStats.NONE, id, epoch, null);
  }

  static Call read(Input in) {
    Address owner = Address.read(in);
    StepKey key = StepKey.read(in);
    int flags = in.u8();
    String action = in.name();
    byte[] body = in.bytes();
    CallKey id = CallKey.read(in);
    return new Call(
        owner,
        key,
        PURPOSES[flags & PURPOSE],
        action,
        body,
        (flags & RESULT) != 0 ? in.bytes() : Bytes.EMPTY,
        (flags & CALLBACK) != 0 ? ReplyTo.read(in) : null,
        (flags & TRACE) != 0 ? in.string() : "",
        AttemptStats.read(in, body, id.text()),
        id,
        (flags & EPOCH) != 0 ? (int) in.varlong() : 0,
        (flags & WAIT) != 0 ? AskedWait.read(in) : null);
  }

  @Override
  public void writeTo(Output out) {
    int flags =
        purpose.ordinal()
            | (result.length > 0 ? RESULT : 0)
            | (replyTo != null ? CALLBACK : 0)
            | (trace.isEmpty() ? 0 : TRACE)
            | (epoch != 0 ? EPOCH : 0)
            | (askedWait != null ? WAIT : 0);
    id.writeTo(key.writeTo(owner.writeTo(out)).u8(flags).string(action).bytes(body));
    if (result.length > 0) {
      out.bytes(result);
    }
    if (replyTo != null) {
      ReplyTo.write(replyTo, out);
    }
    if (!trace.isEmpty()) {
      out.string(trace);
    }
    stats.writeTo(out, body, id.text());
    if (epoch != 0) {
      out.varint(epoch);
    }
    if (askedWait != null) {
      askedWait.writeTo(out);
    }
  }

  /** The call that the list of stalled work has as that item. */
  public static Call listedAs(BatchContext context, StalledWork.Item item) {
    return context.rows.require(new Key(item.work()), Call::read);
  }

  /** Whether that listed call is held since a restore, and so has no time for its next attempt. */
  public static boolean awaitsRelease(StalledWork.Item item) {
    return ServiceQueue.awaitsRelease(new Key(item.work()));
  }

  /**
   * Its present action as JSON, if a restore has put it in doubt, so that an operator can look it
   * up by what it does. Otherwise, or if that is long, no bytes.
   */
  public byte[] bodyToShow(BatchContext context) {
    Successor successor = stats.progress().successor();
    byte[] shown = successor == null ? body : successor.body();
    boolean doubted =
        context.restores.ever()
            && (epoch < context.restores.latest()
                || id.status() == CallKey.Status.MAY_HAVE_ANOTHER);
    return doubted && shown.length <= MOST_SHOWN ? Stored.json(shown) : Bytes.EMPTY;
  }

  /** The bytes of whatever in it can be large. */
  int weight() {
    int callback = replyTo == null ? 0 : replyTo.object().size() + replyTo.body().length;
    return owner.size() + body.length + result.length + callback + stats.weight();
  }

  /** What the service sees, on every attempt and from any node. */
  public String idempotencyKey() {
    String first = purpose == Purpose.UNDO ? id.text() + "-undo" : id.text();
    return stats.newKeys() == 0 ? first : first + "-r" + stats.newKeys();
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
            stats,
            id,
            epoch,
            askedWait);
  }

  /** Whether it was asked for as an {@code ExternalRead}. It stays one, whatever is deployed. */
  public boolean onlyReads() {
    return id.status() == CallKey.Status.ONLY_READS;
  }

  /** This read, less the mark of an attempt. */
  Call unmarked() {
    return stats.inDoubt() ? with(stats.dated(0), id, epoch, askedWait) : this;
  }

  /** This call as one that only an operator may have sent, since a lost cluster may have. */
  Call withUnknownKey() {
    return with(id.with(CallKey.Status.MAY_HAVE_ANOTHER));
  }

  Call with(CallKey changed) {
    return with(stats, changed, epoch, askedWait);
  }

  /** This call as one that may have been made from that time on, unless that is 0. */
  Call doubtedSince(long date) {
    return date == 0 || (stats.inDoubt() && stats.firstAt() <= date)
        ? this
        : with(stats.dated(date), id, epoch, askedWait);
  }

  /**
   * This call once an operator has found that no cluster has made it. What follows it stays in
   * doubt, since a lost cluster may have gone on without it. One may also have had the same new
   * key.
   */
  Call foundNotApplied(Restores restores, long keySeenAt, long now) {
    if (onlyReads()) {
      return with(stats);
    }
    Call sure =
        with(
            stats,
            id.with(CallKey.Status.SOLE).seenAt(keySeenAt),
            Math.max(epoch, restores.latest()),
            null);
    return sure.doubtedSince(restores.doubts(epoch) && stats.newKeys() > 0 ? now : 0);
  }

  /**
   * A lost cluster may have handed a call in doubt to another successor, and so used another key.
   */
  Call handedTo(Successor next, Restores restores) {
    return with(stats.handedTo(next), restores.judge(id.seenAt(0), false, epoch), epoch, null);
  }

  boolean mayBeRefused() {
    return purpose == Purpose.ACTION || purpose == Purpose.STEP || purpose == Purpose.FINAL_TRY;
  }

  /** The action's name and, unless they are the call's own, the keys that its service has seen. */
  String title() {
    String first = purpose == Purpose.UNDO ? "undo of " + action : action;
    return first + stats.progress().describe(idempotencyKey());
  }

  Call waiting(AskedWait wait) {
    return with(stats, id, epoch, wait);
  }

  /** It has no {@link #askedWait}, which ends with the next attempt. */
  Call with(AttemptStats changed) {
    return with(changed, id, epoch, null);
  }

  private Call with(AttemptStats stats, CallKey id, int epoch, @Nullable AskedWait askedWait) {
    return new Call(
        owner, key, purpose, action, body, result, replyTo, trace, stats, id, epoch, askedWait);
  }
}
