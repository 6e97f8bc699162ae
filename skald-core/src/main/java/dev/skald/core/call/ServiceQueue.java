package dev.skald.core.call;

import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Context;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final DueQueue[] queues = new DueQueue[KINDS.length];
  private final int[] counts = new int[KINDS.length];

  /**
   * The first row that {@link #counts} leaves out, or null once they are exact. The totals that a
   * split leaves are those of both halves, so each counts its own rows again.
   */
  private @Nullable Key uncounted;

  private int normalRate;
  private long slowStartUntil;

  ServiceQueue(Context context, String name) {
    this.context = context;
    this.name = name;
    key = Key.of(Table.SERVICE.key().string(name));
    for (CallQueue kind : KINDS) {
      queues[kind.ordinal()] = context.newQueue(prefix(kind));
    }
    context.rows.get(key, this::restore);
    countPage();
  }

  private Output prefix(CallQueue kind) {
    return Table.CALL.key().string(name).u8(kind.ordinal());
  }

  private ServiceQueue restore(Input in) {
    List<Long> numbers = new ArrayList<>();
    while (in.remaining() > 0) {
      numbers.add(in.varlong());
    }
    boolean format1 = numbers.size() == FORMAT_1_NUMBERS;
    long savedHashes = format1 ? numbers.getLast() : numbers.get(1);
    // After a split, the totals are those of both halves.
    normalRate = (int) Math.ceil((double) numbers.getFirst() * hashes() / savedHashes);
    slowStartUntil = format1 ? 0 : numbers.get(2);
    if (format1 || savedHashes != hashes()) {
      uncounted = firstRow();
    } else {
      Arrays.setAll(counts, kind -> Math.toIntExact(numbers.get(3 + kind)));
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
      page.keys().forEach(row -> counts[queueOf(row).ordinal()]++);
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
    out.varint(scale * normalRate).varint(scale * hashes()).varint(slowStartUntil);
    for (int count : counts) {
      out.varint(count);
    }
  }

  /** The saved {@link Demand#normalRate}. */
  int normalRate() {
    return normalRate;
  }

  /** The saved end of the {@link Budget}'s slow start, in the shard's time. */
  long slowStartUntil() {
    return slowStartUntil;
  }

  void savePace(int rate, long until) {
    normalRate = rate;
    slowStartUntil = until;
    context.rows.put(key, this);
  }

  /** The service whose call has that row. */
  static String serviceOf(Key row) {
    return row.from(1).string();
  }

  static CallQueue queueOf(Key row) {
    Input in = row.from(1);
    in.string();
    return in.oneOf(KINDS);
  }

  Key keyOf(CallQueue kind, long due, StepKey call) {
    return Key.of(call.writeTo(queue(kind).key(due)));
  }

  Call get(Key row) {
    return context.rows.require(row, Call::read);
  }

  Key add(CallQueue kind, long due, Call call) {
    Key row = keyOf(kind, due, call.key());
    queue(kind).add(row, call);
    count(kind, row, 1);
    return row;
  }

  /** Adds a row that this leader passes over, but the next one would not. */
  void addTaken(CallQueue kind, Key row, Call call) {
    queue(kind).addTaken(row, call);
    count(kind, row, 1);
  }

  /** Makes this leader pass over a row from now on. */
  void take(CallQueue kind, Key row) {
    queue(kind).take(row);
  }

  boolean isTaken(CallQueue kind, Key row) {
    return queue(kind).isTaken(row);
  }

  void remove(CallQueue kind, Key row) {
    queue(kind).remove(row);
    count(kind, row, -1);
  }

  private void count(CallQueue kind, Key row, int change) {
    boolean counted = uncounted == null || row.compareTo(uncounted) < 0;
    if (counted && (counts[kind.ordinal()] += change) < 0) {
      throw new IllegalStateException("More calls left " + name + "'s " + kind + " than it had");
    }
    context.rows.put(key, this);
  }

  /**
   * The calls in that queue, with those that are taken or not yet due. While it {@link #isCounting}
   * this may be too low, but is never 0.
   */
  int size(CallQueue kind) {
    return Math.max(counts[kind.ordinal()], isCounting() ? 1 : 0);
  }

  /** The first call of that queue, if it is due. */
  @Nullable Key firstDue(CallQueue kind) {
    return size(kind) == 0 ? null : queue(kind).firstDue(context.passed());
  }

  /** How many calls of that queue are due, up to {@code limit}. */
  int countDue(CallQueue kind, int limit) {
    return firstDue(kind) == null || limit <= 0
        ? 0
        : queue(kind).peek(context.passed(), limit).size();
  }

  long due(CallQueue kind, Key row) {
    return queue(kind).due(row);
  }

  /** How long the first call of that queue has been due, or 0. */
  long waitedMillis(CallQueue kind) {
    Key first = firstDue(kind);
    return first == null ? 0 : context.passed() - due(kind, first);
  }

  /** When a call is next due to be tried. */
  long nextDue() {
    long next = Long.MAX_VALUE;
    for (CallQueue kind : KINDS) {
      if (kind != CallQueue.PARKED && size(kind) > 0) {
        next = Math.min(next, queue(kind).nextDue());
      }
    }
    return next;
  }

  private DueQueue queue(CallQueue kind) {
    return queues[kind.ordinal()];
  }
}
