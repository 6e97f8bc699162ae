package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Use;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.request.Request;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.routing.RequestKind;
import dev.skald.core.scheduler.Congestion;
import dev.skald.model.catalog.Address;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Sorts clients' requests into queues, so that a flood of one kind gets only that kind refused. */
final class Admission {
  private static final int MAX_HEAVY_OBJECTS = 64;
  private static final int SMALL_BATCH = 8;

  /** On a slow loop, any object may fill a tick. So more than this many are plain overload. */
  private static final int MOST_FLOODED_OBJECTS = 4;

  /** A queue may hold this much whatever the node's other queues hold. */
  private static final int ASSURED_BYTES = 32 << 10;

  /** A leader's first sagas may have to load their code, and run it before it is compiled. */
  private static final int COLD_STARTS = 200;

  final RequestQueue control;
  final RequestQueue starts;
  final RequestQueue statuses;
  final RequestQueue calls;

  /**
   * The batches, and the calls to single objects, that have held up {@link #calls}. Other calls
   * then need not wait behind them.
   */
  final RequestQueue heavyCalls;

  /** The tokens whose batches go to {@link #heavyCalls}, until that has caught up. */
  private final Set<String> heavySenders = new HashSet<>();

  private final Set<Address> heavy = new HashSet<>();
  private long heavyWaitedAt;
  private final List<RequestQueue> all;

  /** What the queues of new work may hold together. Control may hold a quarter as much again. */
  private final long maxBytes;

  private final Budget.Account newMemory;
  private final Budget.Account controlMemory;

  Admission(
      Context context, Dispatcher dispatcher, ObjectEngine objects, UnreadableWork unreadableWork) {
    // The checkpoint size stands in for this replica's share of the node's memory.
    maxBytes = Math.clamp(2L * context.env.settings().checkpointBytes(), 4 << 20, 32 << 20);
    newMemory = context.account(Use.QUEUED_REQUESTS);
    controlMemory = context.account(Use.QUEUED_REQUESTS);
    control = new RequestQueue(context, dispatcher, objects, unreadableWork, false, 0);
    starts = new RequestQueue(context, dispatcher, objects, unreadableWork, true, COLD_STARTS);
    statuses = new RequestQueue(context, dispatcher, objects, unreadableWork, true, 0);
    calls = new RequestQueue(context, dispatcher, objects, unreadableWork, true, 0);
    heavyCalls = new RequestQueue(context, dispatcher, objects, unreadableWork, true, 0);
    all = List.of(control, starts, statuses, calls, heavyCalls);
  }

  void add(RequestFrames.Caller caller, List<Request> requests, int bytes) {
    RequestKind kind = RequestKind.of(requests.getFirst());
    RequestQueue queue =
        switch (kind) {
          case START -> starts;
          case STATUS -> statuses;
          case CALL -> queueForCalls(requests);
          case CONTROL -> control;
        };

    boolean full =
        kind == RequestKind.CONTROL
            ? control.bytes() > maxBytes / 4
            : newBytes() > maxBytes && queue.hasWork();
    Budget.Account memory = kind == RequestKind.CONTROL ? controlMemory : newMemory;
    queue.add(
        caller,
        requests,
        bytes,
        full || (queue.bytes() + bytes > ASSURED_BYTES && !memory.hasRoom()));
    charge();
  }

  /** Runs a queue's requests while there is room. */
  void drain(RequestQueue queue) {
    queue.drain();
    charge();
  }

  private long newBytes() {
    return starts.bytes() + statuses.bytes() + calls.bytes() + heavyCalls.bytes();
  }

  private void charge() {
    newMemory.hold(newBytes());
    controlMemory.hold(control.bytes());
  }

  private RequestQueue queueForCalls(List<Request> requests) {
    if (calls.crowded() && requests.size() > SMALL_BATCH) {
      heavySenders.add(requests.getFirst().caller());
    }
    return areHeavy(requests) ? heavyCalls : calls;
  }

  private boolean areHeavy(List<Request> requests) {
    return (requests.size() > SMALL_BATCH && heavySenders.contains(requests.getFirst().caller()))
        || (!heavy.isEmpty() && requests.stream().allMatch(this::isHeavy));
  }

  private boolean isHeavy(Request request) {
    return request instanceof Request.Invoke call && heavy.contains(call.address());
  }

  void tick(long now) {
    String sender = calls.heldUpBy(now);
    if (sender != null) {
      heavySenders.add(sender);
      calls.passOn(heavyCalls, this::areHeavy);
    } else if (!heavyCalls.crowded() && heavyCalls.size() == 0) {
      heavySenders.clear();
    }
    Address heaviest = calls.takeHeaviest();
    if ((heaviest != null && heavy.size() < MAX_HEAVY_OBJECTS && heavy.add(heaviest))
        || heavyCalls.hasWork()) {
      heavyWaitedAt = now;
    } else if (!heavy.isEmpty() && now - heavyWaitedAt > Congestion.LIMIT_MILLIS) {
      heavy.clear();
    }
    all.forEach(queue -> queue.tick(now));
    charge();
  }

  int size() {
    return all.stream().mapToInt(RequestQueue::size).sum();
  }

  /** The longest that any request now queued has waited. */
  long delayMillis(long now) {
    return all.stream().mapToLong(queue -> queue.delayMillis(now)).max().orElseThrow();
  }

  /** Without a flood of calls to a few objects, which is set apart and would swamp any loop. */
  long liveDelayMillis(long now) {
    boolean flooded = !heavy.isEmpty() && heavy.size() <= MOST_FLOODED_OBJECTS;
    long longest = 0;
    for (RequestQueue queue : all) {
      if (!flooded || !queue.equals(heavyCalls)) {
        longest = Math.max(longest, queue.delayMillis(now));
      }
    }
    return longest;
  }

  void close(int nextLeader) {
    all.forEach(queue -> queue.close(nextLeader));
  }
}
