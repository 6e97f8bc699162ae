package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.api.KeyPolicy;
import dev.skald.api.Retry;
import dev.skald.core.call.outgoing.Accounts;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Context;
import dev.skald.core.pace.Pacer;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One shard's unsettled calls to one service, each in one of the {@link CallQueue}s. A call is
 * resident while it is new or on its first attempt, and a row otherwise. A row of totals tells the
 * next leader how many rows there are.
 */
final class ServiceQueue implements Row {
  private static final CallQueue[] KINDS = CallQueue.values();

  private static final int KEYS_PER_PAGE = 1024;
  private static final int MOST_PASSED_OVER = 128;

  /** A rate with a fraction is saved as that of a shard so many times the size. */
  private static final int FRACTION_SCALE = 1024;

  /** A new call that has waited this long spills. */
  private static final long RESIDENT_WAIT_MILLIS = 1000;

  // A call that has failed this often, or for this long, waits apart from those that have not.
  private static final int CHRONIC_FAILURES = 6;
  private static final long CHRONIC_MILLIS = 10_000;

  /** The queues in which a step that was never sent can be. */
  private static final List<CallQueue> DROPPABLE =
      List.of(CallQueue.NEW, CallQueue.HELD_STEPS, CallQueue.RETRIES, CallQueue.FAILING);

  final String name;

  /** Null if this build has no such service. */
  final @Nullable ServiceModel model;

  /** The age from which a call is no longer repeated. */
  final long oldestKeyMillis;

  private final Context context;
  private final Key key;
  private final Map<Integer, CallLine> lines = new LinkedHashMap<>();
  private final Map<CallQueue, List<CallLine>> linesOf = new EnumMap<>(CallQueue.class);
  private final List<String> actions;
  private final ResidentCalls resident;

  /** The resident calls that are new, the oldest first. Any such row is older still. */
  private final ArrayDeque<Slot> fresh = new ArrayDeque<>();

  // How many calls each queue has.
  private final int[] residents = new int[KINDS.length];
  private final int[] rows = new int[KINDS.length];

  /**
   * The first row that the counts leave out, or null once they are exact. The totals that a split
   * leaves are those of both halves, so each counts its own rows again.
   */
  private @Nullable Key uncounted;

  private double normalRate;

  /** When the pacer's recovery ends, or 0 if there is none. It is odd after an outage. */
  private long recoveredAt;

  /** The rows that are not parked. */
  private int rowsToTry;

  ServiceQueue(Context context, String name, ResidentCalls resident) {
    this.context = context;
    this.resident = resident;
    this.name = name;
    key = Key.of(Table.SERVICE.key().string(name));
    model = context.catalog.service(name);
    oldestKeyMillis = model == null ? Long.MAX_VALUE : model.oldestKeyMillis();
    actions =
        model == null
            ? List.of()
            : model.actions().stream().map(ActionModel::name).sorted().toList();
    for (CallQueue kind : KINDS) {
      linesOf.put(kind, new ArrayList<>());
      line(kind.ordinal());
    }
    context.rows.get(key, this::restore);
    countPage();
  }

  private CallLine line(int id) {
    CallLine line = lines.get(id);
    if (line == null) {
      line = new CallLine(id, context.newQueue(Table.CALL.key().string(name).u8(id)));
      lines.put(id, line);
      lines(CallLine.queueOf(id)).add(line);
    }
    return line;
  }

  CallLine lineOf(Key row) {
    return line(lineId(row));
  }

  private CallLine lineFor(CallQueue kind, Call call) {
    int action = actions.indexOf(call.action());
    if (kind == CallQueue.NEW || kind == CallQueue.PARKED || action < 0) {
      return line(kind.ordinal());
    }
    int id = CallLine.idOf(kind, action, call.purpose() == Call.Purpose.UNDO);
    return line(kind == CallQueue.FAILING && isChronic(call.stats()) ? CallLine.chronic(id) : id);
  }

  /** See {@link CallLine#number}. */
  int lineNumberOf(Call call) {
    int action = actions.indexOf(call.action());
    return action < 0 ? 0 : CallLine.numberOf(action, call.purpose() == Call.Purpose.UNDO);
  }

  /** A call that has never reached its service has no date, so its failures must tell. */
  private boolean isChronic(AttemptStats stats) {
    return stats.failures() >= CHRONIC_FAILURES
        || (stats.inDoubt() && context.passed() - stats.firstAt() >= CHRONIC_MILLIS);
  }

  /** That queue's lines. The caller may reorder them. */
  List<CallLine> lines(CallQueue kind) {
    return requireNonNull(linesOf.get(kind));
  }

  private ServiceQueue restore(Input in) {
    long savedRate = in.varlong();
    long savedHashes = in.varlong();
    recoveredAt = in.varlong();
    // After a split, the totals are those of both halves.
    normalRate = (double) savedRate * hashes() / savedHashes;
    if (savedHashes != hashes()) {
      uncounted = firstRow();
    }
    for (int i = 0; in.remaining() > 0; i++) {
      CallLine line = line(i < KINDS.length ? i : in.varint());
      int count = in.varint();
      tally(line, isCounting() ? 0 : count);
    }
    return this;
  }

  private Key firstRow() {
    return Key.of(Table.CALL.key().string(name));
  }

  boolean isCounting() {
    return uncounted != null;
  }

  void countPage() {
    if (uncounted != null) {
      KeyPage page = context.rows.page(uncounted, firstRow().endOfPrefix(), KEYS_PER_PAGE);
      page.keys().forEach(row -> tally(lineOf(row), 1));
      uncounted = page.next();
      if (uncounted == null) {
        context.rows.put(key, this);
      }
    }
  }

  private int hashes() {
    return context.shard.end() - context.shard.id();
  }

  @Override
  public void writeTo(Output out) {
    // Partial counts are saved as those of a shard twice the size, so that no leader trusts them.
    long scale = normalRate % 1 != 0 ? FRACTION_SCALE : isCounting() ? 2 : 1;
    out.varint(Math.round(scale * normalRate)).varint(scale * hashes()).varint(recoveredAt);
    for (CallLine line : lines.values()) {
      if (line.id < KINDS.length) {
        out.varint(line.count);
      } else if (size(line) > 0) {
        out.varint(line.id).varint(line.count);
      }
    }
  }

  /** The pacer's state as of the last leader's last batch. */
  Pacer.State inheritedPace() {
    long lastBatchAt = context.now() - context.time.idleMillis();
    return new Pacer.State(normalRate, Math.max(0, recoveredAt - lastBatchAt), afterOutage());
  }

  private boolean afterOutage() {
    return (recoveredAt & 1) != 0;
  }

  /** Saves the state, if it has changed enough to matter. So an idle shard writes nothing. */
  void savePace(Pacer.State state) {
    long end = state.recoveryMillis() == 0 ? 0 : context.passed() + state.recoveryMillis();
    double negligible = Math.max(normalRate / 64, Math.min(normalRate / 8, 0.5));
    if (Math.abs(state.normalRate() - normalRate) > negligible
        || Math.abs(end - recoveredAt) > 1000
        || state.afterOutage() != afterOutage()) {
      normalRate = state.normalRate();
      recoveredAt = (end & ~1L) | (state.afterOutage() ? 1 : 0);
      context.rows.put(key, this);
    }
  }

  /** The service whose call has that row. */
  static String serviceOf(Key row) {
    return row.from(1).string();
  }

  static CallQueue queueOf(Key row) {
    return CallLine.queueOf(lineId(row));
  }

  /** Whether that is the row of a call which {@link AttemptGate} has held since a restore. */
  static boolean awaitsRelease(Key row) {
    Input in = row.from(1);
    in.string();
    return CallLine.queueOf(in.u8()) == CallQueue.FAILING && in.i64() == Outcomes.FOR_GOOD;
  }

  private static int lineId(Key row) {
    Input in = row.from(1);
    in.string();
    return in.u8();
  }

  private Key keyOf(Slot slot) {
    return keyOf(lineFor(slot.queue, slot.call), slot.due, slot.call.key());
  }

  private static Key keyOf(CallLine line, long due, StepKey call) {
    return Key.of(call.writeTo(line.rows.key(due)));
  }

  /** That call, if it is due at that time and was certainly never made. */
  @Nullable Slot findUnsent(long due, StepKey call) {
    for (Slot slot : fresh) {
      if (slot.due > due) {
        break;
      }
      if (slot.due == due && slot.call.key().equals(call)) {
        return ifUnsent(slot);
      }
    }
    for (CallQueue kind : DROPPABLE) {
      for (CallLine line : lines(kind)) {
        Key row = keyOf(line, due, call);
        if (size(line) > 0 && context.rows.get(row, Call::read) != null) {
          return ifUnsent(slotOf(row));
        }
      }
    }
    return null;
  }

  private @Nullable Slot ifUnsent(Slot slot) {
    Call call = slot.call.onlyReads() ? slot.call : get(slot); // A marked read may be in flight.
    return call.stats().mayBeDropped() ? slot : null;
  }

  Slot slotOf(Key row) {
    Slot slot = new Slot(name, 0, queueOf(row), due(row), context.rows.require(row, Call::read));
    slot.row = row;
    return slot;
  }

  @Nullable Slot findUntaken(Key row) {
    return context.rows.get(row, Call::read) == null || isTaken(row) ? null : slotOf(row);
  }

  /** Where a call that an earlier leader had is now, unless it has left that queue. */
  @Nullable Slot reclaim(Slot earlier) {
    Slot slot = resident.get(earlier.number);
    if (slot != null) {
      return slot.queue == earlier.queue ? slot : null;
    }
    Key row = earlier.row != null ? earlier.row : keyOf(earlier);
    return context.rows.get(row, Call::read) == null ? null : slotOf(row);
  }

  Call get(Key row) {
    return get(slotOf(row));
  }

  /** A cluster that was lost may have made it, whatever was stored. */
  Call get(Slot slot) {
    Call call = slot.call;
    return runsRead(call)
        ? call.unmarked()
        : call.doubtedSince(context.restores.doubtedSince(call.epoch()));
  }

  /**
   * Whether the call's present action only reads, and so is never in doubt and has no key to age. A
   * successor that has asked for an effect is no read, whatever a later build calls it.
   */
  boolean runsRead(Call call) {
    CallProgress progress = call.stats().progress();
    Successor successor = progress.successor();
    if (successor == null || model == null) {
      return call.onlyReads();
    }
    ActionModel action = model.action(successor.action());
    return action != null && action.onlyReads() && !progress.hasEffect();
  }

  /** Notes which account has applied a call's action, if a successor or an undo may follow. */
  Call boundToAccount(Call applied) {
    int account = applied.id().account() == 0 ? Accounts.of(applied.stats().progress(), keys()) : 0;
    return account == 0 || !context.rows.writes(Format.V7)
        ? applied
        : applied.with(applied.id().in(account));
  }

  KeyPolicy keys() {
    return model == null ? KeyPolicy.DEFAULT : model.service().keys();
  }

  Retry usualPolicy() {
    return model == null ? Retry.DEFAULT : model.service().retry();
  }

  ActionCode codeOf(Call call) {
    return new ActionCode(name, model, call);
  }

  Key add(CallQueue kind, long due, Call call) {
    CallLine line = lineFor(kind, call);
    Key row = keyOf(line, due, call.key());
    line.rows.add(row, call);
    line.deadlines.joined(due);
    count(line, row, 1);
    return row;
  }

  void addNew(long due, Call call) {
    adopt(resident.add(name, CallQueue.NEW, due, call));
  }

  /** Takes a resident call of this service into its queue. */
  void adopt(Slot slot) {
    residents[slot.queue.ordinal()]++;
    if (slot.queue == CallQueue.NEW) {
      fresh.add(slot);
    }
  }

  private void release(Slot slot) {
    residents[slot.queue.ordinal()]--;
    if (slot.queue == CallQueue.NEW) {
      fresh.remove(slot);
    }
  }

  /**
   * Saves a call with the mark of an attempt. This leader passes over it, but the next would not.
   */
  void mark(Slot slot, Call marked) {
    if (slot.row == null) {
      release(slot);
      resident.change(slot, CallQueue.tried(marked), context.passed(), marked);
      adopt(slot);
    } else if (slot.queue.holdsOnlyUntried()) {
      remove(slot);
      slot.queue = CallQueue.tried(marked);
      slot.due = context.passed();
      slot.call = marked;
      slot.taken = true;
      store(slot);
    } else {
      save(slot, marked); // It keeps its row, which the list of stalled work may point to.
    }
    take(slot);
  }

  /** Saves a change to a call that stays where it is. */
  void save(Slot slot, Call call) {
    if (slot.row == null) {
      resident.change(slot, slot.queue, slot.due, call);
    } else {
      slot.call = call;
      context.rows.put(slot.row, call);
    }
  }

  /** Makes a row of a call, unless it is one. */
  void spill(Slot slot) {
    if (slot.row == null) {
      remove(slot);
      store(slot);
    }
  }

  /** Spills a resident call to a row that no leader tries until then. */
  void spill(Slot slot, long due) {
    remove(slot);
    slot.due = due;
    store(slot);
  }

  void spillWaiting() {
    while (!fresh.isEmpty()
        && context.passed() - fresh.getFirst().due >= RESIDENT_WAIT_MILLIS
        && context.hasRoom()) {
      spill(fresh.getFirst());
    }
  }

  private void store(Slot slot) {
    if (!slot.taken) {
      slot.row = add(slot.queue, slot.due, slot.call);
      return;
    }
    Key row = keyOf(slot);
    slot.row = row;
    lineOf(row).rows.addTaken(row, slot.call);
    count(lineOf(row), row, 1);
  }

  /** Makes this leader pass over a row, or a call that has been tried, from now on. */
  void take(Slot slot) {
    slot.taken = true;
    if (slot.row != null) {
      take(slot.row);
    }
  }

  void take(Key row) {
    leave(row).rows.take(row);
  }

  /** Gives the line of a row that is about to wait in it no longer. */
  private CallLine leave(Key row) {
    CallLine line = lineOf(row);
    if (!line.rows.isTaken(row)) {
      line.deadlines.left(line.rows.due(row));
    }
    return line;
  }

  void remove(Slot slot) {
    if (slot.row == null) {
      release(slot);
      resident.remove(slot);
    } else {
      remove(slot.row);
    }
  }

  boolean isTaken(Key row) {
    return lineOf(row).rows.isTaken(row);
  }

  void remove(Key row) {
    CallLine line = leave(row);
    line.rows.remove(row);
    count(line, row, -1);
  }

  private void count(CallLine line, Key row, int change) {
    boolean counted = uncounted == null || row.compareTo(uncounted) < 0;
    tally(line, counted ? change : 0);
    if (line.count < 0) {
      throw new IllegalStateException(
          "More calls left " + name + "'s " + queueOf(row) + " than it had");
    }
    context.rows.put(key, this);
  }

  private void tally(CallLine line, int change) {
    line.count += change;
    rows[CallLine.queueOf(line.id).ordinal()] += change;
    rowsToTry += CallLine.queueOf(line.id) == CallQueue.PARKED ? 0 : change;
  }

  /**
   * The calls in that queue, with those that are taken or not yet due. While it {@link #isCounting}
   * this may be wrong, but is never 0.
   */
  int size(CallQueue kind) {
    return residents[kind.ordinal()] + Math.max(rows[kind.ordinal()], isCounting() ? 1 : 0);
  }

  int size(CallLine line) {
    return Math.max(line.count, isCounting() ? 1 : 0);
  }

  @Nullable Slot firstNew() {
    Key row = firstDue(CallQueue.NEW);
    return row != null ? slotOf(row) : fresh.peek();
  }

  /** The oldest new call that is resident and passes the test, unless many are ahead of it. */
  @Nullable Slot firstResident(Predicate<Call> test) {
    return fresh.stream()
        .limit(MOST_PASSED_OVER)
        .filter(slot -> test.test(slot.call))
        .findFirst()
        .orElse(null);
  }

  /** Whether any call waits for an attempt, or may do so. */
  boolean hasAnyToTry() {
    return !fresh.isEmpty() || hasRowsToTry();
  }

  boolean hasRowsToTry() {
    return rowsToTry > 0 || isCounting();
  }

  boolean hasRows(CallQueue kind) {
    return rows[kind.ordinal()] > 0 || isCounting();
  }

  /** The first row of that queue, if it is due. */
  @Nullable Key firstDue(CallQueue kind) {
    return firstDue(kind, line -> true);
  }

  @Nullable Key firstDue(CallQueue kind, Predicate<CallLine> among) {
    if (!hasRows(kind)) {
      return null;
    }
    Key first = null;
    for (CallLine line : lines(kind)) {
      Key row = among.test(line) ? firstDue(line) : null;
      if (row != null && (first == null || due(row) < due(first))) {
        first = row;
      }
    }
    return first;
  }

  @Nullable Key firstDue(CallLine line) {
    return size(line) == 0 ? null : line.rows.firstDue(context.time.passedForCalls());
  }

  /** How many calls of that line are due, up to {@code limit}. */
  int countDue(CallLine line, int limit) {
    return firstDue(line) == null || limit <= 0
        ? 0
        : line.rows.peek(context.time.passedForCalls(), limit).size();
  }

  long due(Key row) {
    return lineOf(row).rows.due(row);
  }

  /** How long the first call of that queue has been due, or 0. */
  long waitedMillis(CallQueue kind) {
    Key first = firstDue(kind);
    long due = first != null ? due(first) : kind == CallQueue.NEW ? freshDue() : Long.MAX_VALUE;
    return Math.max(0, context.passed() - due);
  }

  long waitedMillis(Key row) {
    return Math.max(0, context.passed() - due(row));
  }

  private long freshDue() {
    return fresh.isEmpty() ? Long.MAX_VALUE : fresh.getFirst().due;
  }

  /** When a call is next due to be tried. */
  long nextDue() {
    long next = freshDue();
    for (CallLine line : lines.values()) {
      if (CallLine.queueOf(line.id) != CallQueue.PARKED && size(line) > 0) {
        next = Math.min(next, line.rows.nextDue());
      }
    }
    return next;
  }
}
