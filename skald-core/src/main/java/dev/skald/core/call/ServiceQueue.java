package dev.skald.core.call;

import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Context;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * One shard's unsettled calls to one service, and the choice of which goes next. New calls pass a
 * backlog, which drains on what they leave over, and sagas are refused when that would be too slow.
 */
final class ServiceQueue implements Row {
  /** One shard's calls at once, for a service with no limit of its own. */
  private static final int DEFAULT_IN_FLIGHT = 640;

  /** A call that has failed this often no longer speaks for the service. */
  private static final int ODD_FAILURES = 6;

  /** Nor, after this many, does it hold up new ones. */
  private static final int HOPELESS_FAILURES = 9;

  /** A call that has waited this long is part of a backlog. */
  private static final long NEW_MILLIS = 250;

  /** New calls pass a backlog of any size once it is this old. */
  private static final long OLD_MILLIS = 2000;

  /** Older work is owed a turn for every so many new calls. */
  private static final int NEW_FOR_A_TURN = 7;

  /** Its spare turns count for up to this many, so that it need not cut into a clump of them. */
  private static final int MOST_PAID_AHEAD = 8 * NEW_FOR_A_TURN;

  /** The share of a service's capacity that a backlog can count on while sagas are admitted. */
  private static final double LEFT_OVER = 0.3;

  /** The share of a saga's deadline within which the backlog must be gone. */
  private static final double DEADLINE_SHARE = 0.8;

  /**
   * The same for a start that has been refused before. Such retries come in a herd, and if they
   * filled the queue, newcomers would be refused and make the next herd.
   */
  private static final double RETRIED_DEADLINE_SHARE = 0.3;

  /** A shard that has had nothing to do for this long has no normal rate. */
  private static final long STALE_MILLIS = 60_000;

  private static final int NOT_PACED = -1;

  /** A call that may go now. */
  record Choice(DueQueue from, Key key, Pacer.Kind kind) {}

  final String name;

  /** Calls never made. One may be dropped without a trace. */
  final DueQueue fresh;

  /** Undos never made. */
  final DueQueue undos;

  /** Calls marked as possibly made, those under way included. */
  final DueQueue marked;

  /** Only for a service with limits. */
  final @Nullable Permits permits;

  private final Pacer pacer;
  private final Context context;
  private final Key key;
  private final DueQueue[] queues;
  private final int maxInFlight;

  /** This shard's part of that, if all shards were busy. */
  private final int fairInFlight;

  /**
   * The fresh calls that have only just come, among a backlog or refusals, and were not refused
   * before.
   */
  private final SequencedSet<Key> newcomers = new LinkedHashSet<>();

  private int savedNormal;
  private int savedOwedSeconds = NOT_PACED;
  private boolean wasRecovering;
  private int inFlight;
  private int turn;
  private double usualMillis;

  /** The new calls for which older work has had no turn. */
  private int unpaid;

  /** The fresh calls. After a split it is a guess, until none is left. */
  private int waiting;

  /** Those of them that are too late to be made, and only wait to be dropped. */
  private int passedOver;

  /**
   * Marked calls that are not hopeless. Each may cost a retry and an undo, so bounding them bounds
   * the clean-up after an outage.
   */
  private int unsettled;

  ServiceQueue(Context context, String name) {
    this.context = context;
    this.name = name;
    key = Key.of(Table.SERVICE.key().string(name));
    fresh = context.newQueue(Table.CALL.key().string(name).u8(0));
    undos = context.newQueue(Table.CALL.key().string(name).u8(1));
    marked = context.newQueue(markedPrefix());
    queues = new DueQueue[] {fresh, undos, marked};
    context.rows.get(key, this::restore);
    if (context.idleMillis() > STALE_MILLIS && waiting + unsettled == 0) {
      savedNormal = 0;
    }
    ServiceModel model = context.env.catalog().service(name);
    int perSecond = model == null ? 0 : model.service().maxPerSecond();
    int atOnce = model == null ? 0 : model.service().maxInFlight();
    maxInFlight = atOnce == 0 ? DEFAULT_IN_FLIGHT : atOnce;
    fairInFlight = atOnce == 0 ? DEFAULT_IN_FLIGHT : (int) (atOnce * context.shard.share());
    permits = perSecond == 0 && atOnce == 0 ? null : new Permits(context, name);
    long now = context.loop.millis();
    pacer = new Pacer(context.shard.share(), perSecond, savedNormal, now, context.idleMillis());
    if (savedOwedSeconds != NOT_PACED) {
      pacer.traffic.owe(savedOwedSeconds);
      pacer.trouble(now);
    }
  }

  private ServiceQueue restore(Input in) {
    savedNormal = in.varint();
    savedOwedSeconds = in.varint() - 1;
    waiting = in.varint();
    unsettled = in.varint();
    double kept = (double) hashes() / in.varint();
    if (kept != 1) {
      // The figures are from before a split.
      savedNormal = (int) Math.ceil(savedNormal * kept);
      waiting = (int) Math.ceil(waiting * kept);
      unsettled = 0;
      for (Key row : context.rows.keys(markedPrefix(), Integer.MAX_VALUE)) {
        unsettled += counts(context.rows.require(row, Call::read)) ? 1 : 0;
      }
    }
    return this;
  }

  private Output markedPrefix() {
    return Table.CALL.key().string(name).u8(2);
  }

  private int hashes() {
    return context.shard.end() - context.shard.id();
  }

  @Override
  public void writeTo(Output out) {
    out.varint(savedNormal).varint(savedOwedSeconds + 1);
    out.varint(waiting).varint(unsettled).varint(hashes());
  }

  int inFlight() {
    return inFlight;
  }

  boolean paced() {
    return pacer.paced();
  }

  void stalled(long millis) {
    pacer.stalled(context.loop.millis(), millis);
  }

  void startsWait() {
    pacer.prolong(context.loop.millis());
  }

  void outage() {
    pacer.outage(context.loop.millis());
  }

  /** Adds a call that has never been made, and returns its due time. */
  long add(Call call) {
    DueQueue queue = call.purpose() == Call.Purpose.UNDO ? undos : fresh;
    Key row = keyOf(queue, context.passed(), call.key());
    if (queue == fresh) {
      waiting = fresh.firstDue(Long.MAX_VALUE) == null ? passedOver + 1 : waiting + 1;
      if ((backlog() > 0 || pacer.traffic.refusedAny())
          && !pacer.traffic.wasRefused(call.owner().hash())
          && newcomers.size() < context.env.settings().queueWindow()) {
        newcomers.add(row);
      }
    }
    queue.add(row, call);
    pacer.traffic.added(call);
    context.rows.put(key, this);
    return context.passed();
  }

  void remove(DueQueue from, Key row) {
    if (from == fresh) {
      passedOver -= passedOver > 0 && fresh.isTaken(row) ? 1 : 0;
      waiting = Math.max(0, waiting - 1);
      if (!newcomers.isEmpty()) {
        newcomers.remove(row);
      }
      context.rows.put(key, this);
    }
    from.remove(row);
  }

  void passOver(Key freshRow) {
    fresh.take(freshRow);
    passedOver++;
  }

  static Key keyOf(DueQueue queue, long due, StepKey call) {
    return Key.of(call.writeTo(queue.key(due)));
  }

  private long waitedMillis(@Nullable Key freshRow) {
    return freshRow == null ? 0 : context.passed() - fresh.due(freshRow);
  }

  /** The fresh calls, if the oldest of them is no longer new. */
  private int backlog() {
    return waitedMillis(fresh.firstDue(context.passed())) > NEW_MILLIS ? ready() : 0;
  }

  private int ready() {
    return Math.max(1, waiting - passedOver);
  }

  /** Whether a saga with that hash may start without putting deadlines like its own at risk. */
  boolean admits(int saga, long deadlineMillis) {
    int backlog = backlog();
    if (backlog == 0) {
      return true;
    }
    long waited = waitedMillis(fresh.firstDue(context.passed()));
    // In a burst, all that is in flight may be about to end.
    double perMilli = Math.max(pacer.capacity() / 1000, paced() ? 0 : 1.0 * inFlight / waited);
    double share = pacer.traffic.wasRefused(saga) ? RETRIED_DEADLINE_SHARE : DEADLINE_SHARE;
    int ahead = backlog + Math.max(0, unsettled - inFlight);
    if (waited + ahead / (LEFT_OVER * perMilli) <= share * deadlineMillis) {
      return true;
    }
    pacer.refused(context.loop.millis(), saga);
    return false;
  }

  /**
   * How long before its saga's deadline a call must begin. One that has waited until later would
   * probably be made only to be undone.
   */
  long marginMillis(Choice choice) {
    long waited = choice.from == fresh ? waitedMillis(choice.key) : 0;
    return waited > NEW_MILLIS ? Math.min(waited / 4, 500 + (long) (3 * usualMillis)) : 0;
  }

  long nextDue() {
    return Math.min(fresh.nextDue(), Math.min(undos.nextDue(), marked.nextDue()));
  }

  /** Begins a round of choices. */
  void advance() {
    pacer.advance(
        context.loop.millis(),
        fresh.firstDue(context.passed()) == null ? 0 : ready(),
        backlog() + (cleanUpWaits() ? 1 : 0),
        permits != null || inFlight >= maxInFlight / 2 || !mayMark());
    while (!newcomers.isEmpty() && waitedMillis(newcomers.getFirst()) > NEW_MILLIS) {
      newcomers.removeFirst();
    }
  }

  /** Some calls fail for ever, so their retries don't count, nor any that wait for the budget. */
  private boolean cleanUpWaits() {
    long late = context.passed() - NEW_MILLIS;
    Key retry = pacer.affordsRetry() ? marked.firstDue(late) : null;
    return undos.firstDue(late) != null
        || (retry != null && speaksForTheService(context.rows.require(retry, Call::read)));
  }

  private static boolean speaksForTheService(Call call) {
    return call.failures() < ODD_FAILURES;
  }

  @Nullable Choice next() {
    if (inFlight >= maxInFlight || (permits != null && !permits.any())) {
      return null;
    }
    Key first = mayMark() ? fresh.firstDue(context.passed()) : null;
    boolean firstIsLate = first != null && shouldBePassed(first);
    Key newCall = !firstIsLate ? first : newcomers.isEmpty() ? null : newcomers.getFirst();
    if (newCall == null || unpaid >= NEW_FOR_A_TURN) {
      Choice older = nextOlder(firstIsLate ? first : null, newCall != null);
      if (older != null) {
        return older;
      }
    }
    return newCall != null && pacer.room(Pacer.Kind.NEW, true) > 0
        ? new Choice(fresh, newCall, Pacer.Kind.NEW)
        : null;
  }

  /**
   * A backlog of under a second's work goes in order, since being passed would nearly triple its
   * wait. But refused clients come back in waves, and must not hold up the others even at first.
   */
  private boolean shouldBePassed(Key first) {
    if (pacer.traffic.refusedAny()) {
      return !newcomers.contains(first);
    }
    long waited = waitedMillis(first);
    return waited > NEW_MILLIS && (waited > OLD_MILLIS || ready() > pacer.capacity());
  }

  /** The backlog, undos and retries take turns, so that none starves. */
  private @Nullable Choice nextOlder(@Nullable Key lateCall, boolean inPlaceOfNew) {
    for (int i = 0; i < queues.length; i++) {
      turn = (turn + 1) % queues.length;
      DueQueue queue = queues[turn];
      Key first = queue == fresh ? lateCall : queue.firstDue(context.passed());
      Pacer.Kind kind = queue == marked ? Pacer.Kind.RETRY : Pacer.Kind.LATE;
      if (first != null && pacer.room(kind, inPlaceOfNew) > 0) {
        return new Choice(queue, first, kind);
      }
    }
    return null;
  }

  private boolean mayMark() {
    return unsettled < Math.max(inFlight, fairInFlight) + fairInFlight / 4L + 8;
  }

  /** Ends a round of choices, by asking for the permits that the next one could use. */
  void askForPermits() {
    if (permits != null) {
      long now = context.passed();
      int calls = mayMark() && fresh.firstDue(now) != null ? ready() : 0;
      calls += undos.firstDue(now) != null ? 1 : 0;
      calls += marked.firstDue(now) != null && pacer.room(Pacer.Kind.RETRY, false) > 0 ? 1 : 0;
      int room = Math.min(maxInFlight - inFlight, pacer.room(Pacer.Kind.LATE, false));
      permits.report(Math.min(calls, room));
    }
  }

  void began(Pacer.Kind kind) {
    inFlight++;
    unpaid =
        Math.clamp(
            unpaid + (kind == Pacer.Kind.NEW ? 1L : -NEW_FOR_A_TURN),
            -MOST_PAID_AHEAD,
            NEW_FOR_A_TURN);
    pacer.began(kind == Pacer.Kind.RETRY);
    if (permits != null) {
      permits.use();
    }
  }

  void launched(Flight flight) {
    pacer.launched(context.loop.millis(), flight.retry);
    if (permits != null) {
      permits.launched(flight);
    }
  }

  void ended(Flight flight, boolean settled) {
    inFlight--;
    if (settled || speaksForTheService(flight.call)) {
      pacer.ended(flight.retry, settled);
    }
    if (settled) {
      usualMillis += (context.loop.millis() - flight.markedAt - usualMillis) / 16;
    }
    if (permits != null) {
      permits.ended(flight);
    }
  }

  /** Keeps count as a call's row changes from {@code before} to {@code after}, or is removed. */
  void changed(Call before, @Nullable Call after) {
    unsettled += (after != null && counts(after) ? 1 : 0) - (counts(before) ? 1 : 0);
    context.rows.put(key, this);
  }

  private static boolean counts(Call call) {
    return call.firstAt() != 0 && call.failures() < HOPELESS_FAILURES;
  }

  /**
   * Saves what the next leader must know. Lesser changes wait for the next call, so that an idle
   * shard soon writes nothing.
   */
  void tick() {
    int normal = pacer.traffic.normal();
    boolean changed =
        normal > savedNormal || normal < savedNormal / 2 || pacer.recovering() != wasRecovering;
    savedNormal = normal;
    savedOwedSeconds = paced() ? pacer.traffic.owedSeconds() : NOT_PACED;
    wasRecovering = pacer.recovering();
    if (changed) {
      context.rows.put(key, this);
    }
  }
}
