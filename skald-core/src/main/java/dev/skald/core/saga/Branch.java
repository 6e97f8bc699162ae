package dev.skald.core.saga;

import dev.skald.core.deploy.Parts;
import dev.skald.core.model.Address;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import org.jspecify.annotations.Nullable;

/** One piece of a saga's work: a step on one object, one call, one wait, or a step's children. */
final class Branch {
  /** Stored by position: add only at the end. */
  enum Kind {
    OBJECT,
    CALL,
    SIGNAL,
    /** A wait whose time-out leads on to the next step. */
    OPTIONAL_SIGNAL,
    /** All the children of one step, which {@link ChildRows} lists. */
    CHILDREN
  }

  /** Stored by position: add only at the end. */
  enum State {
    /** Sent, queued or waited for. */
    PENDING,
    APPLIED,
    /** Deferred, or refused after the point of no return, and to be sent again. */
    TO_RESEND,
    /** A call that may have been made, and must be settled before it can be undone. */
    IN_DOUBT,
    UNDOING,
    /** Its undo failed, and is to be sent again. */
    TO_UNDO_AGAIN,
    /** Nothing of it remains. */
    CLOSED,
    /** Its children are completing, after which it is applied again. */
    FINISHING
  }

  private static final Kind[] KINDS = Kind.values();
  private static final State[] STATES = State.values();

  final int step;
  final int stage;
  final Kind kind;

  /** The object; or the name of a service, of a child's type or "signal", with an empty key. */
  final Address target;

  State state = State.PENDING;
  boolean hasDetail;

  /** A call's ticket, a signal's time-out, or when to send again. */
  long time;

  int failures;

  /** Why it keeps failing, or empty. */
  String stall = "";

  /** A resident saga holds all its details here. A spilled one has them in rows. */
  SagaStore.@Nullable Detail detail;

  // As a replay of a resident saga knows it. A new branch has no state there.
  @Nullable State recordedState;
  long recordedTime;

  Branch(int step, int stage, Kind kind, Address target) {
    this.step = step;
    this.stage = stage;
    this.kind = kind;
    this.target = target;
  }

  static Branch read(Input in) {
    Branch branch = new Branch(in.varint(), in.varint(), in.oneOf(KINDS), Address.read(in));
    branch.readState(in);
    branch.failures = in.varint();
    branch.stall = in.string();
    return branch;
  }

  void writeTo(Output out) {
    target.writeTo(out.varint(step).varint(stage).u8(kind.ordinal()));
    writeState(out).varint(failures).string(stall);
  }

  void readState(Input in) {
    state = in.oneOf(STATES);
    hasDetail = in.bool();
    time = in.varlong();
  }

  /** Writes all that changes while its saga is resident. */
  Output writeState(Output out) {
    return out.u8(state.ordinal()).bool(hasDetail).varint(time);
  }

  /** Whether {@link #time} is when something must be done. */
  boolean timed() {
    return state == State.TO_RESEND
        || state == State.TO_UNDO_AGAIN
        || (isWait() && state == State.PENDING);
  }

  boolean isWait() {
    return kind == Kind.SIGNAL || kind == Kind.OPTIONAL_SIGNAL;
  }

  void settle(State settled) {
    state = settled;
    time = 0;
    failures = 0;
    stall = "";
  }

  /** What a manifest calls its handler or action, which has that name. */
  String part(String name) {
    return kind == Kind.CALL
        ? Parts.action(target.type(), name)
        : Parts.handler(target.type(), name);
  }
}
