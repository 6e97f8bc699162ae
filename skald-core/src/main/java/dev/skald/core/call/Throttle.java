package dev.skald.core.call;

import dev.skald.core.context.Context;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.state.Key;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of one shard's calls to one service goes next. New calls go first, and as fast as
 * their {@link Window} allows. A call that a fault has delayed is <em>held back</em>: it waits in
 * another queue, and spends the {@link Budget}.
 */
final class Throttle {
  /** A new call that a fault has kept waiting for this long is held back. */
  static final long HOLD_MILLIS = 250;

  /** Each new call earns held-back calls this part of a call, so that they never starve. */
  static final double HELD_SHARE = 0.2;

  /** Held-back calls may use their share in advance, by up to this many calls. */
  private static final int TURNS_REMEMBERED = 8;

  /** The longest slow start after a time without a leader. */
  private static final long AFTER_OUTAGE_MILLIS = 10_000;

  // The first size of the window for an action's new calls, and for each line of the other queues.
  private static final int NEW_WINDOW = 512;
  private static final int HELD_WINDOW = 64;

  private static final long PROBE_MILLIS = 100;

  private static final CallQueue[] HELD = {
    CallQueue.UNDOS,
    CallQueue.RETRIES,
    CallQueue.HELD_STEPS,
    CallQueue.HELD_ACTIONS,
    CallQueue.FAILING
  };

  /** A call that may go now. */
  record Choice(Throttle throttle, CallQueue queue, Key row, Call call, Window window) {}

  final ServiceQueue calls;

  /** Only for a service with declared limits. */
  final @Nullable Permits permits;

  private final Context context;
  private final Demand demand;
  private final Lateness lateness;
  private final RefusedStarts refused = new RefusedStarts();
  private final Budget budget;
  private final ServiceAdmission admission;
  private final CommitWait commits = new CommitWait();
  private final Map<String, Window> actionWindows = new LinkedHashMap<>();
  private final Map<String, Window> undoWindows = new LinkedHashMap<>();
  private final Map<CallLine, Window> heldWindows = new HashMap<>();
  private final long probeMillis;
  private int inFlight;
  private int nextHeld;
  private double turnsOwed;

  // Times on the loop's clock.
  private long slowStartUntil;

  private long heldBackAt;
  private long resumedAt;

  Throttle(Context context, String service) {
    this.context = context;
    calls = new ServiceQueue(context, service);
    ServiceModel model = context.env.catalog().service(service);
    int perSecond = model == null ? 0 : model.service().maxPerSecond();
    int atOnce = model == null ? 0 : model.service().maxInFlight();
    permits = perSecond == 0 && atOnce == 0 ? null : new Permits(context, service);
    // Probes may use a tenth of the shard's share of a declared rate.
    probeMillis =
        perSecond == 0
            ? PROBE_MILLIS
            : Math.clamp(
                (long) (10_000 / (perSecond * context.shard.share())),
                PROBE_MILLIS,
                10 * PROBE_MILLIS);
    long now = context.loop.millis();
    demand = new Demand(calls.normalRate(), now);
    lateness = new Lateness(demand, now);
    budget = new Budget(context.shard.share(), permits != null, now);
    budget.advance(now, demand.normalRate());
    admission = new ServiceAdmission(calls, perSecond * context.shard.share(), budget.pace(), now);
    slowStartUntil = now;
    heldBackAt = resumedAt = now - AFTER_OUTAGE_MILLIS;
    startSlowly(Math.min(calls.slowStartUntil() - context.passed(), AFTER_OUTAGE_MILLIS));
    if (context.time.idleMillis() > Lateness.LATE_MILLIS) {
      // Long enough to make up for the time without a leader.
      startSlowly(
          Math.min((long) (context.time.idleMillis() / (Budget.PACE - 1)), AFTER_OUTAGE_MILLIS));
    }
  }

  private void startSlowly(long millis) {
    if (budget.applies()) {
      slowStartUntil = Math.max(slowStartUntil, context.loop.millis() + millis);
    }
  }

  private boolean inSlowStart(long now) {
    return now < slowStartUntil;
  }

  /** Whether the oldest new call came in a slow start. Such calls stay paced after it ends. */
  private boolean cameInSlowStart(long now) {
    return inSlowStart(now - Math.min(calls.waitedMillis(CallQueue.NEW), 2 * HOLD_MILLIS));
  }

  String service() {
    return calls.name;
  }

  int inFlight() {
    return inFlight;
  }

  /** Whether calls may be waiting for the budget. */
  boolean paced() {
    return budget.applies() && (inSlowStart(context.loop.millis()) || hasBacklog());
  }

  private boolean hasBacklog() {
    for (CallQueue queue : HELD) {
      if (queue != CallQueue.FAILING && calls.waitedMillis(queue) > HOLD_MILLIS) {
        return true;
      }
    }
    return false;
  }

  /** The loop did not run for a while. What it now finds in its sockets has waited that long. */
  void resumed() {
    resumedAt = context.loop.millis();
  }

  /** Queues a call whose cause arose {@code age} milliseconds ago, and returns its due time. */
  long add(Call call, long age) {
    long now = context.loop.millis();
    boolean late = refused.contains(call.owner().hash(), now) || lateness.wasHeldUp(call, age, now);
    boolean held =
        late || Math.abs(now - age - resumedAt) < Lateness.LATE_MILLIS || commits.overdue(now);
    // Under a declared limit there is always something to wait for, and purchases come first.
    boolean yields = permits != null && call.purpose() == Call.Purpose.UNDO;
    CallQueue queue =
        (held && budget.applies()) || yields ? CallQueue.heldBack(call) : CallQueue.NEW;
    calls.add(queue, context.passed(), call);
    return context.passed();
  }

  /** Whether a saga that starts now can expect its call to be made within that deadline. */
  boolean admits(int saga, long deadlineMillis) {
    if (!admission.hasBacklog()) {
      return true;
    }
    long now = context.loop.millis();
    boolean congested =
        actionWindows.values().stream()
            .anyMatch(window -> window.closed() || window.congested(now));
    boolean wouldBeHeld =
        congested
            || inSlowStart(now)
            || (budget.applies() && refused.contains(saga, now))
            || (permits != null && now - heldBackAt < 1000);
    if (admission.admits(deadlineMillis, inFlight, wouldBeHeld, permits != null)) {
      return true;
    }
    refused.add(saga, now);
    return false;
  }

  /** Begins a round of choices. */
  void advance(Calls.Listener listener) {
    long now = context.loop.millis();
    if (inSlowStart(now)) {
      demand.distort(0);
    }
    demand.advance(now, hasBacklog());
    budget.advance(now, demand.normalRate());
    admission.advance(now, budget.pace(), step -> listener.deadline(step) - context.passed());
  }

  @Nullable Choice next() {
    long now = context.loop.millis();
    Choice fresh = firstNew(now);
    if (permits != null && !permits.any()) {
      return null;
    }
    boolean mayGo = !cameInSlowStart(now) || budget.roomForNew() > 0;
    // New calls may be taking the whole budget. Held-back ones then have only the turns owed.
    boolean owed = turnsOwed >= 1;
    boolean heldMayGo =
        (fresh == null || owed)
            && (budget.roomForHeld() > 0 || (owed && (inSlowStart(now) || demand.surging())));
    // Calls that were marked during an overdue commit would all leave at its end.
    Choice held = mayGo && heldMayGo && !commits.overdue(now) ? firstHeld(now) : null;
    return held != null ? held : mayGo ? fresh : null;
  }

  /** The first new call, if its window has room. It holds back any that a fault keeps waiting. */
  private @Nullable Choice firstNew(long now) {
    for (Key row; (row = calls.firstDue(CallQueue.NEW)) != null; ) {
      Call call = calls.get(row);
      Window window =
          (call.purpose() == Call.Purpose.UNDO ? undoWindows : actionWindows)
              .computeIfAbsent(call.action(), unused -> new Window(NEW_WINDOW, probeMillis));
      boolean congested = window.congested(now);
      if (congested && call.purpose() != Call.Purpose.UNDO) {

        demand.distort(inSlowStart(now) ? 0 : admission.answersPerSecond());
      }
      long due = calls.due(row);
      boolean waitedLong =
          context.passed() - due > HOLD_MILLIS && (permits != null || cameInSlowStart(now));
      if (!congested && !waitedLong) {
        return window.room(now) > 0 ? new Choice(this, CallQueue.NEW, row, call, window) : null;
      }
      if (!context.hasRoom()) {
        return null;
      }
      heldBackAt = now;
      calls.remove(row);
      calls.add(CallQueue.heldBack(call), due, call);
    }
    return null;
  }

  /** The queues of held-back calls take turns, as do the lines of each, so that none starves. */
  private @Nullable Choice firstHeld(long now) {
    for (int i = 0; i < HELD.length; i++) {
      nextHeld = (nextHeld + 1) % HELD.length;
      List<CallLine> lines = calls.lines(HELD[nextHeld]);
      for (int at = 0; at < lines.size(); at++) {
        CallLine line = lines.get(at);
        Key row = calls.firstDue(line);
        if (row != null && windowOf(line).room(now) > 0) {
          lines.add(lines.remove(at));
          return new Choice(this, HELD[nextHeld], row, calls.get(row), windowOf(line));
        }
      }
    }
    return null;
  }

  private Window windowOf(CallLine line) {
    return heldWindows.computeIfAbsent(line, unused -> new Window(HELD_WINDOW, probeMillis));
  }

  /**
   * How long before its saga's deadline an untried step must begin. One that has waited until later
   * would probably be made only to be undone.
   */
  long marginMillis(Choice choice) {
    long waited = context.passed() - calls.due(choice.row);
    return waited > HOLD_MILLIS
        ? Math.min(waited / 4, 2 * HOLD_MILLIS + (long) (3 * choice.window.usualMillis()))
        : 0;
  }

  /** Ends a round of choices, by asking for the permits that the next one could use. */
  void askForPermits() {
    if (permits == null) {
      return;
    }
    long now = context.loop.millis();
    int fresh =
        firstNew(now) == null ? 0 : Math.min(calls.size(CallQueue.NEW), PermitReport.MOST_WANTED);

    int held = 0;
    for (CallQueue queue : HELD) {
      for (CallLine line : calls.lines(queue)) {
        held += calls.countDue(line, Math.min(windowOf(line).room(now), HELD_WINDOW));
      }
    }
    permits.report(fresh, held);
  }

  void began(InFlightCall flight, CallQueue from) {
    inFlight++;
    flight.window.began(flight.markedAt, flight.weight);
    turnsOwed += from == CallQueue.NEW ? HELD_SHARE : -1;
    turnsOwed = Math.clamp(turnsOwed, -TURNS_REMEMBERED, 1 + HELD_SHARE);
    budget.began();
    commits.marked(flight.markedAt);
    if (permits != null) {
      permits.use(flight);
    }
  }

  void launched(InFlightCall flight) {
    long now = context.loop.millis();
    budget.launched(now, commits.launched(now));
    if (permits != null) {
      permits.launched(flight);
    }
  }

  void ended(InFlightCall flight, Ending ending) {
    inFlight--;
    flight.window.ended(flight.markedAt, context.loop.millis(), flight.weight, ending);
    admission.ended(flight.untried, !(ending instanceof Ending.Failed));
    if (permits != null) {
      permits.ended(flight, ending);
    }
  }

  /** Saves what the next leader must know. An idle shard's rate falls to 0, and then it rests. */
  void tick() {
    int rate = demand.normalRate();
    long now = context.loop.millis();
    // The next leader can't tell refused clients from new ones, so it must start slowly.
    long left = Math.max(slowStartUntil - now, refused.millisLeft(now));
    long until = left > 0 ? context.passed() + left : 0;
    if (Math.abs(rate - calls.normalRate()) > calls.normalRate() / 32
        || Math.abs(until - calls.slowStartUntil()) > HOLD_MILLIS) {
      calls.savePace(rate, until);
    }
  }
}
