package dev.skald.node;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.node.api.Core;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Lets one loop's clients into a node that has just started, at a rate that doubles until there is
 * no limit. After a power cut, the clients that waited would otherwise fill the cores with
 * interpreted code, and leave the compiler none. A trickle shows it the same methods.
 *
 * <p>The rest wait, which unlike a refusal costs nothing and brings no repeat. The HTTP server's
 * limit on memory bounds them.
 */
final class SlowStart implements Core {
  static final int TICK_MILLIS = 20;

  private static final int DOUBLING_TICKS = 25;
  private static final int DOUBLINGS = 6;

  /** The rate begins to rise once the node leads a shard, or else after this long. */
  private static final int ELECTION_TICKS = 50;

  /** A saga counts as so many calls. At first each lane lets that much in at each tick. */
  private static final int SAGA = 4;

  private static final int CALL_IN_BULK = 2;

  private static final int BACKLOG = 100;

  private record Waiting(int cost, Runnable submit) {}

  /** Each kind of request has one, so that a backlog of one kind holds up no other. */
  private static final class Lane {
    final ArrayDeque<Waiting> waiting = new ArrayDeque<>();
    double credit = SAGA;

    void release() {
      while (credit > 0 && !waiting.isEmpty()) {
        Waiting next = waiting.remove();
        credit -= next.cost;
        next.submit.run();
      }
    }
  }

  private final Core core;
  private final int weight;
  private final Lane starts = new Lane();
  private final Lane toOneObject = new Lane();
  private final Lane toMany = new Lane();
  private int ticks = -ELECTION_TICKS;

  /** {@code weight} multiplies its rates. */
  SlowStart(Core core, int weight) {
    this.core = core;
    this.weight = weight;
  }

  boolean over() {
    return ticks >= DOUBLINGS * DOUBLING_TICKS;
  }

  /** Whether more requests wait than a few clients would send. */
  boolean holdsBacklog() {
    return starts.waiting.size() + toMany.waiting.size() >= BACKLOG;
  }

  /** Call it on the loop, until it is {@link #over}. */
  void tick(boolean leads) {
    ticks = (leads ? Math.max(0, ticks) : ticks) + 1;
    double allowance =
        over()
            ? Double.POSITIVE_INFINITY
            : weight * SAGA * Math.pow(2, Math.max(0.0, ticks) / DOUBLING_TICKS);
    for (Lane lane : List.of(toOneObject, starts, toMany)) {
      lane.credit = Math.min(lane.credit, 0) + allowance;
      lane.release();
    }
  }

  @Override
  public void submit(
      List<Request> requests, BooleanSupplier hurried, Consumer<List<Response>> done) {
    if (over() || requests.isEmpty() || requests.getFirst().isControl()) {
      core.submit(requests, hurried, done);
      return;
    }
    Request first = requests.getFirst();
    boolean start = first instanceof Request.Start;
    Lane lane = start ? starts : first.hash() == requests.getLast().hash() ? toOneObject : toMany;
    int cost = start ? SAGA : requests.size() * (lane.equals(toMany) ? CALL_IN_BULK : 1);
    lane.waiting.add(new Waiting(cost, () -> core.submit(requests, hurried, done)));
    lane.release();
  }

  @Override
  public boolean refusesBatch(List<Request.Invoke> first) {
    return core.refusesBatch(first);
  }
}
