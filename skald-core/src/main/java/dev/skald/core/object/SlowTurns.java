package dev.skald.core.object;

import dev.skald.api.Refusal;
import dev.skald.core.context.TurnContext;
import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Use;
import dev.skald.core.request.ResultCode;
import dev.skald.core.scheduler.Congestion;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps slow handlers off the loop. Such a turn waits in its object's line, and so do the calls,
 * events and schedules that come for that object after it.
 *
 * <p>A turn at the head of a line is attempted in the ordinary way. When the attempt reaches a slow
 * handler, that is started as a {@link SideTurn} and the attempt is unwound. Once it has ended the
 * attempt is made again, and this time is given the outcome. So an attempt must change nothing
 * before it reaches its handler.
 *
 * <p>Quick steps and undos don't queue, since stock may be held meanwhile. They overtake a side
 * turn, which is then run again.
 *
 * <p>A turn of any kind also joins the line if it awaits a firing that can't run on the spot. A
 * line that is {@linkplain #hold held} is not overtaken, or its turns would be dated out of order.
 */
final class SlowTurns implements SideTurn.Listener {
  /** The most threads that one handler has for one shard. */
  private static final int MAX_RUNNING = 4;

  /** The most turns of one handler that wait in memory. */
  private static final int MAX_WAITING = 1024;

  /** The same for a quick handler in held lines, which all empty within about a round trip. */
  private static final int MAX_HELD = 16_384;

  /** A turn that has been overtaken this often runs on the loop, or it might never end. */
  private static final int MAX_RUNS_ASIDE = 3;

  /** A side turn's effects may be this much larger than expected, though the node has no room. */
  private static final int UNEXPECTED_BYTES = 64 << 10;

  /** A turn lets others go ahead for this long. A lagging interval would hold its line for ever. */
  private static final long YIELDING_MILLIS = Congestion.LIMIT_MILLIS / 4;

  /** Unwinds an attempt that is held, or whose handler has been started off the loop. */
  private static final class Suspended extends RuntimeException {
    private static final long serialVersionUID = 1;

    Suspended() {
      super(null, null, false, false);
    }
  }

  /**
   * @param refuse null for work that has been accepted, and so must wait however long
   * @param since when it came, by the monotonic clock
   * @param arrival the same by the shard's time
   */
  private record Waiter(
      CodeName code,
      Runnable attempt,
      @Nullable Runnable refuse,
      long since,
      long arrival,
      int bytes) {}

  private static final class Line {
    final Address object;
    final ArrayDeque<Waiter> waiters = new ArrayDeque<>();

    /** The run of the first waiter's handler, from its start until its outcome is taken. */
    @Nullable SideTurn side;

    long sideBytes;
    int runsAside;

    /**
     * The time of the object's latest turn, or 0 unless the line has been held since it last ran a
     * slow handler.
     */
    long time;

    /** Whether it last had to wait for a time, and not for a slow handler. */
    boolean held;

    Line(Address object) {
      this.object = object;
    }
  }

  /** One handler's part in all the lines. */
  private static final class Usage {
    int waiting;
    int running;
    int waitingFromBacklog;
    final ArrayDeque<Line> needThreads = new ArrayDeque<>();

    /** Each of these puts one more turn in its line. */
    final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
  }

  private final TurnContext context;
  private final Map<Address, Line> lines = new LinkedHashMap<>();
  private final Map<CodeName, Usage> usages = new LinkedHashMap<>();
  private final ArrayDeque<Line> ready = new ArrayDeque<>();

  /**
   * The lines whose side turns have yet to start because the node has no room for their effects.
   */
  private final ArrayDeque<Line> needMemory = new ArrayDeque<>();

  private final Budget.Account callMemory;
  private final Budget.Account sideMemory;
  private long callBytes;
  private long sideBytes;

  /** The line whose first waiter is being attempted. */
  private @Nullable Line attempting;

  /** Whether the handler that is being run belongs to a firing which another turn awaits. */
  private boolean withinTurn;

  SlowTurns(TurnContext context) {
    callMemory = context.account(Use.SLOW_CALLS);
    sideMemory = context.account(Use.SIDE_TURNS);
    this.context = context;
  }

  /** Whether a turn of that handler must go through {@link #enqueue}. */
  boolean mustQueue(Address object, CodeName code) {
    return !isAttempting(object)
        && ((!lines.isEmpty() && lines.containsKey(object))
            || context.slowCode.isSlow(code, object));
  }

  private boolean isAttempting(Address object) {
    return attempting != null && attempting.object.equals(object);
  }

  /**
   * Returns false if too many turns of that handler wait already, or a client would wait too long,
   * or the node has no room for the {@code bytes} that the turn holds meanwhile.
   */
  boolean enqueue(
      Address object, CodeName code, int bytes, Runnable attempt, @Nullable Runnable refuse) {
    Usage usage = usage(code);
    Line existing = lines.get(object);
    boolean brief = existing != null && existing.held && !context.slowCode.isSlow(code, object);
    if (usage.waiting >= (brief ? MAX_HELD : MAX_WAITING)
        || (bytes > 0 && !callMemory.hasRoom())
        || (refuse != null && existing != null && isLate(existing.waiters.element()))) {
      return false;
    }
    join(object, waiter(code, attempt, refuse, bytes));
    return true;
  }

  /**
   * As {@link #enqueue}, for work that is catching up. It stays out of its object's line until a
   * thread is nearly free, so that clients don't wait behind it.
   */
  boolean enqueueBacklog(Address object, CodeName code, Runnable attempt) {
    Usage usage = usage(code);
    if (usage.backlog.size() >= MAX_WAITING) {
      return false;
    }
    Runnable counted =
        () -> {
          attempt.run();
          usage.waitingFromBacklog--; // An attempt that is unwound stays in its line.
        };
    usage.backlog.add(() -> join(object, waiter(code, counted, null, 0)));
    admitBacklog(usage);
    return true;
  }

  /**
   * Queues a turn for which the present one must wait, if there is room. If the present one is at
   * the head of the line, it is unwound and comes second, unless it has waited long already.
   */
  void putAhead(Address object, CodeName code, Runnable attempt) {
    Line line = isAttempting(object) ? attempting : null;
    if (line == null) {
      enqueue(object, code, 0, attempt, null);
    } else if (context.loop.millis() - line.waiters.element().since() < YIELDING_MILLIS) {
      line.runsAside = 0;
      line.waiters.addFirst(waiter(code, attempt, null, 0));
      usage(code).waiting++;
      ready.add(line);
      throw new Suspended();
    }
  }

  /**
   * Unwinds the present turn, and attempts it again after a delay. If it is not in the object's
   * line, this only opens one for it to {@linkplain #mustJoin join}.
   */
  void hold(Address object, CodeName awaited, long delayMillis) {
    Line line = isAttempting(object) ? attempting : null;
    if (line != null) {
      line.held = true;
      line.time = line.time == 0 ? context.now() : line.time;
      context.loop.schedule(delayMillis, () -> ready.add(line));
      throw new Suspended();
    }
    if (!lines.containsKey(object) && usage(awaited).waiting < MAX_HELD) {
      join(object, waiter(awaited, () -> {}, null, 0)).held = true;
    }
  }

  /** Whether a turn that has failed outside its object's line should be attempted again in it. */
  boolean mustJoin(Address object, Failure failure) {
    return failure.code() == ResultCode.BUSY && !isAttempting(object) && lines.containsKey(object);
  }

  /**
   * Dates a turn. In a line that has been held, that is the latest time which has surely come, so
   * that more occurrences don't keep falling due. It is never before the turn's arrival, or before
   * the object's last turn.
   */
  long timeOfTurn(Address object) throws Failure {
    Line line = lines.isEmpty() ? null : lines.get(object);
    if (line == null || line.time == 0) {
      return context.now();
    }
    if (!isAttempting(object)) {
      throw Failure.notNow("an earlier turn awaits a schedule that is falling due");
    }
    long arrival = line.waiters.element().arrival();
    long earliest = Math.max(line.time, Math.max(arrival, context.time.reached()));
    line.time = Math.min(earliest, context.now());
    return line.time;
  }

  private Waiter waiter(CodeName code, Runnable attempt, @Nullable Runnable refuse, int bytes) {
    return new Waiter(code, attempt, refuse, context.loop.millis(), context.now(), bytes);
  }

  private static void admitBacklog(Usage usage) {
    while (usage.waitingFromBacklog < 2 * MAX_RUNNING && !usage.backlog.isEmpty()) {
      usage.waitingFromBacklog++;
      usage.backlog.remove().run();
    }
  }

  private Line join(Address object, Waiter waiter) {
    usage(waiter.code()).waiting++;
    chargeCalls(waiter.bytes());
    Line line = lines.computeIfAbsent(object, Line::new);
    if (line.waiters.isEmpty()) {
      ready.add(line);
    }
    line.waiters.add(waiter);
    return line;
  }

  private void chargeCalls(long change) {
    callBytes += change;
    callMemory.hold(callBytes);
  }

  /** Gives the line a side turn whose effects take, or should take, so many bytes. */
  private void setSide(Line line, @Nullable SideTurn side, long bytes) {
    line.side = side;
    sideBytes += bytes - line.sideBytes;
    line.sideBytes = bytes;
    sideMemory.hold(sideBytes);
  }

  private Usage usage(CodeName code) {
    return usages.computeIfAbsent(code, unused -> new Usage());
  }

  /**
   * Has the turns until {@link #leaveTurn} run on the loop. A side turn's outcome goes to the next
   * handler that its line's attempt reaches, which would be that of the outer turn.
   */
  void enterTurn() {
    withinTurn = true;
  }

  void leaveTurn() {
    withinTurn = false;
  }

  /** Runs a handler here, or gives what it did off the loop, or starts it there and unwinds. */
  Turns.Done run(
      Address object, CodeName name, byte[] body, BufferedTurn turn, UserCode.Code<Turns.Done> code)
      throws Refusal, Failure {
    Line line = isAttempting(object) && !withinTurn ? attempting : null;
    if (line != null) {
      SideTurn side = line.side;
      setSide(line, null, 0);
      if (side != null && side.readTooMuch()) {
        line.runsAside = MAX_RUNS_ASIDE;
      } else if (side != null && !side.overtaken && !side.hung && side.ran(name, body)) {
        return context.user.conclude(object, name, body, side::outcome);
      }
      if (line.runsAside < MAX_RUNS_ASIDE && context.slowCode.isSlow(name, object)) {
        UserCode.Code<Turns.Done> aside = context.user.toRunAside(object, name, body, code);
        startOrWait(line, new SideTurn(context, object, name, body, turn, aside, this));
        throw new Suspended();
      }
    }
    return context.user.run(object, name, body, code);
  }

  private void startOrWait(Line line, SideTurn side) {
    line.time = 0;
    line.held = false;
    Usage usage = usage(side.name);
    if (!hasThread(side.name, usage)) {
      usage.needThreads.add(line);
    } else if (sideMemory.pollForRoom()) {
      usage.running++;
      line.runsAside++;
      setSide(line, side, context.slowCode.expectedBytes(side.name));
      context.counters.ranAside(side.name);
      context.loop.runAside(side);
    } else {
      needMemory.add(line);
    }
  }

  private boolean hasThread(CodeName code, Usage usage) {
    return usage.running < (context.slowCode.hasHung(code) ? 1 : MAX_RUNNING);
  }

  @Override
  public void over(SideTurn side) {
    usage(side.name).running--;
    Line line = Objects.requireNonNull(lines.get(side.object));
    long bytes = side.bytes();
    if (bytes > line.sideBytes + UNEXPECTED_BYTES && !sideMemory.hasRoom()) {
      setSide(line, null, 0); // It is run again, now that its size is known.
    } else {
      setSide(line, side, bytes);
    }
    ready.add(line);
  }

  /** Whether the object's side turn has been abandoned, and its quarantine is yet to be written. */
  boolean awaitsQuarantine(Address object) {
    Line line = lines.get(object);
    return line != null && line.side != null && line.side.hung;
  }

  /** A turn has changed the object. */
  void changed(Address object) {
    Line line = lines.isEmpty() ? null : lines.get(object);
    if (line != null && line.side != null) {
      line.side.overtaken = true;
    }
  }

  boolean hasWork() {
    return !ready.isEmpty() || (!needMemory.isEmpty() && sideMemory.pollForRoom());
  }

  /** Attempts the turns that can go on. */
  void run() {
    while (hasWork() && context.hasRoom()) {
      Line next =
          !needMemory.isEmpty() && sideMemory.pollForRoom() ? needMemory.remove() : ready.poll();
      if (next == null) {
        return;
      }
      attempt(next);
      usages.forEach(this::offerThread);
    }
  }

  private void offerThread(CodeName code, Usage usage) {
    if (!usage.needThreads.isEmpty() && hasThread(code, usage)) {
      // It goes first, or the line that has just had the thread would take it again.
      ready.addFirst(usage.needThreads.remove());
    }
  }

  /** A client that has waited this long will soon give up, or send its call again. */
  private boolean isLate(Waiter waiter) {
    return context.loop.millis() - waiter.since() > Congestion.LIMIT_MILLIS / 2;
  }

  private void attempt(Line line) {
    Waiter first = line.waiters.element();
    if (line.side != null && line.side.hung) {
      context.user.hungAside(line.object, line.side.name);
    }
    Runnable refuse = line.runsAside == 0 && isLate(first) ? first.refuse() : null;
    attempting = line;
    try {
      (refuse != null ? refuse : first.attempt()).run();
    } catch (Suspended suspended) {
      return;
    } finally {
      attempting = null;
    }
    usage(line.waiters.remove().code()).waiting--;
    chargeCalls(-first.bytes());
    setSide(line, null, 0);
    line.runsAside = 0;
    if (line.waiters.isEmpty()) {
      lines.remove(line.object);
    } else {
      ready.add(line);
    }
    admitBacklog(usage(first.code()));
  }

  /** How many turns are waiting, or running off the loop. */
  int size() {
    return lines.values().stream().mapToInt(line -> line.waiters.size()).sum();
  }
}
