package dev.skald.core.saga;

import dev.skald.core.channel.Lane;
import dev.skald.core.channel.StepKey;
import dev.skald.core.digest.RequestDigest;
import dev.skald.core.state.WorkInvariant;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A saga's progress, resident or as a row. In the turn in which the saga ends, this takes its last
 * status, so that {@link SagaMachine} can wind it up while it still has its branches. An {@link
 * EndedSaga} then replaces it, so it is never stored with that status.
 */
final class RunningSaga extends SagaRow {
  // The flags that end its rarities. Format 5 may also set 8, which means nothing now.
  private static final int HAS_DEFERRED = 1;
  private static final int HAS_PARENT = 2;
  private static final int HAS_CHILDREN = 4;
  private static final int HAS_PAGES = 16;
  private static final int HAS_STRAGGLERS = 32;

  static final int NOT_RESIDENT = -1;

  private static final SagaModel.Terms NO_TERMS = new SagaModel.Terms(0, 0, 0, false);

  private static final int MANY_BRANCHES = 32;

  // Bounds on the encoding: of the saga's own numbers, and of UTF-8.
  private static final int NUMBER_BYTES = 222;
  private static final int MOST_BYTES_A_CHAR = 3;

  /** Makes its steps' keys differ from those of any other saga. */
  long nonce;

  SagaModel.Terms terms = NO_TERMS;

  /** When its deadline last began anew, or 0 if that still runs from its start. */
  private long restartedAt;

  /** The due time of its timer, or 0 if it has none. */
  long wakeAt;

  /** How many stages have been started, and the bytes of their messages until it decided. */
  int stages;

  int messageBytes;
  final List<Branch> branches = new ArrayList<>();

  /** Why its plan can't be run, how often that has been tried, and when to try again. */
  String stall = "";

  int failures;
  long retryAt;

  /** The handlers' messages that wait for another build, if any. */
  DeferredMessages.@Nullable Queue deferred;

  /** Whether it is on the list of stalled work. */
  boolean listed;

  /** Whether it began in formats 1 to 3, whose steps travelled with events. */
  private boolean predatesStepsLane;

  boolean hasCallback;
  String trace = "";

  @Nullable ParentLink parent;
  boolean hasChildren;

  /** Null unless a final stage has been too wide for this row. */
  @Nullable FinalPages pages;

  // These are not stored. They save looking up, parsing and encoding the same thing at each reply.
  @Nullable SagaModel plan;

  /** Whether this is the object that began the saga, and so was neither read nor replayed. */
  boolean isNew;

  /** Its input, if that has been parsed and no step could change it, and the bytes of its JSON. */
  @Nullable Object input;

  int inputBytes;

  /** The one branch of a spilled saga that keeps its detail, as the likeliest to be read next. */
  @Nullable Branch lastDetailed;

  /** Where {@link #hasOpenBranchBeside} last found one. */
  private int openBranch;

  /** A bound on its branches' encoding, which holds while only their states change, or else 0. */
  private int branchBytes;

  /** By how much its last call was too slow, until its next call or wait. It is not stored. */
  int lateMillis;

  // Only a resident saga has these. See ResidentSagas and IdleSagas.
  int number = NOT_RESIDENT;
  SagaStore.@Nullable Origin origin;
  @Nullable RunningSaga nextInBucket;
  Waiters.@Nullable Waiter waiter;
  int residentBytes;
  boolean unrecorded;
  boolean idle;

  /** Its status as a replay knows it, or null if its next record must hold all of it. */
  @Nullable Status recordedStatus;

  /** Null until it has ended. */
  private @Nullable EndedSaga outcome;

  RunningSaga(Address address) {
    super(address);
  }

  void become(Status next) {
    status = status.become(next);
    for (int i = 0; next.isEnd() && i < branches.size(); i++) {
      Branch branch = branches.get(i);
      if (next == Status.COMPLETED ? !branch.isSettled() : branch.state() != Branch.State.CLOSED) {
        throw WorkInvariant.ALL_OR_NOTHING.broken(
            address + " would be " + next + " with a branch that is " + branch.state());
      }
    }
  }

  /** Gives the row that replaces this one, which must have its last status. */
  EndedSaga retire(SagaResult result, long now, long expiresAt) {
    outcome = new EndedSaga(this, result, now, expiresAt);
    return outcome;
  }

  @Override
  SagaRow current() {
    return outcome != null ? outcome : this;
  }

  @Override
  long expiresAt() {
    return Long.MAX_VALUE;
  }

  @Override
  SagaResult result() {
    return SagaResult.NONE;
  }

  @Override
  boolean isPurged() {
    return false;
  }

  boolean isResident() {
    return number != NOT_RESIDENT;
  }

  /** Whether it has only sent work and had answers, so that it may stay resident. */
  boolean isPlain() {
    for (int i = 0; i < branches.size(); i++) {
      Branch branch = branches.get(i);
      if (branch.isWait()
          || branch.state() == Branch.State.RESTING
          || branch.failures > 0
          || !branch.stall.isEmpty()) {
        return false;
      }
    }
    return !wasHeldUp() && signals.isEmpty() && !hasChildren && pages == null;
  }

  private boolean wasHeldUp() {
    return !stall.isEmpty()
        || failures > 0
        || retryAt != 0
        || listed
        || restartedAt != 0
        || deferred != null;
  }

  boolean hasPagesLeft() {
    return pages != null && pages.left() > 0;
  }

  /** Of a saga that is going forward. A try that was refused is closed, and does not count. */
  boolean allAppliedFrom(int first) {
    for (int i = branches.size() - 1; i >= first; i--) {
      if (!branches.get(i).isSettled()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Of a saga that is being undone, whether that branch's stage has another still to close. Each
   * search goes on from the last, so all of a stage's replies take one or two passes together.
   */
  boolean hasOpenBranchBeside(Branch closed) {
    for (int left = branches.size(); left > 0; left--) {
      Branch other = branches.get(openBranch);
      if (other.stage == closed.stage && other.state() != Branch.State.CLOSED) {
        return true;
      }
      openBranch = (openBranch + 1) % branches.size();
    }
    return false;
  }

  boolean isInTree() {
    return parent != null || hasChildren;
  }

  /** It runs from the saga's start, or from the end of its latest wait, which may be to come. */
  long deadline() {
    long from = Math.max(startedAt, restartedAt);
    for (Branch branch : branches) {
      from = branch.pausesDeadline() ? Math.max(from, branch.time) : from;
    }
    return from + terms.deadlineMillis();
  }

  /** The earliest of its steps' time limits. */
  long limitAt() {
    long earliest = Long.MAX_VALUE;
    for (int i = 0; i < branches.size(); i++) {
      earliest = Math.min(earliest, branches.get(i).limitAt());
    }
    return earliest;
  }

  /** A wait is over, with or without its signal, and the deadline begins anew. */
  void endWait(Branch wait, long now) {
    wait.settle(Branch.State.APPLIED);
    restartDeadline(now);
  }

  void restartDeadline(long now) {
    restartedAt = Math.max(restartedAt, now);
  }

  /**
   * Moves its deadline, its time limits and the time-outs of its waits to no sooner than {@code
   * time}.
   */
  void postponeTo(long time) {
    for (Branch branch : branches) {
      if (branch.isWait() && branch.timed()) {
        branch.time = Math.max(branch.time, time);
      } else if (branch.attempt != null) {
        branch.attempt = branch.attempt.postponedTo(time);
      }
    }
    restartedAt = Math.max(restartedAt, time - terms.deadlineMillis());
  }

  /**
   * Has its deadline and its stage's waits count from when they began at the latest. Says whether
   * that has moved the stage.
   */
  boolean redate(LongUnaryOperator latestStart) {
    long from = Math.max(startedAt, restartedAt);
    if (latestStart.applyAsLong(from) > from) {
      restartedAt = latestStart.applyAsLong(from);
    }
    long late = latestStart.applyAsLong(phaseAt) - phaseAt;
    if (late == 0) {
      return false;
    }
    phaseAt += late;
    for (Branch branch : branches) {
      if (branch.pausesDeadline()) {
        branch.time += late;
      } else if (branch.attempt != null && branch.limitAt() != Long.MAX_VALUE) {
        branch.attempt = branch.attempt.postponedTo(branch.limitAt() + late);
      }
    }
    return true;
  }

  /** Whether that step of that stage has been applied in full, or skipped. */
  boolean hasPassed(int step, int stage) {
    return stage < stages - (hasPagesLeft() ? 1 : 0)
        && branches.stream()
            .allMatch(
                branch ->
                    branch.step != step
                        || branch.state() == Branch.State.APPLIED
                        || branch.state() == Branch.State.CLOSED
                        || branch.state() == Branch.State.FINISHING);
  }

  /** The first step whose signal it is waiting for now, or -1. */
  int awaitedStep() {
    for (Branch branch : branches) {
      if (branch.isWait() && branch.state() == Branch.State.PENDING) {
        return branch.step;
      }
    }
    return -1;
  }

  boolean waitsForListedCall() {
    return branches.stream()
        .anyMatch(
            branch ->
                branch.state() == Branch.State.PENDING
                    && branch.kind == Branch.Kind.CALL
                    && !branch.onlyReads
                    && !branch.stall.isEmpty());
  }

  /** It never changes, since the release of a step's key must not overtake the step. */
  Lane lane() {
    return predatesStepsLane ? Lane.EVENTS : Lane.STEPS;
  }

  StepKey keyOf(int branch) {
    return new StepKey(nonce, branch);
  }

  /** Whether its time-outs wait for a signal that has come, but could not yet be taken. */
  boolean timeStands() {
    return deferred != null && isHeld() && deferred.stopsTime();
  }

  /** Whether handlers' messages are waiting for another build. */
  boolean isHeld() {
    return deferred != null && status != Status.COMPENSATING;
  }

  /** Why it is stalled, or empty. */
  String stalled(boolean countingCalls) {
    if (deferred != null && isHeld()) {
      return deferred.reason();
    }
    for (Branch branch : branches) {
      if (!branch.stall.isEmpty() && (countingCalls || branch.kind != Branch.Kind.CALL)) {
        return branch.stall;
      }
    }
    return stall;
  }

  /** When it next needs attention without any message, or 0. */
  long nextWake() {
    if (timeStands()) {
      return retryAt;
    }
    long wake = status == Status.RUNNING ? Math.min(deadline(), limitAt()) : Long.MAX_VALUE;
    boolean betweenStages = status == Status.FINISHING && allAppliedFrom(0);
    wake = stall.isEmpty() && !isHeld() && !betweenStages ? wake : Math.min(wake, retryAt);
    for (Branch branch : branches) {
      // A saga that is being undone sends no step again. That waits for its undo instead.
      boolean moot = status == Status.COMPENSATING && branch.state() == Branch.State.TO_RESEND;
      wake = branch.timed() && !moot ? Math.min(wake, branch.time) : wake;
      if (status == Status.COMPENSATING && branch.awaitsReply()) {
        wake = Math.min(wake, phaseAt + UnusedSignals.REPLY_MILLIS);
      }
    }
    return wake == Long.MAX_VALUE ? 0 : Math.max(1, wake);
  }

  @Override
  void readRest(Input in, int flags) {
    predatesStepsLane = (flags & BEFORE_STEPS_LANE) != 0;
    nonce = in.i64();
    terms = SagaModel.Terms.read(in);
    wakeAt = in.varlong();
    stages = in.varint();
    messageBytes = in.varint();
    for (int left = in.count(); left > 0; left--) {
      branches.add(Branch.read(in));
    }
    if ((flags & NO_RARITIES) == 0) {
      readRarities(in);
    }
  }

  @Override
  public void writeTo(Output out) {
    writeState(out.i64(expiresAt()));
  }

  /** What its row adds to its status. */
  int flags() {
    boolean rarities =
        wasHeldUp() || hasCallback || !trace.isEmpty() || epoch != 0 || isInTree() || pages != null;
    return (rarities ? 0 : NO_RARITIES) | (predatesStepsLane ? BEFORE_STEPS_LANE : 0);
  }

  void writeState(Output out) {
    if (ended()) {
      throw WorkInvariant.SAGA_TRANSITIONS.broken(address + " has ended, and is stored as running");
    }
    int flags = flags();
    writeShared(out, flags);
    terms.writeTo(out.i64(nonce));
    out.varint(wakeAt).varint(stages).varint(messageBytes).varint(branches.size());
    for (int i = 0; i < branches.size(); i++) {
      branches.get(i).writeTo(out);
    }
    if ((flags & NO_RARITIES) == 0) {
      writeRarities(out);
    }
  }

  private void readRarities(Input in) {
    stall = in.string();
    failures = in.varint();
    retryAt = in.varlong();
    listed = in.bool();
    hasCallback = in.bool();
    trace = in.string();
    restartedAt = in.varlong();
    epoch = (int) in.varlong();
    int flags = in.u8();
    deferred = (flags & HAS_DEFERRED) != 0 ? DeferredMessages.Queue.read(in) : null;
    parent = (flags & HAS_PARENT) != 0 ? ParentLink.read(in) : null;
    pages = (flags & HAS_PAGES) != 0 ? FinalPages.read(in, (flags & HAS_STRAGGLERS) != 0) : null;
    hasChildren = (flags & HAS_CHILDREN) != 0;
  }

  private void writeRarities(Output out) {
    out.string(stall).varint(failures).varint(retryAt).bool(listed).bool(hasCallback).string(trace);
    out.varint(restartedAt).varint(epoch);
    out.u8(
        (deferred != null ? HAS_DEFERRED : 0)
            | (parent != null ? HAS_PARENT : 0)
            | (pages != null ? HAS_PAGES : 0)
            | (pages != null && !pages.stragglers().isEmpty() ? HAS_STRAGGLERS : 0)
            | (hasChildren ? HAS_CHILDREN : 0));
    if (deferred != null) {
      deferred.writeTo(out);
    }
    if (parent != null) {
      parent.writeTo(out);
    }
    if (pages != null) {
      pages.writeTo(out);
    }
  }

  @Override
  public int keptBytes() {
    SagaStore.Detail lastDetail = lastDetailed == null ? null : lastDetailed.detail;
    int detailBytes =
        lastDetail == null ? 0 : lastDetail.body().length + lastDetail.result().length;
    return 4 * (sizeBound() + inputBytes) + detailBytes;
  }

  /**
   * A saga with many branches changes at each of their replies, and is too large to encode then.
   */
  @Override
  public int encodedSize(Output scratch) {
    return branches.size() < MANY_BRANCHES ? super.encodedSize(scratch) : sizeBound();
  }

  private int sizeBound() {
    int chars = failedStep.length() + reason.length() + stall.length() + trace.length();
    int bytes = NUMBER_BYTES;
    bytes += pages == null ? 0 : PART_NUMBER_BYTES * (1 + pages.stragglers().size());
    bytes += parent == null ? 0 : PART_NUMBER_BYTES + parent.key().parent().size();
    for (Signal signal : signals) {
      chars += signal.name().length();
      bytes += PART_NUMBER_BYTES + RequestDigest.MAX_BYTES;
    }
    branchBytes = branchBytes == 0 ? boundOnBranches() : branchBytes;
    return bytes + branchBytes + MOST_BYTES_A_CHAR * chars;
  }

  /** Call it when more than the states of its branches may have changed. */
  void forgetSize() {
    branchBytes = 0;
  }

  private int boundOnBranches() {
    int chars = 0;
    int bytes = 0;
    for (Branch branch : branches) {
      chars += branch.stall.length();
      bytes += PART_NUMBER_BYTES + branch.target.size();
      if (branch.attempt != null) {
        chars += branch.attempt.refusal().length();
        bytes += PART_NUMBER_BYTES;
      }
    }
    return bytes + MOST_BYTES_A_CHAR * chars;
  }
}
