package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.metrics.Counters;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.request.AnswerGuard;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.routing.Share;
import dev.skald.core.routing.Shares;
import dev.skald.core.scheduler.Congestion;
import dev.skald.core.state.Key;
import dev.skald.core.state.Prefetch;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.state.UnreadableRowException;
import dev.skald.core.usercode.Failure;
import dev.skald.core.watch.Watchers;
import dev.skald.model.catalog.Address;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Clients' requests of one kind, waiting for their turn. While the queue is congested it takes only
 * what it can serve promptly. A newcomer then takes the place of a request whose token or key has
 * lately had more, or else is refused. Such a refusal depends on no state, so it costs no turn and
 * waits for no commit.
 */
final class RequestQueue {

  /** A gateway that has been asked to refuse requests tries again at least this often. */
  private static final long LONGEST_HOLD_MILLIS = 100;

  /**
   * Once the queue has no room, the senders that have had most wait no longer than this, and nobody
   * joins it who would.
   */
  private static final long CROWDED_LIMIT_MILLIS = 500;

  private static final int SMALLEST_FLOOD = 200;

  private static final Response SLOW =
      Response.problem(
          ResultCode.BUSY, "too many calls are waiting for a slow handler or a due schedule");
  private static final Response BEHIND =
      Response.problem(
          ResultCode.BUSY, "an earlier call of the batch to this object was not handled");

  private static final Response INTERRUPTED =
      Response.problem(ResultCode.BUSY, "the shard's leader changed before this call's turn");

  /** One gateway's requests, handled in order and answered together. */
  private final class Group {
    final RequestFrames.Caller caller;
    final List<Request> requests;
    final Response[] responses;
    final int bytes;

    /** Whether it is made of calls that the gateway can't send again. */
    final boolean callsWithoutKeys;

    final long arrivedAt = context.loop.millis();

    Shares.@Nullable Place<Group> place;
    Prefetch rows = Prefetch.NONE;
    int placeInBegun = -1;
    long begunAt;
    int next;
    int answered;
    long answerBytes;

    /** Whether one of its requests is being run. It stays true if that thread is abandoned. */
    boolean inTurn;

    /** How many of the answers so far rest on nothing that has yet to commit. */
    int committed;

    /** By object, the first call that has to be repeated. Later ones must not pass it. */
    @Nullable Map<Address, Integer> blocked;

    Group(RequestFrames.Caller caller, List<Request> requests, int bytes) {
      this.caller = caller;
      this.requests = requests;
      this.bytes = bytes;
      responses = new Response[requests.size()];
      callsWithoutKeys = areCallsWithoutKeys(requests);
    }

    private static boolean areCallsWithoutKeys(List<Request> requests) {
      boolean any = false;
      for (Request request : requests) {
        if (!(request instanceof Request.Invoke call)) {
          return false;
        }
        any |= !call.repeatable();
      }
      return any;
    }

    void answer(int position, Response made) {
      Response response = AnswerGuard.fitted(requests.get(position), made, answerBytes);
      responses[position] = response;
      answerBytes += response.body().length;
      context.batch.addAnswer(response.body().length);
      if (callsWithoutKeys) {
        context.afterCommit(() -> committed++);
      }
      if (++answered == responses.length) {
        context.afterCommit(this::send);
      }
    }

    /** It stays with the queue that took it, to be interrupted, even if another runs it. */
    void begin() {
      begunAt = context.loop.millis();
      placeInBegun = begun.size();
      begun.add(this);
      leavePlace();
    }

    /** From now on, no newcomer can push it out. */
    void leavePlace() {
      if (place != null) {
        place.holder = null;
      }
    }

    void block(Address object, int position) {
      blocked = blocked == null ? new HashMap<>() : blocked;
      blocked.merge(object, position, Math::min);
    }

    boolean isBlocked(@Nullable Address object, int position) {
      return blocked != null && blocked.getOrDefault(object, position) < position;
    }

    /**
     * The leadership has ended. A call is answered as its turn runs, so once every answer so far
     * has committed, as before a split, a move or a hand-over, the other calls are known not to
     * have run.
     */
    void interrupt() {
      if (callsWithoutKeys && committed == answered && !inTurn) {
        send(Arrays.stream(responses).map(each -> each == null ? INTERRUPTED : each).toList());
      } else {
        caller.unknown(context.loop);
      }
    }

    private void send() {
      Group last = begun.removeLast();
      if (placeInBegun < begun.size()) {
        begun.set(placeInBegun, last);
        last.placeInBegun = placeInBegun;
      }
      send(Arrays.asList(responses));
    }

    private void send(List<Response> all) {
      if (context.cutWait.lasts()) {
        long bytes = all.stream().mapToLong(each -> each.body().length).sum();
        context.cutWait.keep(bytes, () -> caller.answer(context.loop, all));
      } else {
        caller.answer(context.loop, all);
      }
    }
  }

  private final Context context;
  private final Congestion congestion;
  private final boolean sheds;

  private final Dispatcher dispatcher;
  private final ObjectEngine objects;
  private final UnreadableWork unreadableWork;
  private final HeaviestObject heaviest = new HeaviestObject();
  private final ArrayDeque<Group> waiting = new ArrayDeque<>();

  /** The groups that have begun and are yet to be answered, in no order. */
  private final List<Group> begun = new ArrayList<>();

  private long waitingBytes;
  private int waitingRequests;

  /** What has been admitted, for as long as the queue has lately had no room. */
  private final Shares<Group> shares = new Shares<>();

  private boolean sharing;
  private long crowdedAt;

  /**
   * A queue that never {@code sheds} takes all that it is given, however long that must wait. Its
   * first {@code warmUp} requests are not taken to show how fast it can serve.
   */
  RequestQueue(
      Context context,
      Dispatcher dispatcher,
      ObjectEngine objects,
      UnreadableWork unreadableWork,
      boolean sheds,
      int warmUp) {
    this.unreadableWork = unreadableWork;
    this.objects = objects;
    this.context = context;
    this.dispatcher = dispatcher;
    this.sheds = sheds;
    congestion = new Congestion(context.loop.millis(), warmUp, SMALLEST_FLOOD);
  }

  /** If memory is {@code full}, the group can only take the place of one that is as large. */
  void add(RequestFrames.Caller caller, List<Request> requests, int bytes, boolean full) {
    Group group = new Group(caller, requests, bytes + 128 * requests.size());
    long excess =
        sheds ? congestion.excessMillis(waitingRequests, delayMillis(group.arrivedAt)) : 0;
    if (excess == 0 && !full) {
      enqueue(group);
      if (sharing) {
        givePlace(group);
      }
      return;
    }
    crowdedAt = group.arrivedAt;
    if (!sharing) {
      sharing = true;
      waiting.stream().filter(each -> each.place == null).forEach(this::givePlace);
    }
    Share share = Share.of(requests, context.catalog);
    Shares.Place<Group> place = shares.owedTo(share, requests.size());
    Group displaced = place == null ? null : place.holder;
    boolean fits =
        displaced == null
            ? !full && excess <= CROWDED_LIMIT_MILLIS
            : !full || displaced.bytes >= group.bytes;
    if (place == null || !fits) {
      turnAway(group, excess, shares.owesNothingTo(share.token()));
      return;
    }
    shares.take(place, requests.size());
    if (displaced != null) {
      waiting.removeLastOccurrence(displaced);
      withdraw(displaced);
    }
    enqueue(group);
  }

  private void enqueue(Group group) {
    group.rows = context.prefetch(group.requests, this::listRows);
    append(group);
  }

  private void append(Group group) {
    waiting.add(group);
    waitingBytes += group.bytes;
    waitingRequests += group.requests.size() - group.next;
  }

  /** The token of a group that has by itself kept all others waiting too long, if there is one. */
  @Nullable String heldUpBy(long now) {
    Group first = waiting.peek();
    return first != null && first.next > 0 && now - first.begunAt > Congestion.TARGET_MILLIS
        ? first.requests.getFirst().caller()
        : null;
  }

  /** Gives {@code other} the groups that pass the test, in order, even if one has begun. */
  void passOn(RequestQueue other, Predicate<List<Request>> test) {
    for (int left = waiting.size(); left > 0; left--) {
      Group group = waiting.remove();
      waitingBytes -= group.bytes;
      waitingRequests -= group.requests.size() - group.next;
      if (test.test(group.requests)) {
        group.leavePlace();
        group.place = null;
        other.append(group);
      } else {
        append(group);
      }
    }
  }

  private void givePlace(Group group) {
    Share share = Share.of(group.requests, context.catalog);
    group.place = shares.add(share, group.requests.size(), group.arrivedAt);
    group.place.holder = group.next == 0 ? group : null;
  }

  /** Refuses a group that has been taken out of the queue before it began. */
  private void withdraw(Group group) {
    group.leavePlace();
    waitingBytes -= group.bytes;
    waitingRequests -= group.requests.size();
    turnAway(group, 0, false);
  }

  /** Its gateway refuses the like of it, until the queue has drained to half of its target. */
  private void turnAway(Group group, long excessMillis, boolean wholeToken) {
    context.counters.add(Counters.Count.REFUSED_AS_BUSY, group.requests.size());
    long millis = excessMillis == 0 ? 0 : excessMillis + Congestion.TARGET_MILLIS / 2;
    group.caller.crowded(
        context.loop, new RequestFrames.Hold(Math.min(millis, LONGEST_HOLD_MILLIS), wholeToken));
  }

  private void listRows(List<Request> requests, Consumer<Key> needed) {
    for (Request request : requests) {
      switch (request) {
        case Request.Invoke call -> ObjectEngine.listRows(call, needed);
        case Request.Read read -> needed.accept(Key.of(Table.OBJECT.key(read.address())));
        case Request.Start start -> context.names.listRow(start.address(), needed);
        case Request.Inspect inspect when !dispatcher.isResident(inspect.address()) ->
            needed.accept(Key.of(Table.SAGA.key(inspect.address())));
        case Request.Watch watch -> needed.accept(Watchers.rowOf(watch));
        case Request.Signal signal -> dispatcher.listRows(signal.address(), needed);
        default -> {}
      }
    }
  }

  /** How long the oldest request has waited. */
  long delayMillis(long now) {
    return waiting.isEmpty() ? 0 : now - waiting.element().arrivedAt;
  }

  /** Measures the delay, and refuses what has waited so long that its caller will soon give up. */
  void tick(long now) {
    congestion.observe(now, delayMillis(now));
    sharing &= now - crowdedAt < Shares.MEMORY_MILLIS;
    shares.forgetOld(now);
    for (Iterator<Group> each = waiting.iterator(); sheds && each.hasNext(); ) {
      Group group = each.next();
      long waited = now - group.arrivedAt;
      if (waited <= (sharing ? CROWDED_LIMIT_MILLIS : Congestion.LIMIT_MILLIS)) {
        return;
      }
      if (group.next == 0 && (waited > Congestion.LIMIT_MILLIS || !isOwedAPlace(group))) {
        each.remove();
        withdraw(group);
      }
    }
  }

  private boolean isOwedAPlace(Group group) {
    return shares.owedTo(Share.of(group.requests, context.catalog), 0) != null;
  }

  boolean hasWork() {
    return !waiting.isEmpty() && (waiting.element().rows.done() || promoteReadyGroup());
  }

  /**
   * Lets a group pass those whose rows are still being read, unless it says that it follows one.
   */
  private boolean promoteReadyGroup() {
    for (Iterator<Group> each = waiting.iterator(); each.hasNext(); ) {
      Group group = each.next();
      if (group.rows.done() && group.requests.stream().noneMatch(RequestQueue::followsAnother)) {
        each.remove();
        waiting.addFirst(group);
        return true;
      }
    }
    return false;
  }

  private static boolean followsAnother(Request request) {
    return request instanceof Request.Invoke call && !call.after().isEmpty();
  }

  /** Runs requests while there is room. */
  void drain() {
    while (hasWork() && context.hasRoom()) {
      Group group = waiting.element();
      if (group.next == 0) {
        group.begin();
      }
      if (group.next % Rows.READ_AHEAD == 0 && group.requests.size() > 1) {
        int end = Math.min(group.next + Rows.READ_AHEAD, group.requests.size());
        dispatcher.prepare(group.requests.subList(group.next, end));
      }

      take(group, group.next++);
      waitingRequests--;
      congestion.served(1);
      if (group.next == group.requests.size()) {
        waiting.remove();
        waitingBytes -= group.bytes;
      }
    }
  }

  private void take(Group group, int position) {
    if (!(group.requests.get(position) instanceof Request.Invoke call)) {
      run(group, position);
    } else if (objects.mustQueue(call)) {
      waitInLine(group, position, call);
    } else if (congestion.holdsUp(context.slice.millis() - group.arrivedAt)) {
      long began = context.loop.nanos();
      run(group, position);
      heaviest.charge(call.address(), context.loop.nanos() - began);
    } else {
      run(group, position);
    }
  }

  private void waitInLine(Group group, int position, Request.Invoke call) {
    objects.enqueue(call, () -> run(group, position), () -> refuse(group, position, call));
  }

  /** An object whose calls have lately taken most of the time for which others were held up. */
  @Nullable Address takeHeaviest() {
    return heaviest.take();
  }

  private void refuse(Group group, int position, Request.Invoke call) {
    context.counters.add(Counters.Count.REFUSED_AS_BUSY, 1);
    group.block(call.address(), position);
    group.answer(position, SLOW);
  }

  private void run(Group group, int position) {
    Request request = group.requests.get(position);
    Address address = request instanceof Request.Addressed to ? to.address() : null;
    if (group.answerBytes > context.batch.maxAnswerBytes || group.isBlocked(address, position)) {
      group.answer(
          position, group.answerBytes > context.batch.maxAnswerBytes ? Response.CROWDED : BEHIND);
      return;
    }
    group.inTurn = true;
    try {
      dispatch(group, position, address);
    } catch (Failure failure) {
      ResultCode code = failure.code();
      if (code == ResultCode.BUSY
          && request instanceof Request.Invoke call
          && objects.mustQueue(call)) {
        waitInLine(group, position, call); // It has queued a slow firing, which must come first.
        return;
      }
      // Any copy of a group may be followed by another, in which this request gets through.
      boolean mayYetRun =
          code.isTransient() || (request.repeatable() && !request.isSettledBy(code));
      if (address != null && mayYetRun) {
        group.block(address, position);
        context.counters.add(Counters.Count.REFUSED_AS_BUSY, code == ResultCode.BUSY ? 1 : 0);
      }
      group.answer(position, failure.toResponse());
    } finally {
      group.inTurn = false;
    }
  }

  /** A request that meets an unreadable row or a bug fails by itself, if it has changed nothing. */
  private void dispatch(Group group, int position, @Nullable Address address) throws Failure {
    Request request = group.requests.get(position);
    try {
      dispatcher.run(request, group.caller.id(), response -> group.answer(position, response));
    } catch (UnreadableRowException unreadable) {
      if (address != null && unreadable.isOwnRowOf(address)) {
        unreadableWork.report(address, unreadable);
      } else if (!request.writes()) {
        unreadableWork.report(unreadable);
      } else {
        throw unreadable;
      }
      throw new Failure(ResultCode.FAILED, "it needs a row that can't be read");
    } catch (RuntimeException bug) {
      if (request.writes() || group.responses[position] != null) {
        throw bug;
      }
      group.answer(position, AnswerGuard.failed(bug));
    }
  }

  /** Whether it has lately had no room. */
  boolean crowded() {
    return sharing;
  }

  long bytes() {
    return waitingBytes;
  }

  int size() {
    return waiting.size();
  }

  /** Tells every caller that the leadership has ended. */
  void close(int leader) {
    begun.forEach(Group::interrupt);
    waiting.stream()
        .filter(group -> group.placeInBegun < 0)
        .forEach(group -> group.caller.notLeader(context.loop, leader, ""));
  }
}
