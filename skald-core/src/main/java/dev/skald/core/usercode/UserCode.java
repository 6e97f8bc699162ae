package dev.skald.core.usercode;

import dev.skald.api.Refusal;
import dev.skald.core.metrics.Counters;
import dev.skald.core.port.DamagedException;
import dev.skald.core.port.Loop;
import dev.skald.core.request.AnswerGuard;
import dev.skald.core.request.ResultCode;
import dev.skald.core.scheduler.TimeSlice;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.state.UnreadableRowException;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.UnavailableCodeException;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Codec;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Output;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one way into the application's code. It contains code that throws, hangs, is slow, runs out
 * of memory or ends the process.
 */
public final class UserCode {
  private static final Logger LOG = LoggerFactory.getLogger(UserCode.class);
  private static final String HUNG =
      "its code did not return, or took too much memory; it is not run again until an operator retries it";

  private static final String FATAL =
      "a node's process has ended while it ran this work, which waits before it is tried again;"
          + " deploy a fix and retry it, or pause its handler";

  private static final int MOST_WAIVED = 1024;
  private static final long SECOND_NANOS = 1_000_000_000;

  /** A slow run may also be forgiven the waits for a core in this long before it began. */
  private static final long FORGIVEN_NANOS = 20_000_000;

  /** Some of the application's code, with the encoding and decoding around it. */
  public interface Code<T extends @Nullable Object> {
    T run() throws Refusal, Failure;
  }

  private final Loop loop;
  private final TimeSlice slice;
  private final Rows rows;
  private final StalledWork stalledWork;
  private final Counters counters;
  private final SlowCode slowCode;
  private final Pauses pauses;
  private final FatalWork fatalWork;
  private final int firstSlot;
  private final Consumer<Runnable> afterCommit;

  /** When this leader first put suspected work off. */
  private final Map<Long, Long> putOffAt = new HashMap<>();

  private BooleanSupplier formerLeaderUnheard = () -> false;
  private SoundWork soundWork = new SoundWork();

  /** The owners that an operator has lately retried, the latest last. Their work does not wait. */
  private final SequencedSet<Address> waived = new LinkedHashSet<>();

  /** Whose quarantine has been lifted by a batch that is still to commit. */
  private final Set<Address> lifted = new HashSet<>();

  /** While it is false, no turn needs to look for a quarantine's row. */
  private boolean anyQuarantined;

  private Consumer<Address> outOfMemory = owner -> {};

  private final Object shardInUse = new Object();
  private volatile boolean closed;

  /** Set if an error cut a read of the shard short, which may leave an index half built. */
  private @Nullable Error brokeShard;

  private @Nullable Address running;
  private @Nullable CodeName runningCode;

  /** What the running code has spent on reading the shard, which is not its own doing. */
  private long shardNanos;

  /** Why a {@link #readLazily} of the running code has failed. */
  private @Nullable RuntimeException failedRead;

  private long quietUntil;

  public UserCode(
      Loop loop,
      TimeSlice slice,
      Rows rows,
      StalledWork stalledWork,
      Counters counters,
      SlowCode slowCode,
      Pauses pauses,
      Consumer<Runnable> afterCommit) {
    this.afterCommit = afterCommit;
    fatalWork = slowCode.fatalWork;
    firstSlot = fatalWork.firstSlot();
    this.slowCode = slowCode;
    this.pauses = pauses;
    this.loop = loop;
    this.slice = slice;
    this.rows = rows;
    this.stalledWork = stalledWork;
    this.counters = counters;
    quietUntil = loop.nanos();
    Key first = Key.of(Table.QUARANTINE.key());
    KeyPage page = rows.page(first, first.endOfPrefix(), 1);
    anyQuarantined = page.next() != null;
  }

  /**
   * Tells {@code listener} whose code has run out of memory. The full collection that came first
   * may have cost this leader its term, and with it the batch that holds the quarantine.
   */
  public void onOutOfMemory(Consumer<Address> listener) {
    outOfMemory = listener;
  }

  /** Gives it what tells whether the last leader has been silent since this one was elected. */
  public void awaitFormerLeader(BooleanSupplier unheard, SoundWork meanwhile) {
    soundWork = meanwhile;
    formerLeaderUnheard = unheard;
  }

  /**
   * Makes an {@code input} from which function runs, and on what. Runs with the same owner, name
   * and input wait together once the process has ended in them, and any one that commits clears the
   * rest. It must hold nothing random: a death takes the batch with it, and the next run draws
   * anew.
   */
  public static byte[] inputOf(String function, byte[]... arguments) {
    Output out = new Output(1 + function.length() + Long.BYTES * arguments.length).string(function);
    for (byte[] argument : arguments) {
      out.i64(FatalWork.checksum(argument));
    }
    return out.finish();
  }

  /**
   * Runs a handler or an action, and notes whether it is slow. {@code input} tells this run from
   * the same code's other runs for that owner.
   */
  public <T extends @Nullable Object> T run(
      Address owner, CodeName name, byte[] input, Code<T> code) throws Refusal, Failure {
    return run(owner, name, input, true, code);
  }

  /** Fails unless that code may run, and otherwise gives it in a form that runs off the loop. */
  public <T extends @Nullable Object> Code<T> toRunAside(
      Address owner, CodeName name, byte[] input, Code<T> code) throws Failure {
    check(owner, name);
    long work = fatalWork.fingerprint(owner, name, input);
    checkWait(owner, name, work);
    return soundWork.isExcused(work) ? code : () -> fatalWork.noting(work, firstSlot, code);
  }

  /**
   * Fails if the process has ended too often in the continuations of that run of an action.
   * Otherwise it gives what notes that code.
   */
  public FatalWork.Sequel sequelOf(Address owner, CodeName name, byte[] input) throws Failure {
    long work = fatalWork.fingerprint(owner, name, inputOf("sequel", input));
    checkWait(owner, name, work);
    return fatalWork.new Sequel(work, firstSlot);
  }

  /** An operator wants the owner's work to run now, though the process may have ended in it. */
  public void waiveWaits(Address owner) {
    waived.addLast(owner);
    if (waived.size() > MOST_WAIVED) {
      waived.removeFirst();
    }
  }

  /** Fails if a {@link #finish} with that input would be put off now. */
  public void checkWait(Address owner, byte[] input) throws Failure {
    CodeName name = new CodeName(owner.type(), "");
    checkWait(owner, name, fatalWork.fingerprint(owner, name, input));
  }

  private void checkWait(Address owner, CodeName name, long work) throws Failure {
    Suspects suspects = fatalWork.suspects;
    if (!suspects.contains(work) || waived.contains(owner)) {
      return;
    }
    long now = loop.elapsedMillis();
    long wait = suspects.millisToWait(work, now);
    if (formerLeaderUnheard.getAsBoolean()) {
      long waited = now - putOffAt.getOrDefault(work, now);
      wait = Math.max(wait, suspects.millisToAwaitFormerLeader(work, loop.millis()) - waited);
    }
    if (wait > 0) {
      if (putOffAt.putIfAbsent(work, now) == null) {
        LOG.error("Work of {} is put off for up to {} s: {}.", name, wait / 1000, FATAL);
      }
      throw Failure.notNow(FATAL);
    }
  }

  /** Fails unless that code may run for that owner. */
  public void check(Address owner, CodeName name) throws Failure {
    if (anyQuarantined
        && (lifted.contains(owner) || rows.get(keyOf(owner), Row.Raw::read) != null)) {
      throw new Failure(ResultCode.FAILED, HUNG);
    }
    pauses.check(name);
  }

  /** Takes in what code that ran off the loop has returned or thrown, as if it had run here. */
  public <T extends @Nullable Object> T conclude(
      Address owner, CodeName name, byte[] input, Code<T> outcome) throws Refusal, Failure {
    return run(owner, name, input, false, outcome);
  }

  /** Code that ran off the loop has run out of memory. Its leader may be gone by now. */
  public void ranOutOfMemoryAside(Address owner) {
    if (!loop.heapWasFull()) {
      outOfMemory.accept(owner);
    }
  }

  /** Code that ran off the loop has been abandoned. */
  public void hungAside(Address owner, CodeName name) {
    slowCode.hung(name, owner);
    quarantine(owner);
  }

  private <T extends @Nullable Object> T run(
      Address owner, CodeName name, byte[] input, boolean timed, Code<T> code)
      throws Refusal, Failure {
    check(owner, name);
    return runUnchecked(owner, name, input, timed, code);
  }

  /** As {@link #runFirmly}, for the rest of work that began before any quarantine or pause. */
  public <T extends @Nullable Object> T finish(Address owner, byte[] input, Code<T> code)
      throws Failure {
    try {
      return runUnchecked(owner, new CodeName(owner.type(), ""), input, false, code);
    } catch (Refusal refusal) {
      throw mayNotRefuse(refusal);
    }
  }

  private static Failure mayNotRefuse(Refusal refusal) {
    return new Failure(ResultCode.FAILED, "it refused, which it may not: " + refusal.getMessage());
  }

  private <T extends @Nullable Object> T runUnchecked(
      Address owner, CodeName name, byte[] input, boolean timed, Code<T> code)
      throws Refusal, Failure {
    long work = fatalWork.fingerprint(owner, name, input);
    checkWait(owner, name, work);
    if (fatalWork.suspects.contains(work) || soundWork.wants(work)) {
      // Its return would prove less: an equal message later in the batch may be the fatal one.
      afterCommit.accept(() -> committed(work));
    }
    long began = loop.nanos();
    long waited = timed ? loop.waitedForCoreNanos(began - FORGIVEN_NANOS) : 0;
    shardNanos = 0;
    runningCode = name;
    running = owner;
    loop.enterUserCode();
    try {
      return runUnlessAReadFails(work, code);
    } catch (UnreadableRowException unreadable) {
      throw Failure.wrongBuild(String.valueOf(unreadable.getMessage()));
    } catch (Refusal | Failure | DamagedException passedOn) {
      throw passedOn;
    } catch (UnreadableException unreadable) {
      counters.add(Counters.Count.HANDLER_FAILURES, 1);
      throw Failure.wrongBuild("this build can't read a stored value: " + unreadable.getMessage());
    } catch (UnavailableCodeException unavailable) {
      throw Failure.duringDeploy(String.valueOf(unavailable.getMessage()));
    } catch (NotReadyException notReady) {
      throw Failure.notNow(String.valueOf(notReady.getMessage()));
    } catch (OutOfMemoryError exhausted) {
      if (loop.heapWasFull()) {
        throw Failure.notNow("this node is short of memory");
      }
      counters.add(Counters.Count.HANDLER_FAILURES, 1);
    } catch (Throwable thrown) {
      counters.add(Counters.Count.HANDLER_FAILURES, 1);
      if (loop.nanos() - quietUntil >= 0) {
        quietUntil = loop.nanos() + SECOND_NANOS;
        warn(owner, thrown);
      }
      throw new Failure(ResultCode.FAILED, Failure.describe(thrown));
    } finally {
      loop.exitUserCode();
      requireSoundShard();
      running = null;
      long ended = loop.nanos();
      slice.note(ended);
      counters.ranCode(ended - began);
      if (timed) {
        long took = ended - began - shardNanos;
        // Crowded cores make any code look slow, and moving it aside would only crowd them more.
        long starved = took > SlowCode.SLOW_NANOS ? loop.waitedForCoreNanos(ended) - waited : 0;
        slowCode.ran(name, owner, took - starved);
      }
    }
    // Only now is it certain that this thread still has the loop.
    LOG.error("The application's code ran out of memory for an instance of {}.", owner.type());
    outOfMemory.accept(owner);
    quarantine(owner);
    throw new Failure(ResultCode.FAILED, HUNG);
  }

  private void committed(long work) {
    soundWork.add(work);
    if (fatalWork.suspects.contains(work)) {
      fatalWork.suspects.acquit(work);
    }
  }

  private <T extends @Nullable Object> T runUnlessAReadFails(long work, Code<T> code)
      throws Refusal, Failure {
    failedRead = null;
    try {
      return soundWork.isExcused(work) ? code.run() : fatalWork.noting(work, firstSlot, code);
    } finally {
      requireNoFailedRead();
    }
  }

  private void requireNoFailedRead() {
    if (failedRead != null) {
      throw failedRead;
    }
  }

  /**
   * Reads a stored value that the running code believes it has already. If this build can't, the
   * run ends for that reason, whatever the code or an encoder makes of the exception.
   */
  public <T extends @Nullable Object> T readLazily(Supplier<T> read) {
    try {
      return read.get();
    } catch (UnreadableException | DamagedException failed) {
      failedRead = failed;
      throw failed;
    }
  }

  /** Inside {@link #run}, tries code that may need what can't be known yet. */
  public <T> T ifKnown(Code<T> code, T otherwise) throws Refusal, Failure {
    RuntimeException earlier = failedRead;
    try {
      return code.run();
    } catch (DamagedException damaged) {
      throw damaged;
    } catch (RuntimeException notYetKnown) {
      failedRead = failedRead instanceof DamagedException ? failedRead : earlier;
      return otherwise;
    }
  }

  /**
   * Touches the shard from inside {@link #run}. The watchdog may abandon the thread at any moment
   * there, and it must not then go on reading beside its successor.
   */
  public <T extends @Nullable Object> T useShard(Supplier<T> use) {
    SpareStack.require();
    synchronized (shardInUse) {
      if (closed) {
        throw new IllegalStateException("The turn is over: it took too long, and was given up");
      }
      long began = loop.nanos();
      try {
        return loop.excused(use);
      } catch (Error error) {
        brokeShard = error;
        throw error;
      } finally {
        shardNanos += loop.nanos() - began;
      }
    }
  }

  /**
   * As {@link #useShard}, for a read that the running code can't have repeated without end. However
   * many of those there are, their time does not count towards its time-out.
   */
  public <T extends @Nullable Object> T useShardOnce(Supplier<T> use) {
    long began = loop.nanos();
    T read = useShard(use);
    loop.refund(loop.nanos() - began);
    return read;
  }

  /** Waits for any {@link #useShard} on an abandoned thread to end, and fails all later ones. */
  public void close() {
    closed = true;
    synchronized (shardInUse) {
      if (running != null && runningCode != null) {
        slowCode.hung(runningCode, running);
      }
      running = null;
      requireSoundShard();
    }
  }

  private void requireSoundShard() {
    if (brokeShard != null) {
      throw brokeShard;
    }
  }

  /** Runs code that has no right to refuse. */
  public <T extends @Nullable Object> T runFirmly(Address owner, Code<T> code) throws Failure {
    return runFirmly(owner, Bytes.EMPTY, code);
  }

  public <T extends @Nullable Object> T runFirmly(Address owner, byte[] input, Code<T> code)
      throws Failure {
    return runFirmly(owner, new CodeName(owner.type(), ""), input, code);
  }

  public <T extends @Nullable Object> T runFirmly(
      Address owner, CodeName name, byte[] input, Code<T> code) throws Failure {
    try {
      return run(owner, name, input, false, code);
    } catch (Refusal refusal) {
      throw mayNotRefuse(refusal);
    }
  }

  /**
   * Runs code that only decodes or shows a stored value. A quarantine stops it only once such code
   * has itself hung for that owner, on this node.
   */
  public <T extends @Nullable Object> T read(Address owner, Supplier<T> code) throws Failure {
    return read(owner, new CodeName(owner.type(), ""), code);
  }

  /**
   * The same, for a stored value's JSON. Names, added fields and migrations may make that far
   * larger than what is stored.
   */
  public byte[] show(Address owner, Supplier<byte[]> code) throws Failure {
    byte[] json = read(owner, code);
    if (json.length > AnswerGuard.MAX_VALUE_BYTES) {
      throw new Failure(
          ResultCode.TOO_LARGE,
          "the value has %d bytes as JSON, and only %d can be shown"
              .formatted(json.length, AnswerGuard.MAX_VALUE_BYTES));
    }
    return json;
  }

  /** As {@link #read}, under a name that tells it from the type's other code, such as a plan. */
  public <T extends @Nullable Object> T read(Address owner, CodeName name, Supplier<T> code)
      throws Failure {
    if (slowCode.hasHungFor(name, owner)) {
      check(owner, name);
    }
    pauses.check(name);
    try {
      return runUnchecked(owner, name, Bytes.EMPTY, false, code::get);
    } catch (Refusal refusal) {
      throw new Failure(ResultCode.FAILED, Failure.describe(refusal));
    } catch (Failure failure) {
      if (failure.reason().equals(HUNG)) {
        slowCode.hung(name, owner); // It ran out of memory.
      }
      throw failure;
    }
  }

  /** A client's value, and its JSON as this build writes it. */
  public record Parsed<T>(T value, byte[] json) {}

  /** Reads a client's body, which runs the checks in the application's constructors. */
  public <T> Parsed<T> parse(Address owner, Codec<T> codec, byte[] body, int limit) throws Failure {
    return parse(owner, new CodeName(owner.type(), ""), codec, body, limit);
  }

  public <T> Parsed<T> parse(Address owner, CodeName name, Codec<T> codec, byte[] body, int limit)
      throws Failure {
    return runFirmly(owner, name, inputOf("parse", body), () -> parsed(codec, body, limit));
  }

  /** Call it only as the application's code. */
  public static <T> Parsed<T> parsed(Codec<T> codec, byte[] body, int limit) throws Failure {
    try {
      T value = codec.fromClient(body);
      byte[] json = codec.toStore(value);
      if (json.length > limit) {
        throw new Failure(ResultCode.TOO_LARGE, "the body may have up to " + limit + " bytes");
      }
      return new Parsed<>(value, json);
    } catch (BadJsonException bad) {
      throw new Failure(ResultCode.INVALID, String.valueOf(bad.getMessage()));
    }
  }

  private static void warn(Address owner, Throwable thrown) {
    String text = "The application's code failed for an instance of {}. Nothing was changed.";
    try {
      LOG.warn(text, owner.type(), thrown);
    } catch (RuntimeException | StackOverflowError unprintable) {
      LOG.warn(text, owner.type());
    }
  }

  /** Whose code is running now, if any. */
  public @Nullable Address running() {
    return running;
  }

  /** Stops running an owner's code, here and after any failover. */
  public void quarantine(Address owner) {
    anyQuarantined = true;
    rows.put(keyOf(owner), Row.Raw.EMPTY);
    stalledWork.report(owner, StalledWork.Kind.HANDLER, "", HUNG, 1, Bytes.EMPTY);
  }

  /** Ends a quarantine in the open batch. The code does not run until {@link #resume}. */
  public void lift(Address owner) {
    lifted.add(owner);
    rows.delete(keyOf(owner));
    stalledWork.clear(owner, StalledWork.Kind.HANDLER, "");
  }

  public void resume(Address owner) {
    lifted.remove(owner);
    slowCode.forgetHangs(owner);
  }

  private static Key keyOf(Address owner) {
    return Key.of(Table.QUARANTINE.key(owner));
  }
}
