package dev.skald.core.call;

import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Context;
import dev.skald.core.context.Counters;
import dev.skald.core.context.Failure;
import dev.skald.core.context.Troubles;
import dev.skald.core.deploy.Parts;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.routing.Address;
import dev.skald.core.routing.Request;
import dev.skald.core.routing.ResultCode;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Runs a shard's calls to the outside. Every attempt waits for a commit: the first for its mark, so
 * that an unmarked call is known not to have been made, and any other to prove that we still lead.
 */
public final class Calls {
  /** A call is shown as stalled from this many failures. */
  private static final int STALLED_FAILURES = 3;

  private static final long EXPIRED_RECHECK_MILLIS = 60_000;

  /** For a call that may only seem too old, because the clocks disagree. */
  private static final long DOUBTFUL_RECHECK_MILLIS = 1000;

  /** Each look rewrites the call's row, so beyond this many in that time they wait as if old. */
  private static final int MOST_DOUBTFUL = 2048;

  private static final long DEADLINE_CHECK_MILLIS = 200;

  /** The most calls to one service that a round looks at. */
  private static final int CHOICES_PER_ROUND = 1024;

  /** Hears what becomes of calls, in the batch that records it. */
  public interface Listener {
    void applied(String service, Call call, byte[] result);

    void refused(String service, Call call, String reason);

    void stalled(Call call, String reason);

    /** When the saga whose step this is will drop it. */
    long deadline(Call step);
  }

  private final Context context;
  private final Map<String, ServiceQueue> queues = new LinkedHashMap<>();
  private final Map<String, Keeper> keepers = new LinkedHashMap<>();
  private final Set<Flight> flights = new LinkedHashSet<>();
  private final ArrayDeque<Flight> ended = new ArrayDeque<>();

  /** Answers for actions' continuations. An action may ask for one from any thread. */
  private final Queue<Runnable> answers = new ConcurrentLinkedQueue<>();

  private final KeyAges ages;
  private final long openedAt;
  private long nextDeadlineCheck;
  private long doubtfulSince;
  private int doubtful;

  public Calls(Context context) {
    this.context = context;
    ages = new KeyAges(context);
    openedAt = nextDeadlineCheck = doubtfulSince = context.loop.millis();
    context.rows.forEachKey(Table.SERVICE, key -> queue(key.from(1).string()));
  }

  private ServiceQueue queue(String service) {
    return queues.computeIfAbsent(service, name -> new ServiceQueue(context, name));
  }

  /** Queues a call, and returns the ticket that {@link #drop} needs. */
  public long add(String service, Call call) {
    return queue(service).add(call);
  }

  /** Removes a call if it was certainly never made, and says whether it did. */
  public boolean drop(String service, long ticket, StepKey key) {
    ServiceQueue queue = queue(service);
    Key row = ServiceQueue.keyOf(queue.fresh, ticket, key);
    boolean unmarked = context.rows.get(row, Call::read) != null;
    if (unmarked) {
      queue.remove(queue.fresh, row);
    }
    return unmarked;
  }

  /** Whether the service is far enough ahead for a saga with that deadline to start. */
  public boolean admits(String service, Address saga, long deadlineMillis) {
    return queue(service).admits(saga.hash(), deadlineMillis);
  }

  /** Takes another shard's request for permits to call a service whose keeper is here. */
  public void receivePermitRequest(int node, Input frame) {
    int shard = frame.i32();
    String name = frame.string();
    ServiceModel model = context.env.catalog().service(name);
    if (model != null && context.shard.holds(Keeper.hashOf(name))) {
      keepers
          .computeIfAbsent(name, unused -> new Keeper(context, model.service(), openedAt))
          .receive(node, shard, frame);
    } else {
      // The sender has not heard of a split.
      context.loop.send(node, context.env.atlas().about(context.shard.id()).toFrame());
    }
  }

  public void receivePermit(Input frame) {
    ServiceQueue queue = queues.get(frame.string());
    if (queue != null && queue.permits != null) {
      queue.permits.receive(frame);
    }
  }

  /** Some work has been held up for that long, so its calls may be about to come all at once. */
  public void stalled(long millis) {
    queues.values().forEach(queue -> queue.stalled(millis));
  }

  /** Work has been held up by a failure, and there is no telling how much. */
  public void outage() {
    queues.values().forEach(ServiceQueue::outage);
  }

  /** The shard is behind with sagas' starts, so their calls are still to come. */
  public void startsWait() {
    queues.values().forEach(ServiceQueue::startsWait);
  }

  /** Marks the calls that may go now. They are made once the batch commits. */
  public void dispatch(Listener listener) {
    for (ServiceQueue queue : queues.values()) {
      queue.advance();
      for (int i = 0; i < CHOICES_PER_ROUND && context.hasRoom(); i++) {
        ServiceQueue.Choice choice = queue.next();
        if (choice == null) {
          break;
        }
        mark(queue, choice, listener);
      }
      queue.askForPermits();
    }
    keepers.values().forEach(Keeper::deal);
  }

  private void mark(ServiceQueue queue, ServiceQueue.Choice choice, Listener listener) {
    DueQueue from = choice.from();
    Key queued = choice.key();
    Call before = context.rows.require(queued, Call::read);
    long margin = before.purpose() == Call.Purpose.STEP ? queue.marginMillis(choice) : 0;
    if (margin > 0 && listener.deadline(before) - context.passed() < margin) {
      queue.passOver(queued);
      return;
    }
    queue.remove(from, queued);
    if (before.firstAt() != 0 && ages.most(before) >= oldestKeyMillis(queue)) {
      String reason =
          "its outcome is unknown, and "
              + queue.name
              + " may soon forget its key: look it up there, and resolve it";
      requeue(
          queue,
          before,
          Math.max(before.failures() + 1, STALLED_FAILURES),
          recheckMillis(queue, before),
          reason,
          listener);
      return;
    }
    Call call = before.firstAt() == 0 ? ages.begin(before) : ages.correct(before);
    // A stalled call keeps its row, which its trouble points to.
    Key row =
        from == queue.marked
            ? queued
            : ServiceQueue.keyOf(queue.marked, context.passed(), call.key());
    queue.marked.addTaken(row, call);
    queue.changed(before, call);
    queue.began(choice.kind());
    Flight flight =
        new Flight(context, queue, row, call, from == queue.marked, ended::add, answers::add);
    flights.add(flight);
    context.counters.add(Counters.Count.ATTEMPTS, 1);
    context.afterCommit(flight::launch);
  }

  /** The age from which a call is no longer repeated. */
  private long oldestKeyMillis(ServiceQueue queue) {
    ServiceModel model = context.env.catalog().service(queue.name);
    return model == null ? Long.MAX_VALUE : model.service().keyLifetime().toMillis() / 10 * 9;
  }

  /** When to look again at a call that seems too old. */
  private long recheckMillis(ServiceQueue queue, Call call) {
    long now = context.loop.millis();
    if (now - doubtfulSince >= DOUBTFUL_RECHECK_MILLIS) {
      doubtfulSince = now;
      doubtful = 0;
    }
    return ages.least(call) < oldestKeyMillis(queue) && doubtful++ < MOST_DOUBTFUL
        ? DOUBTFUL_RECHECK_MILLIS
        : EXPIRED_RECHECK_MILLIS;
  }

  /** Gives attempts their answers and records how they have ended, while the batch has room. */
  public void settle(Listener listener) {
    while ((!ended.isEmpty() || !answers.isEmpty()) && context.hasRoom()) {
      if (ended.isEmpty()) {
        answers.remove().run();
        continue;
      }
      Flight flight = ended.remove();
      ServiceQueue queue = flight.queue;
      Call call = flight.call;
      Flight.Ending ending = flight.ending();
      boolean settled = ending.result() != null || ending.refused();
      flights.remove(flight);
      queue.ended(flight, settled);
      queue.marked.remove(flight.row);
      if (settled) {
        conclude(queue, call, ending.result(), ending.reason(), listener);
      } else {
        context.counters.add(Counters.Count.FAILED_ATTEMPTS, 1);
        long delay =
            Math.max(ending.waitMillis(), context.backOff(call.failures() + 1, flight.policy()));
        requeue(queue, call, call.failures() + 1, delay, ending.reason(), listener);
      }
    }
  }

  private void conclude(
      ServiceQueue queue, Call call, byte @Nullable [] result, String reason, Listener listener) {
    queue.changed(call, null);
    ages.end(call);
    if (call.failures() >= STALLED_FAILURES) {
      context.troubles.clear(call.owner(), Troubles.Kind.CALL, call.idempotencyKey());
    }
    if (result != null) {
      listener.applied(queue.name, call, result);
    } else {
      listener.refused(queue.name, call, reason);
    }
  }

  private void requeue(
      ServiceQueue queue,
      Call before,
      int failures,
      long delayMillis,
      String reason,
      Listener listener) {
    Call call = before.with(ages.correct(before).firstAt(), failures);
    Key row = ServiceQueue.keyOf(queue.marked, context.after(delayMillis), call.key());
    queue.marked.add(row, call);
    queue.changed(before, call);
    if (failures >= STALLED_FAILURES) {
      String why =
          (call.purpose() == Call.Purpose.UNDO ? "undo of " : "") + call.action() + ": " + reason;
      context.troubles.report(
          call.owner(), Troubles.Kind.CALL, call.idempotencyKey(), why, failures, row.bytes());
      listener.stalled(call, why);
    }
  }

  /** Makes a stalled call due now. */
  public void retry(Troubles.Trouble trouble) {
    Key row = new Key(trouble.work());
    DueQueue marked = queue(row.from(1).string()).marked;
    if (!marked.isTaken(row)) {
      Call call = context.rows.require(row, Call::read);
      Key sooner = ServiceQueue.keyOf(marked, context.passed(), call.key());
      marked.remove(row);
      marked.add(sooner, call);
      context.troubles.report(
          call.owner(),
          Troubles.Kind.CALL,
          trouble.name(),
          trouble.reason(),
          trouble.failures(),
          sooner.bytes());
    }
  }

  private record Resolution(boolean applied, @Nullable JsonNode result) {}

  private static final Codec<Resolution> RESOLUTION = Codec.of(Resolution.class);

  /** Settles a stalled call on an operator's word. */
  public void resolve(Address owner, String idempotencyKey, byte[] body, Listener listener)
      throws Failure {
    Troubles.Trouble trouble = context.troubles.find(owner, Troubles.Kind.CALL, idempotencyKey);
    if (trouble == null) {
      throw new Failure(ResultCode.NOT_FOUND, owner + " has no stalled call with that key");
    }
    Key row = new Key(trouble.work());
    ServiceQueue queue = queue(row.from(1).string());
    Call call = context.rows.require(row, Call::read);
    if (queue.marked.isTaken(row)) {
      throw new Failure(
          ResultCode.CONFLICT, "an attempt at that call is under way; try again when it has ended");
    }
    Resolution word = context.user.parse(owner, RESOLUTION, body, Request.MAX_BODY).value();
    byte[] result = null;
    if (word.applied() && call.purpose() == Call.Purpose.UNDO) {
      result = Bytes.EMPTY;
    } else if (word.applied()) {
      Codec<Object> codec = Flight.actionOf(context, queue.name, call).resultCodec();
      result = context.user.parse(owner, codec, Json.write(word.result()), Call.MAX_RESULT).json();
    } else if (!call.mayBeRefused()) {
      throw new Failure(
          ResultCode.CONFLICT,
          "that call must be applied: retry it, or apply it at the service and resolve it as applied");
    }
    queue.marked.remove(row);
    conclude(queue, call, result, "an operator found that it was not applied", listener);
  }

  /** Names the code that the call in this row needs. */
  public void partsNeeded(Key row, Consumer<String> needed) {
    Call call = context.rows.require(row, Call::read);
    needed.accept(Parts.action(row.from(1).string(), call.action()));
    if (call.replyTo() != null) {
      needed.accept(Parts.handler(call.replyTo().object().type(), call.replyTo().handler()));
    }
  }

  public int inFlight() {
    return queues.values().stream().mapToInt(ServiceQueue::inFlight).sum();
  }

  public boolean pacing() {
    return queues.values().stream().anyMatch(ServiceQueue::paced);
  }

  public long nextDue() {
    return queues.values().stream().mapToLong(ServiceQueue::nextDue).min().orElse(Long.MAX_VALUE);
  }

  public void tick() {
    long now = context.loop.millis();
    if (now >= nextDeadlineCheck) {
      nextDeadlineCheck = now + DEADLINE_CHECK_MILLIS;
      flights.forEach(flight -> flight.checkDeadline(now));
      queues.values().forEach(ServiceQueue::tick);
      keepers.values().forEach(Keeper::tick);
    }
  }
}
