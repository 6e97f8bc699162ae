package dev.skald.core.saga;

import dev.skald.core.state.WorkInvariant;
import dev.skald.model.catalog.Address;
import dev.skald.model.deploy.Parts;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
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
    /** Nothing of it remains. Unless its saga is being undone, another try has taken its place. */
    CLOSED,
    /** Its children are completing, after which it is applied again. */
    FINISHING,
    /** Its plan has yet to say which try follows. See {@link Tries}. */
    REFUSED,
    /** It was refused, and the next round is not yet due. */
    RESTING,
    /** Its plan has yet to give the work of the round that is due. */
    RESTED;

    /** Whether a branch may go from here to {@code next}. Nothing reopens one that is closed. */
    boolean leadsTo(State next) {
      return switch (next) {
        case PENDING -> isUnanswered() || this == TO_RESEND;
        case APPLIED -> isUnanswered() || this == FINISHING;
        case TO_RESEND, IN_DOUBT, REFUSED -> this == PENDING;
        case UNDOING ->
            this == PENDING || this == APPLIED || this == TO_RESEND || this == TO_UNDO_AGAIN;
        case TO_UNDO_AGAIN -> awaitsUndo();
        case CLOSED -> this != CLOSED && this != TO_RESEND && this != FINISHING;
        case FINISHING -> this == APPLIED;
        case RESTING -> this == REFUSED;
        case RESTED -> this == RESTING;
      };
    }

    /** Whether its saga has yet to hear what became of its work. */
    boolean isUnanswered() {
      return this == PENDING || this == IN_DOUBT;
    }

    boolean awaitsUndo() {
      return this == UNDOING || this == TO_UNDO_AGAIN;
    }
  }

  private static final Kind[] KINDS = Kind.values();
  private static final State[] STATES = State.values();

  /** Added to the kind of a branch that has a {@link Try}. */
  private static final int HAS_TRY = 0x80;

  /** Added to that of a branch that {@link #onlyReads}. */
  private static final int ONLY_READS = 0x40;

  final int step;
  final int stage;
  final Kind kind;

  /** The object; or the name of a service, of a child's type or "signal", with an empty key. */
  final Address target;

  /**
   * Whether it is a read before the point of no return, which its saga need neither undo nor wait
   * for. Until it ends, its detail holds any default. Since format 6.
   */
  boolean onlyReads;

  private State state = State.PENDING;
  boolean hasDetail;

  /** A call's ticket, a signal's time-out, the end of a rest, or when to send again. */
  long time;

  int failures;

  /** Why it keeps failing, or empty. */
  String stall = "";

  /**
   * Null unless its step has options. A resident saga's records hold it only as it was launched.
   */
  @Nullable Try attempt;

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
    int step = in.varint();
    int stage = in.varint();
    int tagged = in.u8();
    int kind = tagged & ~(HAS_TRY | ONLY_READS);
    if (kind >= KINDS.length) {
      throw new MalformedException("no branch has the kind " + tagged);
    }
    Branch branch = new Branch(step, stage, KINDS[kind], Address.read(in));
    branch.onlyReads = (tagged & ONLY_READS) != 0;
    branch.readState(in);
    branch.failures = in.varint();
    branch.stall = in.string();
    branch.attempt = (tagged & HAS_TRY) != 0 ? Try.read(in) : null;
    return branch;
  }

  void writeTo(Output out) {
    int flags = (attempt != null ? HAS_TRY : 0) | (onlyReads ? ONLY_READS : 0);
    target.writeTo(out.varint(step).varint(stage).u8(kind.ordinal() | flags));
    writeState(out).varint(failures).string(stall);
    if (attempt != null) {
      attempt.writeTo(out);
    }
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
    return state == State.TO_RESEND || state == State.TO_UNDO_AGAIN || pausesDeadline();
  }

  /** Whether its plan has it wait, until {@link #time} at the latest. */
  boolean pausesDeadline() {
    return state == State.RESTING || (isWait() && state == State.PENDING);
  }

  /** When its step's time limit will have its saga undone, if that is still undecided. */
  long limitAt() {
    return attempt != null
            && attempt.limitAt() != 0
            && (state == State.PENDING || state == State.TO_RESEND)
        ? attempt.limitAt()
        : Long.MAX_VALUE;
  }

  /** 0 unless it is a fallback or a further round. */
  int tryNumber() {
    return attempt == null ? 0 : attempt.number();
  }

  /** Of a saga that is going forward. A try that was refused is closed, and needs nothing more. */
  boolean isSettled() {
    return state == State.APPLIED || state == State.CLOSED;
  }

  boolean awaitsReadWithDefault() {
    return onlyReads && hasDetail && state == State.PENDING;
  }

  boolean awaitsReply() {
    return kind == Kind.OBJECT && state == State.PENDING;
  }

  boolean isWait() {
    return kind == Kind.SIGNAL || kind == Kind.OPTIONAL_SIGNAL;
  }

  State state() {
    return state;
  }

  void become(State next) {
    if (!state.leadsTo(next)) {
      throw WorkInvariant.BRANCH_TRANSITIONS.broken(next + " would follow " + state);
    }
    state = next;
  }

  /** A branch with the same place in its plan and the same target, and no past. */
  Branch copyAs(State settled) {
    Branch copy = new Branch(step, stage, kind, target);
    copy.state = settled;
    return copy;
  }

  /** As {@link #become}, and forgets its time and its failures. */
  void settle(State settled) {
    become(settled);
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
