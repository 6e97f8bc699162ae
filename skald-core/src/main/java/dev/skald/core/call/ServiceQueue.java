package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.core.backup.Restores;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Context;
import dev.skald.core.identity.CallKey;
import dev.skald.core.model.ActionModel;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored state of one shard's calls to one service: a row for each unsettled call, in one of
 * the {@link CallQueue}s, and a row of totals for the next leader.
 */
final class ServiceQueue implements Row {
  private static final CallQueue[] KINDS = CallQueue.values();

  /** The totals of format 1 were five numbers, from the normal rate to the shard's size. */
  private static final int FORMAT_1_NUMBERS = 5;

  private static final int KEYS_PER_PAGE = 1024;

  final String name;

  private final Context context;
  private final Key key;
  private final Map<Integer, CallLine> lines = new LinkedHashMap<>();
  private final Map<CallQueue, List<CallLine>> linesOf = new EnumMap<>(CallQueue.class);
  private final List<String> actions;

  /**
   * The first row that the counts leave out, or null once they are exact. The totals that a split
   * leaves are those of both halves, so each counts its own rows again.
   */
  private @Nullable Key uncounted;

  private Pacer.State pace = new Pacer.State(0, 0);

  /** Stores the missing calls as the time by which the normal rate would bring as many, or 0. */
  private long madeUpAt;

  ServiceQueue(Context context, String name) {
    this.context = context;
    this.name = name;
    key = Key.of(Table.SERVICE.key().string(name));
    ServiceModel model = context.env.catalog().service(name);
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

  private CallLine lineOf(Key row) {
    return line(lineId(row));
  }

  private CallLine lineFor(CallQueue kind, Call call) {
    int action = actions.indexOf(call.action());
    boolean shared = kind == CallQueue.NEW || kind == CallQueue.PARKED || action < 0;
    return line(
        shared ? kind.ordinal() : CallLine.idOf(kind, action, call.purpose() == Call.Purpose.UNDO));
  }

  /** That queue's lines. The caller may reorder them. */
  List<CallLine> lines(CallQueue kind) {
    return requireNonNull(linesOf.get(kind));
  }

  private ServiceQueue restore(Input in) {
    List<Long> numbers = new ArrayList<>();
    while (in.remaining() > 0) {
      numbers.add(in.varlong());
    }
    boolean format1 = numbers.size() == FORMAT_1_NUMBERS;
    long savedHashes = format1 ? numbers.getLast() : numbers.get(1);
    // After a split, the totals are those of both halves.
    int normalRate = (int) Math.ceil((double) numbers.getFirst() * hashes() / savedHashes);
    madeUpAt = format1 ? 0 : numbers.get(2);
    long lastBatchAt = context.now() - context.time.idleMillis();
    long missingMillis = Math.max(0, madeUpAt - lastBatchAt);
    pace = new Pacer.State(normalRate, (int) (normalRate * (missingMillis / 1000.0)));
    if (format1 || savedHashes != hashes()) {
      uncounted = firstRow();
    }
    if (!format1) {
      Iterator<Long> counts = numbers.listIterator(3);
      for (int i = 0; counts.hasNext(); i++) {
        CallLine line = line(i < KINDS.length ? i : Math.toIntExact(counts.next()));
        int count = Math.toIntExact(counts.next());
        line.count = isCounting() ? 0 : count;
      }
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
      page.keys().forEach(row -> lineOf(row).count++);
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
    long scale = isCounting() ? 2 : 1;
    out.varint(scale * pace.normalRate()).varint(scale * hashes()).varint(madeUpAt);
    for (CallLine line : lines.values()) {
      if (line.id < KINDS.length) {
        out.varint(line.count);
      } else if (size(line) > 0) {
        out.varint(line.id).varint(line.count);
      }
    }
  }

  Pacer.State pace() {
    return pace;
  }

  /** Saves the state with the next change of a queue, or at once if it is {@code urgent}. */
  void setPace(Pacer.State state, boolean urgent) {
    pace = state;
    madeUpAt =
        state.missing() == 0
            ? 0
            : context.passed() + 1000L * state.missing() / Math.max(1, state.normalRate());
    if (urgent) {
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

  private static int lineId(Key row) {
    Input in = row.from(1);
    in.string();
    return in.u8();
  }

  Key keyOf(CallQueue kind, long due, Call call) {
    return keyOf(lineFor(kind, call), due, call.key());
  }

  private static Key keyOf(CallLine line, long due, StepKey call) {
    return Key.of(call.writeTo(line.rows.key(due)));
  }

  /** The row of that call, if it is in that queue and due at that time. */
  @Nullable Key find(CallQueue kind, long due, StepKey call) {
    for (CallLine line : lines(kind)) {
      Key row = keyOf(line, due, call);
      if (size(line) > 0 && context.rows.get(row, Call::read) != null) {
        return row;
      }
    }
    return null;
  }

  /** A cluster that was lost may have made it, whatever its row says. */
  Call get(Key row) {
    Call call = context.rows.require(row, Call::read);
    Restores restores = context.restores;
    if (restores.movedServices(call.epoch())
        && call.id().status() == CallKey.Status.SOLE
        && !hostsShareKeys()) {
      call = call.with(call.id().with(CallKey.Status.MAY_HAVE_ANOTHER));
    }
    return call.doubtedSince(restores.doubtedSince(call.epoch()));
  }

  private boolean hostsShareKeys() {
    ServiceModel model = context.catalog.service(name);
    return model != null && model.service().keys().sharedByHosts();
  }

  Key add(CallQueue kind, long due, Call call) {
    CallLine line = lineFor(kind, call);
    Key row = keyOf(line, due, call.key());
    line.rows.add(row, call);
    count(line, row, 1);
    return row;
  }

  /** Adds a row that this leader passes over, but the next one would not. */
  void addTaken(Key row, Call call) {
    CallLine line = lineOf(row);
    line.rows.addTaken(row, call);
    count(line, row, 1);
  }

  /** Makes this leader pass over a row from now on. */
  void take(Key row) {
    lineOf(row).rows.take(row);
  }

  boolean isTaken(Key row) {
    return lineOf(row).rows.isTaken(row);
  }

  void remove(Key row) {
    CallLine line = lineOf(row);
    line.rows.remove(row);
    count(line, row, -1);
  }

  private void count(CallLine line, Key row, int change) {
    boolean counted = uncounted == null || row.compareTo(uncounted) < 0;
    if (counted && (line.count += change) < 0) {
      throw new IllegalStateException(
          "More calls left " + name + "'s " + queueOf(row) + " than it had");
    }
    context.rows.put(key, this);
  }

  /**
   * The calls in that queue, with those that are taken or not yet due. While it {@link #isCounting}
   * this may be wrong, but is never 0.
   */
  int size(CallQueue kind) {
    int size = 0;
    for (CallLine line : lines(kind)) {
      size += size(line);
    }
    return size;
  }

  private int size(CallLine line) {
    return Math.max(line.count, isCounting() ? 1 : 0);
  }

  /** The first call of that queue, if it is due. */
  @Nullable Key firstDue(CallQueue kind) {
    Key first = null;
    for (CallLine line : lines(kind)) {
      Key row = firstDue(line);
      if (row != null && (first == null || due(row) < due(first))) {
        first = row;
      }
    }
    return first;
  }

  @Nullable Key firstDue(CallLine line) {
    return size(line) == 0 ? null : line.rows.firstDue(dueUntil(line));
  }

  /** A parked call is due to be forgotten, which takes the word of two clocks. */
  private long dueUntil(CallLine line) {
    return CallLine.queueOf(line.id) == CallQueue.PARKED
        ? context.passed()
        : context.time.passedForCalls();
  }

  /** How many calls of that line are due, up to {@code limit}. */
  int countDue(CallLine line, int limit) {
    return firstDue(line) == null || limit <= 0 ? 0 : line.rows.peek(dueUntil(line), limit).size();
  }

  long due(Key row) {
    return lineOf(row).rows.due(row);
  }

  /** How long the first call of that queue has been due, or 0. */
  long waitedMillis(CallQueue kind) {
    Key first = firstDue(kind);
    return first == null ? 0 : Math.max(0, context.passed() - due(first));
  }

  /** When a call is next due to be tried. */
  long nextDue() {
    long next = Long.MAX_VALUE;
    for (CallLine line : lines.values()) {
      if (CallLine.queueOf(line.id) != CallQueue.PARKED && size(line) > 0) {
        next = Math.min(next, line.rows.nextDue());
      }
    }
    return next;
  }
}
