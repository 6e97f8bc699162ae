package dev.skald.core.saga;

import dev.skald.core.channel.Lane;
import dev.skald.core.channel.StepKey;
import dev.skald.core.digest.RequestDigest;
import dev.skald.core.journal.Head;
import dev.skald.core.legacy.sagas.OldSagaRow;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A saga's progress, resident or as a row. Once it has ended, only its outcome is stored, until
 * that expires.
 */
final class SagaRow implements Row {
  /** Stored by position: add only at the end. */
  enum Status {
    RUNNING("running"),
    /** Past its point of no return. */
    FINISHING("running"),
    COMPENSATING("compensating"),
    COMPLETED("completed"),
    COMPENSATED("compensated"),
    /** A child that has done all that can be undone, and waits for its parent's decision. */
    PREPARED("running");

    final String label;

    Status(String label) {
      this.label = label;
    }
  }

  /** {@code ofEvent} says whether an event with an id has been acknowledged as this signal. */
  record Signal(
      int step, String name, RequestDigest digest, UnusedSignals.Use use, boolean ofEvent) {
    /** Its use is stored above this many bits of its step. */
    private static final int STEP_BITS = 24;

    private static final int OF_EVENT = 1 << 27;

    static Signal read(Input in) {
      int tagged = in.varint();
      UnusedSignals.Use[] uses = UnusedSignals.Use.values();
      int use = (tagged & ~OF_EVENT) >>> STEP_BITS;
      if (use >= uses.length) {
        throw new MalformedException("no signal has the use " + use);
      }
      return new Signal(
          tagged & ((1 << STEP_BITS) - 1),
          in.string(),
          RequestDigest.read(in),
          uses[use],
          (tagged & OF_EVENT) != 0);
    }

    void writeTo(Output out) {
      int tagged = step | (use.ordinal() << STEP_BITS) | (ofEvent ? OF_EVENT : 0);
      digest.writeTo(out.varint(tagged).string(name));
    }
  }

  // Added to the status, for the parts of a row that are left out because they are empty.
  private static final int NO_OUTCOME = 0x40;
  private static final int NO_RARITIES = 0x20;

  /** Added to the status of a saga that {@link #predatesStepsLane}. */
  private static final int BEFORE_STEPS_LANE = 0x10;

  private static final int STATUS_BITS = 0x0F;

  // The flags that end its rarities. Format 5 may also set 8, which means nothing now.
  private static final int HAS_DEFERRED = 1;
  private static final int HAS_PARENT = 2;
  private static final int HAS_CHILDREN = 4;
  private static final int HAS_PAGES = 16;
  private static final int HAS_STRAGGLERS = 32;

  // The flags that follow a result.
  private static final int IS_AMBIGUOUS = 1;
  private static final int HAS_CLASSES = 2;

  static final int NOT_RESIDENT = -1;

  private static final Status[] STATUSES = Status.values();

  private static final SagaModel.Terms NO_TERMS = new SagaModel.Terms(0, 0, 0, false);

  private static final int MANY_BRANCHES = 32;

  // Bounds on the encoding: of the saga's own numbers, of a branch's or a signal's, and of UTF-8.
  private static final int NUMBER_BYTES = 222;
  private static final int PART_NUMBER_BYTES = 32;
  private static final int MOST_BYTES_A_CHAR = 3;

  /** The most in the row of a saga that has ended with no result, reason or signal. */
  private static final int BARE_OUTCOME_BYTES = 64 + RequestDigest.MAX_BYTES;

  final Address address;
  long expiresAt = Long.MAX_VALUE;
  Status status = Status.RUNNING;
  RequestDigest digest = RequestDigest.NONE;
  Head journal = Head.NONE;

  /**
   * The step that made it undo, and why; or its result as JSON, or why that was not kept. Empty if
   * there is none.
   */
  String failedStep = "";

  String reason = "";
  byte[] result = Bytes.EMPTY;

  /** The hash of its result's type, for the Java client. */
  long resultHash;

  /**
   * The application's classes in its result, by which a later migration is found. Since format 5.
   */
  List<String> resultClasses = List.of();

  /** Whether format 2 left it unknown if the first key of its result belongs to it. */
  boolean resultIsAmbiguous;

  /** Whether it has ended, and its reason, result and journal have since been removed. */
  boolean purged;

  /** Makes its steps' keys differ from those of any other saga. */
  long nonce;

  /** That of the work that started it, which {@code Restores} explains. */
  int epoch;

  SagaModel.Terms terms = NO_TERMS;

  /** Its plan's version, which outlasts its terms if it ended in format 3, or else 0. */
  int endedVersion;

  /** Null unless it has ended. It comes last in the row. */
  @Nullable KeptInput keptInput;

  long startedAt;

  /** When its deadline last began anew, or 0 if that still runs from its start. */
  private long restartedAt;

  /** When the latest stage, or the undoing, began; or when it ended. */
  long phaseAt;

  /** The due time of its timer, or 0 if it has none. */
  long wakeAt;

  /** How many stages have been started, and the bytes of their messages until it decided. */
  int stages;

  int messageBytes;
  final List<Branch> branches = new ArrayList<>();

  /** The signals that have come. They outlast its end, so that a repeat is known as one. */
  List<Signal> signals = List.of();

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
  private @Nullable Key key;

  /** Its input, if that has been parsed and no step could change it, and the bytes of its JSON. */
  @Nullable Object input;

  int inputBytes;

  /** The one branch of a spilled saga that keeps its detail, as the likeliest to be read next. */
  @Nullable Branch lastDetailed;

  // Only a resident saga has these. See ResidentSagas and IdleSagas.
  int number = NOT_RESIDENT;
  SagaStore.@Nullable Origin origin;
  @Nullable SagaRow nextInBucket;
  Waiters.@Nullable Waiter waiter;
  int residentBytes;
  boolean unrecorded;
  boolean idle;

  /** Its status as a replay knows it, or null if its next record must hold all of it. */
  @Nullable Status recordedStatus;

  SagaRow(Address address) {
    this.address = address;
  }

  Key key() {
    if (key == null) {
      key = Key.of(Table.SAGA.key(address));
    }
    return key;
  }

  boolean isResident() {
    return number != NOT_RESIDENT;
  }

  /** Whether it has only sent work and had answers, so that it may stay resident. */
  boolean isPlain() {
    for (int i = 0; i < branches.size(); i++) {
      Branch branch = branches.get(i);
      if (branch.isWait()
          || branch.state == Branch.State.RESTING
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

  /** Whether it completed with a result that was too large to keep. Since format 5. */
  boolean lacksResult() {
    return status == Status.COMPLETED && !reason.isEmpty();
  }

  boolean isInTree() {
    return parent != null || hasChildren;
  }

  boolean ended() {
    return status == Status.COMPLETED || status == Status.COMPENSATED;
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

  @Nullable Signal signal(String name) {
    return signals.stream().filter(signal -> signal.name().equals(name)).findAny().orElse(null);
  }

  /** Whether that step of that stage has been applied in full, or skipped. */
  boolean hasPassed(int step, int stage) {
    return stage < stages - (hasPagesLeft() ? 1 : 0)
        && branches.stream()
            .allMatch(
                branch ->
                    branch.step != step
                        || branch.state == Branch.State.APPLIED
                        || branch.state == Branch.State.CLOSED
                        || branch.state == Branch.State.FINISHING);
  }

  /** The first step whose signal it is waiting for now, or -1. */
  int awaitedStep() {
    for (Branch branch : branches) {
      if (branch.isWait() && branch.state == Branch.State.PENDING) {
        return branch.step;
      }
    }
    return -1;
  }

  boolean waitsForListedCall() {
    return branches.stream()
        .anyMatch(
            branch ->
                branch.state == Branch.State.PENDING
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
      wake = branch.timed() ? Math.min(wake, branch.time) : wake;
      if (status == Status.COMPENSATING && branch.awaitsReply()) {
        wake = Math.min(wake, phaseAt + UnusedSignals.REPLY_MILLIS);
      }
    }
    return ended() || wake == Long.MAX_VALUE ? 0 : Math.max(1, wake);
  }

  SagaRow restore(Input in) {
    expiresAt = in.i64();
    readState(in);
    keptInput = ended() && in.remaining() > 0 ? KeptInput.read(in) : null;
    return this;
  }

  void readState(Input stored) {
    int tagged = stored.u8();
    int ordinal = tagged & STATUS_BITS;
    if (ordinal >= STATUSES.length) {
      throw new MalformedException("no saga has the status " + ordinal);
    }
    status = STATUSES[ordinal];
    predatesStepsLane =
        (tagged & OldSagaRow.LATER_FORMAT) == 0 || (tagged & BEFORE_STEPS_LANE) != 0;
    Input in =
        (tagged & OldSagaRow.LATER_FORMAT) != 0 ? stored : OldSagaRow.translate(ordinal, stored);
    digest = RequestDigest.read(in);
    journal = Head.read(in);
    startedAt = in.varlong();
    phaseAt = startedAt + in.varlong();
    if ((tagged & NO_OUTCOME) == 0) {
      readOutcome(in);
    }
    if (ended()) {
      endedVersion = in.varint();
      return;
    }
    nonce = in.i64();
    terms = SagaModel.Terms.read(in);
    wakeAt = in.varlong();
    stages = in.varint();
    messageBytes = in.varint();
    for (int left = in.count(); left > 0; left--) {
      branches.add(Branch.read(in));
    }
    if ((tagged & NO_RARITIES) == 0) {
      readRarities(in);
    }
  }

  @Override
  public void writeTo(Output out) {
    writeState(out.i64(expiresAt));
    if (keptInput != null) {
      keptInput.writeTo(out);
    }
  }

  private boolean hasOutcome() {
    return !(failedStep.isEmpty() && reason.isEmpty() && signals.isEmpty())
        || result.length > 0
        || purged;
  }

  void writeState(Output out) {
    boolean outcome = hasOutcome();
    boolean rarities =
        wasHeldUp() || hasCallback || !trace.isEmpty() || epoch != 0 || isInTree() || pages != null;
    int omitted = (outcome ? 0 : NO_OUTCOME) | (rarities ? 0 : NO_RARITIES);
    out.u8(
        status.ordinal()
            | OldSagaRow.LATER_FORMAT
            | omitted
            | (predatesStepsLane ? BEFORE_STEPS_LANE : 0));
    journal.writeTo(digest.writeTo(out)).varint(startedAt).varint(phaseAt - startedAt);
    if (outcome) {
      writeOutcome(out);
    }
    if (ended()) {
      out.varint(endedVersion);
      return;
    }
    terms.writeTo(out.i64(nonce));
    out.varint(wakeAt).varint(stages).varint(messageBytes).varint(branches.size());
    for (int i = 0; i < branches.size(); i++) {
      branches.get(i).writeTo(out);
    }
    if (rarities) {
      writeRarities(out);
    }
  }

  private void readOutcome(Input in) {
    failedStep = in.string();
    reason = in.string();
    result = in.bytes();
    if (result.length > 0) {
      resultHash = in.varlong();
      int flags = in.u8();
      resultIsAmbiguous = (flags & IS_AMBIGUOUS) != 0;
      resultClasses = (flags & HAS_CLASSES) != 0 ? in.list(Input::string) : List.of();
    }
    purged = in.bool();
    signals = in.list(Signal::read);
  }

  private void writeOutcome(Output out) {
    out.string(failedStep).string(reason).bytes(result);
    if (result.length > 0) {
      out.varint(resultHash)
          .u8((resultIsAmbiguous ? IS_AMBIGUOUS : 0) | (resultClasses.isEmpty() ? 0 : HAS_CLASSES));
      if (!resultClasses.isEmpty()) {
        out.varint(resultClasses.size());
        resultClasses.forEach(out::string);
      }
    }
    out.bool(purged).varint(signals.size());
    for (Signal signal : signals) {
      signal.writeTo(out);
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
    return ended() ? 0 : 4 * (sizeBound() + inputBytes) + detailBytes;
  }

  /**
   * A saga with many branches changes at each of their replies, and is too large to encode then.
   */
  @Override
  public int encodedSize(Output scratch) {
    int kept = keptInput == null ? 0 : PART_NUMBER_BYTES + keptInput.stored().length;
    if (ended() && !hasOutcome()) {
      return BARE_OUTCOME_BYTES + kept;
    }
    return branches.size() < MANY_BRANCHES ? Row.super.encodedSize(scratch) : sizeBound() + kept;
  }

  private int sizeBound() {
    int chars = failedStep.length() + reason.length() + stall.length() + trace.length();
    int bytes = NUMBER_BYTES + result.length;
    bytes += pages == null ? 0 : PART_NUMBER_BYTES * (1 + pages.stragglers().size());
    bytes += parent == null ? 0 : PART_NUMBER_BYTES + parent.key().parent().size();
    for (Signal signal : signals) {
      chars += signal.name().length();
      bytes += PART_NUMBER_BYTES + RequestDigest.MAX_BYTES;
    }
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
