package dev.skald.core.saga;

import dev.skald.core.channel.StepKey;
import dev.skald.core.context.RequestDigest;
import dev.skald.core.journal.Head;
import dev.skald.core.legacy.keys.OldKeys;
import dev.skald.core.model.Address;
import dev.skald.core.model.SagaModel;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A saga's progress. Once it has ended, only its outcome is stored, until that expires. */
final class SagaRow implements Row {
  /** Stored by position: add only at the end. */
  enum Status {
    RUNNING("running"),
    /** Past its point of no return. */
    FINISHING("running"),
    COMPENSATING("compensating"),
    COMPLETED("completed"),
    COMPENSATED("compensated");

    final String label;

    Status(String label) {
      this.label = label;
    }
  }

  record Signal(int step, String name, RequestDigest digest) {}

  /** Added to the status in a row that has {@link RequestDigest}s, which format 4 brought. */
  private static final int HAS_DIGESTS = 0x80;

  // What follows the fields of format 2 in a running saga's row.

  private static final int HAS_MEANINGS = 2;
  private static final int HAS_TIME_OUTS = 4;
  private static final int MARKED_BY_FORMAT_3 = 8;
  private static final int HAS_EPOCH = 64;
  private static final int DEADLINE_RESTARTED = 16;

  private static final Status[] STATUSES = Status.values();

  private static final SagaModel.Terms NO_TERMS = new SagaModel.Terms(0, 0, 0, false);

  private static final int MANY_BRANCHES = 32;

  // Bounds on the encoding: of the saga's own numbers, of a branch's or a signal's, and of UTF-8.
  private static final int NUMBER_BYTES = 222;
  private static final int PART_NUMBER_BYTES = 32;
  private static final int MOST_BYTES_A_CHAR = 3;

  final Address address;
  final Key key;
  long expiresAt = Long.MAX_VALUE;
  Status status = Status.RUNNING;
  RequestDigest digest = RequestDigest.NONE;
  Head journal = Head.NONE;

  /** The step that made it undo, and why; or its result as JSON. Empty if there is none. */
  String failedStep = "";

  String reason = "";
  byte[] result = Bytes.EMPTY;

  /** The hash of its result's type, for the Java client. */
  long resultHash;

  /** See {@link OldResult}. */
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

  long startedAt;

  /** When its deadline last began anew, or 0 if that still runs from its start. */
  private long restartedAt;

  /** When the latest stage, or the undoing, began; or when it ended. */
  long phaseAt;

  /** The due time of its timer, or 0 if it has none. */
  long wakeAt;

  /** How many stages have been started, and the bytes of all their messages. */
  int stages;

  int messageBytes;
  final List<Branch> branches = new ArrayList<>();

  /** The signals that have come. They outlast its end, so that a repeat is known as one. */
  final List<Signal> signals = new ArrayList<>(0);

  /** Why its plan can't be run, how often that has been tried, and when to try again. */
  String stall = "";

  int failures;
  long retryAt;

  /** The handlers' messages that wait for another build, if any. */
  DeferredMessages.@Nullable Queue deferred;

  /** Whether it is on the list of stalled work. */
  boolean listed;

  boolean hasCallback;
  String trace = "";

  // These are not stored. They save looking up, parsing and encoding the same thing at each reply.
  @Nullable SagaModel plan;
  @Nullable Key timerKey;

  /** Its input, if that has been parsed and no step could change it, and the bytes of its JSON. */
  @Nullable Object input;

  int inputBytes;

  /** The latest detail that was put, which the next stage is likeliest to read, and its branch. */
  SagaStore.@Nullable Detail lastDetail;

  int lastDetailBranch;

  SagaRow(Address address, Key key) {
    this.address = address;
    this.key = key;
  }

  boolean ended() {
    return status == Status.COMPLETED || status == Status.COMPENSATED;
  }

  /** It runs from the saga's start, or from the end of its latest wait, which may be to come. */
  long deadline() {
    long from = Math.max(startedAt, restartedAt);
    for (Branch branch : branches) {
      from = branch.isWait() && branch.timed() ? Math.max(from, branch.time) : from;
    }
    return from + terms.deadlineMillis();
  }

  /** A wait is over, with or without its signal, and the deadline begins anew. */
  void endWait(Branch wait, long now) {
    wait.settle(Branch.State.APPLIED);
    restartedAt = Math.max(restartedAt, now);
  }

  /** Moves its deadline, and the time-outs of its waits, to no sooner than {@code time}. */
  void postponeTo(long time) {
    for (Branch branch : branches) {
      if (branch.isWait() && branch.timed()) {
        branch.time = Math.max(branch.time, time);
      }
    }
    restartedAt = Math.max(restartedAt, time - terms.deadlineMillis());
  }

  @Nullable Signal signal(String name) {
    return signals.stream().filter(signal -> signal.name().equals(name)).findAny().orElse(null);
  }

  /** Whether that step of that stage has been applied in full, or skipped. */
  boolean hasPassed(int step, int stage) {
    return stage < stages
        && branches.stream()
            .allMatch(branch -> branch.step != step || branch.state == Branch.State.APPLIED);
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
                branch.kind == Branch.Kind.CALL
                    && branch.state == Branch.State.PENDING
                    && !branch.stall.isEmpty());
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
    long wake = status == Status.RUNNING ? deadline() : Long.MAX_VALUE;
    wake = stall.isEmpty() && !isHeld() ? wake : Math.min(wake, retryAt);
    for (Branch branch : branches) {
      wake = branch.timed() ? Math.min(wake, branch.time) : wake;
    }
    return ended() || wake == Long.MAX_VALUE ? 0 : Math.max(1, wake);
  }

  SagaRow restore(Input in) {
    expiresAt = in.i64();
    int tagged = in.u8();
    boolean hasDigests = (tagged & HAS_DIGESTS) != 0;
    status = statusOf(tagged & ~HAS_DIGESTS);
    digest = readDigest(in, hasDigests);
    journal = Head.read(in);
    failedStep = in.string();
    reason = in.string();
    result = in.bytes();
    resultHash = hasDigests && result.length > 0 && in.bool() ? in.i64() : 0;
    for (int left = in.count(); left > 0; left--) {
      signals.add(new Signal(in.varint(), in.string(), readDigest(in, hasDigests)));
    }
    if (ended() && hasDigests) {
      startedAt = in.varlong();
      phaseAt = startedAt + in.varlong();
      purged = in.bool();
      endedVersion = in.varint();
      return this;
    } else if (ended()) {
      boolean hasTimes = in.remaining() > 0; // From format 2.
      if (hasTimes) {
        startedAt = in.varlong();
        phaseAt = startedAt + in.varlong();
        purged = in.remaining() > 0 && in.bool();
      }
      if (in.remaining() > 0) {
        readMeanings(in);
      }
      endedVersion = in.remaining() > 0 ? in.varint() : 0; // From format 3.
      OldResult old = OldResult.of(result, endedVersion != 0 ? 3 : hasTimes ? 2 : 1);
      result = old.stored();
      resultIsAmbiguous = old.ambiguous();
      return this;
    }
    nonce = in.i64();
    terms = SagaModel.Terms.read(in);
    startedAt = in.varlong();
    phaseAt = in.varlong();
    wakeAt = in.varlong();
    stages = in.varint();
    messageBytes = in.varint();
    for (int left = in.count(); left > 0; left--) {
      branches.add(Branch.read(in));
    }

    stall = in.string();
    failures = in.varint();
    retryAt = in.varlong();
    listed = in.bool();
    hasCallback = in.bool();
    trace = in.string();
    int flags = in.remaining() > 0 ? in.u8() : 0; // From format 3.

    if ((flags & HAS_MEANINGS) != 0) {
      readMeanings(in);
    }
    in.skip((flags & HAS_TIME_OUTS) != 0 ? Long.BYTES : 0); // Only format 3 wrote it.
    restartedAt = (flags & DEADLINE_RESTARTED) != 0 ? in.varlong() : 0;
    if ((flags & MARKED_BY_FORMAT_3) != 0) {
      epoch = OldKeys.readMark(in);
    } else if ((flags & HAS_EPOCH) != 0) {

      epoch = (int) in.varlong();
    }
    deferred = in.remaining() > 0 ? DeferredMessages.Queue.read(in) : null;
    return this;
  }

  private static Status statusOf(int ordinal) {
    if (ordinal >= STATUSES.length) {
      throw new MalformedException("no saga has the status " + ordinal);
    }
    return STATUSES[ordinal];
  }

  private static RequestDigest readDigest(Input in, boolean hasDigests) {
    return hasDigests ? RequestDigest.read(in) : RequestDigest.ofEarlierRelease(in.i64(), 0);
  }

  /** Format 3 stored the second half of each digest apart from the first. */
  private void readMeanings(Input in) {
    digest = RequestDigest.ofEarlierRelease(digest.text(), in.i64());
    signals.replaceAll(
        read ->
            new Signal(
                read.step(),
                read.name(),
                RequestDigest.ofEarlierRelease(read.digest().text(), in.i64())));
  }

  @Override
  public void writeTo(Output out) {
    journal.writeTo(digest.writeTo(out.i64(expiresAt).u8(status.ordinal() | HAS_DIGESTS)));
    out.string(failedStep).string(reason).bytes(result);
    if (result.length > 0) {
      out.bool(resultHash != 0);
      if (resultHash != 0) {
        out.i64(resultHash);
      }
    }
    out.varint(signals.size());
    for (Signal signal : signals) {
      signal.digest().writeTo(out.varint(signal.step()).string(signal.name()));
    }
    if (ended()) {
      out.varint(startedAt).varint(phaseAt - startedAt).bool(purged).varint(endedVersion);
      return;
    }
    terms.writeTo(out.i64(nonce));
    out.varint(startedAt).varint(phaseAt).varint(wakeAt).varint(stages).varint(messageBytes);
    out.varint(branches.size());
    for (int i = 0; i < branches.size(); i++) {
      branches.get(i).writeTo(out);
    }
    out.string(stall).varint(failures).varint(retryAt).bool(listed).bool(hasCallback).string(trace);

    int flags = (restartedAt != 0 ? DEADLINE_RESTARTED : 0) | (epoch != 0 ? HAS_EPOCH : 0);
    if (flags != 0 || deferred != null) {
      out.u8(flags);
    }
    if (restartedAt != 0) {
      out.varint(restartedAt);
    }
    if (epoch != 0) {
      out.varint(epoch);
    }
    if (deferred != null) {
      deferred.writeTo(out);
    }
  }

  @Override
  public int keptBytes() {
    int detailBytes =
        lastDetail == null ? 0 : lastDetail.body().length + lastDetail.result().length;
    return ended() ? 0 : 4 * (sizeBound() + inputBytes) + detailBytes;
  }

  /**
   * A saga with many branches changes at each of their replies, and is too large to encode then.
   */
  @Override
  public int encodedSize(Output scratch) {
    return branches.size() < MANY_BRANCHES ? Row.super.encodedSize(scratch) : sizeBound();
  }

  private int sizeBound() {
    int chars = failedStep.length() + reason.length() + stall.length() + trace.length();
    int bytes = NUMBER_BYTES + result.length;
    for (Signal signal : signals) {
      chars += signal.name().length();
      bytes += PART_NUMBER_BYTES + RequestDigest.MAX_BYTES;
    }
    for (Branch branch : branches) {
      chars += branch.stall.length();
      bytes += PART_NUMBER_BYTES + branch.target.size();
    }
    return bytes + MOST_BYTES_A_CHAR * chars;
  }
}
