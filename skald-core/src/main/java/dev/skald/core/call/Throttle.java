package dev.skald.core.call;

import dev.skald.core.call.pacing.BodyBudget;
import dev.skald.core.context.Context;
import dev.skald.core.memory.Use;
import dev.skald.core.pace.Backlog;
import dev.skald.core.pace.Outlook;
import dev.skald.core.pace.Pacer;
import dev.skald.core.pace.ServicePace;
import dev.skald.core.state.Key;
import dev.skald.model.catalog.ServiceModel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Chooses which of one shard's calls to one service goes next. New calls go first, and as fast as
 * their {@link Window} and the {@link Pacer} allow. A call that a fault has delayed is <em>held
 * back</em>: it waits in another queue, for the room that new calls leave.
 */
final class Throttle {
  // The first size of the window for an action's new calls, and for each line of the other queues.
  private static final int NEW_WINDOW = 512;
  private static final int HELD_WINDOW = 64;

  /** The window of a scattered action's lines. Only memory bounds its new calls. */
  private static final int SCATTERED_WINDOW = 1024;

  private static final long PROBE_MILLIS = 100;

  /** How often it looks at its backlog. */
  private static final long REVIEW_MILLIS = 20;

  private static final CallQueue[] HELD = {
    CallQueue.UNDOS,
    CallQueue.RETRIES,
    CallQueue.HELD_STEPS,
    CallQueue.HELD_ACTIONS,
    CallQueue.FAILING
  };

  /** Held-back calls get a turn after so many new ones, so that they never starve. */
  private static final int MOST_NEW_IN_A_ROW = 5;

  /** A call that may go now. */
  record Choice(Throttle throttle, CallQueue queue, Slot slot, Call call, Window window) {}

  final ServiceQueue calls;

  /** Only for a service with declared limits. They add to the pace, and never replace it. */
  final @Nullable Permits permits;

  final boolean limitsInFlight;
  final Pacer pacer;
  final ServiceAdmission admission;
  final BodyBudget bodies;
  final Addresses addresses = new Addresses();

  /** This round's calls that will wait for their window, and so might hide a second address. */
  final List<Call> unseen = new ArrayList<>();

  private final Context context;
  private final OldCalls old;
  private final WaitingSteps steps;
  private final Map<String, Window> actionWindows = new LinkedHashMap<>();
  private final Map<String, Window> undoWindows = new LinkedHashMap<>();
  private final Map<CallLine, Window> heldWindows = new HashMap<>();

  /** The windows of scattered actions, by the ids of their lines. */
  private final Map<Integer, Window> scatteredWindows = new HashMap<>();

  /** When a read last held its permit until it was cut short, by the numbers of their lines. */
  private final Map<Integer, Long> cutAt = new HashMap<>();

  private final List<CallQueue> heldTurns = new ArrayList<>(List.of(HELD));
  private final Window.Probes probes;

  /** About how many calls the last leader had in flight, and so how wide windows begin. */
  private final int inherited;

  /** How long those took, by Little's law. */
  private final double inheritedMillis;

  private String lastAction = "";
  private long roundAt;
  private int inFlight;
  private int stepsInARow;
  private int newInARow;
  private long nextReview = Long.MIN_VALUE;

  /** When a new call was last held back, on the loop's clock. */
  private long heldBackAt = Long.MIN_VALUE;

  /** Whether a saga has been refused since the last tick. */
  private boolean refused;

  Throttle(Context context, String service, ResidentCalls resident) {
    this.context = context;
    calls = new ServiceQueue(context, service, resident);
    resident
        .all()
        .forEach(
            slot -> {
              if (slot.service.equals(service)) {
                calls.adopt(slot);
              }
            });
    inherited = calls.size(CallQueue.RETRIES);
    double normalRate = calls.inheritedPace().normalRate();
    inheritedMillis =
        normalRate == 0
            ? 0
            : Math.min(
                1000.0 * inherited / normalRate, (double) calls.usualPolicy().timeout().toMillis());
    bodies = new BodyBudget(context.settings, context.account(Use.CALLS, service));
    ServiceModel model = calls.model;
    int perSecond = model == null ? 0 : model.service().maxPerSecond();
    int atOnce = model == null ? 0 : model.service().maxInFlight();
    limitsInFlight = atOnce > 0;
    permits = perSecond == 0 && atOnce == 0 ? null : new Permits(context, service);
    // Probes may use a tenth of the shard's share of a declared rate.
    long probeMillis =
        perSecond == 0
            ? PROBE_MILLIS
            : Math.clamp(
                (long) (10_000 / (perSecond * context.shard.share())),
                PROBE_MILLIS,
                10 * PROBE_MILLIS);
    // Those that hang keep their permits.
    probes = new Window.Probes(probeMillis, limitsInFlight ? 1000 : ServicePace.HOLD_UP_MILLIS);
    long now = context.loop.millis();
    double share = context.shard.share();
    pacer =
        new Pacer(
            context.env.paces().of(service, now),
            calls.inheritedPace(),
            context.time.idleMillis(),
            share,
            now);
    old = new OldCalls(context, calls);
    admission = new ServiceAdmission(calls, perSecond * share, permits != null, pacer.pace(), now);
    steps = new WaitingSteps(context, calls, admission, pacer, this::windowOf);
  }

  String service() {
    return calls.name;
  }

  int inFlight() {
    return inFlight;
  }

  /** The usual time of its quickest action's new calls, or 0 if it has had none. */
  double quickestMillis() {
    return actionWindows.values().stream().mapToDouble(Window::usualMillis).min().orElse(0);
  }

  /** Whether calls may be waiting for the pace. */
  boolean paced() {
    return pacer.recovering() || (pacer.applies() && backlogMillis() > ServicePace.HOLD_UP_MILLIS);
  }

  /**
   * How long the oldest call has been due, apart from those that keep failing. It is 0 for none.
   */
  private long backlogMillis() {
    long longest = calls.waitedMillis(CallQueue.NEW);
    for (CallQueue queue : HELD) {
      if (queue != CallQueue.FAILING && calls.firstDue(queue) != null) {
        longest = Math.max(longest, 1 + calls.waitedMillis(queue));
      }
    }
    return longest;
  }

  /** See {@link CallIntake#lateMillis}. The attempt that ended last is the one that is meant. */
  long lateMillis(long tookMillis) {
    Window window = actionWindows.get(lastAction);
    return Window.excessMillis(
        tookMillis, window == null ? Window.FIRST_USUAL_MILLIS : window.usualMillis());
  }

  /**
   * Queues a call whose cause arose {@code age} milliseconds ago, and returns its due time. For
   * {@code lateMillis}, see {@link CallIntake#addLate}.
   */
  long add(Call call, long age, long lateMillis, long now) {
    if (windowOf(call).room(now) <= calls.size(CallQueue.NEW) && !scattered(call)) {
      unseen.add(call);
    }
    if (lateMillis > 0) {
      double pace = pacer.arrivedLate(lateMillis, now);
      if (!congested(now)) {
        admission.expectAtLeast(pace);
      }
      holdBack(call, context.passed());
    } else if (arrived(call, age, now)) {
      calls.addNew(context.passed(), call);
    } else {
      holdBack(call, context.passed());
    }
    return context.passed();
  }

  private void holdBack(Call call, long due) {
    old.joined(calls.add(CallQueue.heldBack(call), due, call));
  }

  /** Its row keeps its due time, and so may land in the middle of a backlog. */
  void spill(Slot slot) {
    calls.spill(slot);
    old.joined(Objects.requireNonNull(slot.row));
  }

  /** Counts a call that has not been tried, and says whether it is new rather than held back. */
  private boolean arrived(Call call, long age, long now) {
    if (windowOf(call).congested(now) || wasRefused(call.owner().hash())) {
      return false;
    }
    return pacer.arrived(age, now)
        && !pacer.overflows(calls.size(CallQueue.NEW) + 1)
        // Under a declared limit there is always something to wait for, and purchases come first.
        && (permits == null || call.purpose() != Call.Purpose.UNDO);
  }

  private boolean scattered(Call call) {
    return addresses.anyScattered() && addresses.scattered(calls.lineNumberOf(call), roundAt);
  }

  /** It is never marked. */
  Choice rehearsalOf(Call call) {
    Slot slot = new Slot(service(), 0, CallQueue.NEW, 0, call);
    return new Choice(this, CallQueue.NEW, slot, call, windowOf(call));
  }

  /** Learns where an attempt goes, and gives that address if it has no room for it. */
  Addresses.@Nullable Address aim(InFlightCall flight, String address, long now) {
    Call call = flight.call();
    int line = calls.lineNumberOf(call);
    addresses.seen(line, flight.code, address, now);
    if (!addresses.scattered(line, now)) {
      return null;
    }
    // What one address has done to the action's window no longer counts.
    (call.purpose() == Call.Purpose.UNDO ? undoWindows : actionWindows).remove(call.action());
    return addresses.ifFull(address);
  }

  Window windowOf(Call call) {
    if (scattered(call)) {
      return scatteredWindows.computeIfAbsent(
          CallLine.idOf(CallQueue.NEW, calls.lineNumberOf(call)),
          unused -> Window.fixedAt(Integer.MAX_VALUE));
    }
    Map<String, Window> windows = call.purpose() == Call.Purpose.UNDO ? undoWindows : actionWindows;
    Window known = windows.get(call.action());
    return known != null
        ? known
        : windows.computeIfAbsent(
            call.action(), unused -> new Window(NEW_WINDOW, probes).widenTo(inherited));
  }

  /** Whether a saga that starts now can expect its call to be made within that deadline. */
  boolean admits(@Nullable String action, int saga, long deadlineMillis) {
    if (!admission.hasBacklog() && !pacer.outlook().pressed()) {
      return true;
    }
    long now = context.loop.millis();
    boolean troubled = false;
    boolean ailing = false;
    for (Map.Entry<String, Window> entry : actionWindows.entrySet()) {
      if (action == null || action.equals(entry.getKey())) {
        troubled |= entry.getValue().troubled(now);
        ailing |= entry.getValue().ailing(now);
      }
    }
    ServiceAdmission.Place place;
    if (troubled || (permits != null && heldBackAt > now - 1000)) {
      place = ServiceAdmission.Place.BEHIND;
    } else if (wasRefused(saga) || pacer.overflows(calls.size(CallQueue.NEW) + 1)) {
      place = ServiceAdmission.Place.RETURNING;
    } else {
      place = ailing ? ServiceAdmission.Place.AT_RISK : ServiceAdmission.Place.AHEAD;
    }
    return admission.admits(deadlineMillis, inFlight, place, pacer.outlook());
  }

  private boolean pressed() {
    return pacer.outlook().pressed() || admission.pressed();
  }

  /** Calls that keep failing are no backlog, until their line has begun to succeed. */
  private Backlog backlog(long now) {
    if (!calls.hasRowsToTry()) {
      return Backlog.NONE;
    }
    int behind = 0;
    long longest = 0;
    boolean waits = false;
    boolean sound = false;
    for (CallQueue queue : HELD) {
      for (CallLine line : calls.lines(queue)) {
        Key first = calls.firstDue(line);
        if (first == null) {
          continue;
        }
        Window window = windowOf(line);
        long waited = context.passed() - calls.due(first);
        if (waited > ServicePace.HOLD_UP_MILLIS
            && (queue != CallQueue.FAILING || window.sound(now))) {
          behind += calls.size(line);
          longest = Math.max(longest, waited);
        }
        if (window.open(now) && mayRisk(queue, window) && old.anyMayGo(line, now)) {
          waits = bodies.hasRoom();
          sound |= waits && window.sound(now);
        }
      }
    }
    return new Backlog(behind, longest, waits, sound);
  }

  void refused(int saga) {
    refused = true;
    long now = context.loop.millis();
    if (!admission.wasRefused(saga) && !congested(now)) {
      pacer.refused();
    }
    admission.refused(saga, now);
  }

  private boolean wasRefused(int saga) {
    return admission.wasRefused(saga) && pacer.applies();
  }

  private boolean congested(long now) {
    return actionWindows.values().stream().anyMatch(window -> window.troubled(now));
  }

  /** Begins a round of choices, and says whether it may have any to make. */
  boolean advance(Calls.Listener listener, long now) {
    roundAt = now;
    if (pacer.recovering()) {
      pacer.advance(now);
    }
    if (now >= nextReview) {
      nextReview = now + REVIEW_MILLIS;
      review(listener, now);
    }
    return calls.hasAnyToTry() || permits != null;
  }

  private void review(Calls.Listener listener, long now) {
    calls.spillWaiting();
    ToLongFunction<Call> millisLeft = step -> listener.deadline(step) - context.passed();
    admission.advance(now, pacer.pace(), step -> windowOf(step).troubled(now), millisLeft);
    old.review(now, step -> listener.isBeingUndone(step) ? 0 : millisLeft.applyAsLong(step));
    steps.review(pacer.limitsHeld() || permits != null, millisLeft, now);
  }

  @Nullable Choice next(long now) {
    if (!calls.hasAnyToTry() || !context.hasRoom() || !bodies.hasRoom()) {
      return null;
    }
    Choice fresh = firstNew(now);
    if ((permits != null && !permits.any()) || !pacer.hasRoomForNew(now)) {
      return null;
    }
    boolean heldMayGo = fresh == null || newInARow >= MOST_NEW_IN_A_ROW;
    if (!heldMayGo || !calls.hasRowsToTry() || !pacer.hasRoomForHeld(now)) {
      return fresh;
    }
    boolean stepsFirst = stepsInARow < Outlook.URGENT_TURNS && pressed();
    Choice held = null;
    for (int i = 0; stepsFirst && held == null && i < steps.urgent().size(); i++) {
      held = firstOf(steps.urgent().get(i), now);
    }
    stepsInARow = held == null ? 0 : stepsInARow + 1;
    held = held != null ? held : nextInTurn(false, now);
    if (held != null) {
      return held;
    }
    return fresh != null || cutAt.isEmpty() ? fresh : nextInTurn(true, now);
  }

  /**
   * Whether that line's reads get only the permits that no other call wants. They do for a second
   * after one was cut short, since each then holds its permit for as long as it may, in vain.
   */
  private boolean yields(int line, long now) {
    return cutAt.getOrDefault(line, Long.MIN_VALUE) > now - 1000;
  }

  private boolean mustYield(Call call, long now) {
    return permits != null
        && !cutAt.isEmpty()
        && yields(calls.lineNumberOf(call), now)
        && (!permits.any() || admission.hasBacklog());
  }

  /**
   * As {@link #next}, but only among the new calls that {@code mayGo}. The rest keep their places.
   */
  @Nullable Choice nextNew(Predicate<Call> mayGo, long now) {
    Slot slot = calls.firstResident(mayGo);
    if (slot == null
        || !context.hasRoom()
        || !bodies.hasRoom()
        || (permits != null && !permits.any())
        || !pacer.hasRoomForNew(now)) {
      return null;
    }
    Call call = calls.get(slot);
    Window window = windowOf(call);
    return window.room(now) > 0 ? new Choice(this, CallQueue.NEW, slot, call, window) : null;
  }

  /** The first new call, if its window has room. It holds back any that can't go soon. */
  private @Nullable Choice firstNew(long now) {
    for (Slot slot; (slot = calls.firstNew()) != null; ) {
      Call call = calls.get(slot);
      Window window = windowOf(call);
      long due = slot.due;
      boolean stuck =
          window.congested(now)
              || pacer.overflows(calls.size(CallQueue.NEW))
              || (permits != null && context.passed() - due > ServicePace.HOLD_UP_MILLIS);
      if (!stuck && !mustYield(call, now)) {
        return window.room(now) > 0 ? new Choice(this, CallQueue.NEW, slot, call, window) : null;
      }
      if (!context.hasRoom()) {
        return null;
      }
      heldBackAt = stuck ? now : heldBackAt;
      calls.remove(slot);
      holdBack(call, due);
    }
    return null;
  }

  /** The queues of held-back calls take turns, as do the lines of each, so that none starves. */
  private @Nullable Choice nextInTurn(boolean yielding, long now) {
    for (int i = 0; i < heldTurns.size(); i++) {
      Collections.rotate(heldTurns, -1);
      List<CallLine> lines = calls.lines(heldTurns.getLast());
      for (int at = 0; at < lines.size(); at++) {
        CallLine line = lines.get(at);
        Choice choice = yields(line.number(), now) == yielding ? firstOf(line, now) : null;
        if (choice != null) {
          lines.add(lines.remove(at));
          return choice;
        }
      }
    }
    return null;
  }

  private @Nullable Choice firstOf(CallLine line, long now) {
    CallQueue queue = CallLine.queueOf(line.id);
    Key first = calls.firstDue(line);
    if (first == null || windowOf(line).room(now) == 0 || !mayRisk(queue, windowOf(line))) {
      return null;
    }
    // A probe is no background work, and would keep an idle host's pace for that from being
    // renewed.
    Key row = windowOf(line).closed() ? first : old.choose(line, first, this::pressed, now);
    if (row == null) {
      return null;
    }
    Slot slot = calls.slotOf(row);
    return new Choice(this, queue, slot, calls.get(slot), windowOf(line));
  }

  private boolean mayRisk(CallQueue queue, Window window) {
    return queue.holdsOnlyUntried() || pacer.hasRoomForRetry(window.failingShare());
  }

  private Window windowOf(CallLine line) {
    if (addresses.scattered(line.number(), roundAt)) {
      return scatteredWindows.computeIfAbsent(line.id, unused -> Window.fixedAt(SCATTERED_WINDOW));
    }
    return heldWindows.computeIfAbsent(
        line, unused -> new Window(HELD_WINDOW, probes).widenTo(inherited).expect(inheritedMillis));
  }

  /**
   * How long before its saga's deadline an untried step must begin. One that has waited until later
   * would probably be made only to be undone.
   */
  long marginMillis(Choice choice) {
    long waited = context.passed() - choice.slot.due;
    return waited > ServicePace.HOLD_UP_MILLIS
        ? Math.min(
            waited / 4, 2 * ServicePace.HOLD_UP_MILLIS + (long) (3 * choice.window.usualMillis()))
        : 0;
  }

  /** Ends a round of choices, by asking for the permits that the next one could use. */
  void askForPermits() {
    if (permits == null) {
      return;
    }
    long now = context.loop.millis();
    int fresh = firstNew(now) == null ? 0 : calls.size(CallQueue.NEW);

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
    bodies.addRecord(flight.weight);
    String target = flight.target();
    if (target != null) {
      flight.address = addresses.began(target, flight.markedAt);
    }
    newInARow = from == CallQueue.NEW ? Math.min(MOST_NEW_IN_A_ROW, newInARow + 1) : 0;
    pacer.marked(flight.markedAt);
    if (from != CallQueue.NEW) {
      flight.window.follow(windowOf(flight.call()), !flight.untried);
      flight.risk = flight.untried ? 0 : flight.window.failingShare();
      pacer.heldWent(flight.risk);
    }
    if (permits != null) {
      permits.use(flight);
    }
  }

  void launched(InFlightCall flight) {
    pacer.launched(flight.markedAt, flight.launchedAt());
  }

  void ended(InFlightCall flight, Ending ending, long now) {
    inFlight--;
    lastAction = flight.call().action();
    if (!flight.untried) {
      pacer.retryEnded(flight.risk, ending instanceof Ending.Failed && !flight.cutShort);
    }
    if (flight.cutShort) {
      flight.window.left(flight.markedAt, flight.weight);
      cutAt.put(calls.lineNumberOf(flight.call()), now);
    } else {
      flight.window.ended(flight.markedAt, now, flight.weight, ending);
    }
    bodies.addRecord(-flight.weight);
    if (flight.address != null) {
      boolean overloaded =
          ending instanceof Ending.Failed failed && failed.cause() == Ending.Cause.OVERLOAD;
      addresses.ended(flight.address, overloaded, now);
    }
    admission.ended(flight.untried, !(ending instanceof Ending.Failed));
    if (permits != null) {
      permits.ended(flight);
    }
  }

  /** {@code silenceMillis} is the longest that another shard has left messages unconfirmed. */
  void tick(long silenceMillis, long now) {
    int overdue = 0;
    boolean full = refused && admission.retriesWait();
    for (Window window : actionWindows.values()) {
      overdue = Math.max(overdue, window.hanging(now));
      // One that has closed with nothing in flight may only be of an action that is no longer used.
      boolean inUse = refused || window.hanging(now) > 0;
      full |= inUse ? window.troubled(now) : window.congested(now);
    }
    pacer.tick(silenceMillis, overdue, full, backlog(now), now);
    calls.savePace(pacer.state(admission.returningMillis(now), now));
    refused = false;
  }
}
