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
import org.jspecify.annotations.Nullable;

/** One shard's unsettled calls to one service, and the choice of which goes next. */
final class ServiceQueue implements Row {
  /** One shard's calls at once, for a service with no limit of its own. */
  private static final int DEFAULT_IN_FLIGHT = 640;

  /** A call that has failed this often no longer keeps new ones from being made. */
  private static final int HOPELESS_FAILURES = 6;

  final String name;

  /** Calls never made. One may be dropped without a trace. */
  final DueQueue fresh;

  /** Undos never made. */
  final DueQueue undos;

  /** Calls marked as possibly made, those under way included. */
  final DueQueue marked;

  final Pacer pacer;
  private final Context context;
  private final Key key;
  private final DueQueue[] queues;
  private final int maxInFlight;
  private int savedNormal;
  private int inFlight;
  private int turn;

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
    ServiceModel model = context.env.catalog().service(name);
    double share = context.shard.share();
    int limit = model == null ? 0 : model.service().maxInFlight();
    maxInFlight = limit == 0 ? DEFAULT_IN_FLIGHT : Math.max(1, (int) (limit * share));
    pacer =
        new Pacer(
            model == null ? 0 : share * model.service().maxPerSecond(),
            savedNormal,
            context.loop.millis());
    // Even a planned hand-over may inherit a backlog that the last leader was pacing.
    if (waitMillis() > Pacer.BACKLOG_MILLIS) {
      trouble();
    }
  }

  private ServiceQueue restore(Input in) {
    savedNormal = in.varint();
    unsettled = in.varint();
    int hashes = in.varint();
    if (hashes != hashes()) {
      // The figures are from before a split.
      savedNormal = (int) Math.ceil((double) savedNormal * hashes() / hashes);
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
    out.varint(savedNormal).varint(unsettled).varint(hashes());
  }

  int inFlight() {
    return inFlight;
  }

  /** Starts pacing, unless nothing has been going on that could have built up. */
  void trouble() {
    if (pacer.normal() > 0 || unsettled > 0) {
      pacer.trouble(context.loop.millis());
    }
  }

  /** Adds a call that has never been made, and returns its due time. */
  long add(Call call) {
    DueQueue queue = call.purpose() == Call.Purpose.UNDO ? undos : fresh;
    queue.add(keyOf(queue, context.passed(), call.key()), call);
    pacer.asked();
    context.rows.put(key, this);
    return context.passed();
  }

  static Key keyOf(DueQueue queue, long due, StepKey call) {
    return Key.of(call.writeTo(queue.key(due)));
  }

  /** How long the oldest call that was never made has waited. */
  long waitMillis() {
    Key first = fresh.firstDue(context.passed());
    return first == null ? 0 : context.passed() - fresh.due(first);
  }

  long nextDue() {
    return Math.min(fresh.nextDue(), Math.min(undos.nextDue(), marked.nextDue()));
  }

  /** Picks the queue whose first call goes next. They take turns, so that none starves. */
  @Nullable DueQueue next() {
    for (int i = 0; i < queues.length && inFlight < maxInFlight; i++) {
      turn = (turn + 1) % queues.length;
      DueQueue queue = queues[turn];
      if ((queue != fresh || unsettled < maxInFlight + maxInFlight / 4 + 8)
          && queue.firstDue(context.passed()) != null
          && pacer.take(queue == marked)) {
        return queue;
      }
    }
    return null;
  }

  void began() {
    inFlight++;
  }

  void ended() {
    inFlight--;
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
   * A fall in the normal rate is saved with the next call, so that an idle shard writes nothing.
   */
  void tick() {
    boolean rose = pacer.normal() > savedNormal;
    savedNormal = pacer.normal();
    if (rose) {
      context.rows.put(key, this);
    }
  }
}
