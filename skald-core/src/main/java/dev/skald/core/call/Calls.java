package dev.skald.core.call;

import dev.skald.core.call.pacing.PermitAccount;
import dev.skald.core.call.pacing.PermitServer;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Context;
import dev.skald.core.lease.Lease;
import dev.skald.core.metrics.Counters;
import dev.skald.core.pace.ServicePace;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's calls to the outside. Every attempt waits for a commit: the first for its mark, so
 * that an unmarked call is known not to have been made, and any other to prove that we still lead.
 */
public final class Calls implements CallIntake {
  private static final long DEADLINE_CHECK_MILLIS = 200;
  private static final int MOST_WARMED = 32;

  /** Hears what becomes of calls, in the batch that records it. */
  public interface Listener {
    void applied(String service, Call call, byte[] result);

    void refused(String service, Call call, String reason);

    /** The call has made its last attempt. An operator may still settle it. */
    void gaveUp(String service, Call call, String reason);

    /** The call is listed as stalled for that reason or, if it is empty, no longer listed. */
    void stalled(Call call, String reason);

    /** A step has failed only for want of another build. */
    void needsAnotherBuild(Call step, long nextAttempt);

    /** A step is known not to have been made, so {@link #drop} works again, with this ticket. */
    void unsent(Call step, long ticket);

    /** When the saga whose step this is will drop it. */
    long deadline(Call step);

    boolean isBeingUndone(Call step);

    /** Whether it is a read that its saga has gone on without. */
    boolean isAbandoned(Call call);

    /** These calls are about to end, so their owners may be drawn into the processor's cache. */
    default void warm(List<Call> calls) {}

    /** An operator has recorded that of the call. What follows from it is told next. */
    void resolved(Call call, String finding);
  }

  /**
   * One service's calls on this shard.
   *
   * @param unsettled those in flight, waiting or parked
   * @param waitedMillis the longest that a call which is due has been kept waiting
   */
  public record ServiceLevels(String service, int unsettled, int inFlight, long waitedMillis) {}

  /** What a call in flight has to do in a turn. */
  record Task(InFlightCall flight, Runnable work) {}

  private final Context context;
  private final Map<String, Throttle> services = new HashMap<>();
  private final List<Throttle> throttles = new ArrayList<>();
  private final Map<String, PermitServer> permitServers = new LinkedHashMap<>();
  private final List<InFlightCall> flights = new ArrayList<>();
  private final ArrayDeque<InFlightCall> ended = new ArrayDeque<>();

  /** The attempts whose ends have been recorded in a batch that is still to commit. */
  private final ArrayDeque<InFlightCall> settling = new ArrayDeque<>();

  /** An action may cause one from any thread. */
  private Queue<Task> tasks = new ConcurrentLinkedQueue<>();

  /** Those of {@link #flights} that go on after this leader. */
  private Set<InFlightCall> handedOver = Set.of();

  private InFlightCall.Home home;
  private final ResidentCalls resident;

  /** The resident calls up to this number are an earlier leader's. */
  private final long lastInherited;

  private boolean anyInherited;

  private final WindDown windDown = new WindDown();

  /** Whether the change that it winds down for lets it pass answers on to its successor. */
  private boolean passesOn;

  /** The attempts whose answers go to the halves of a split that is about to be made. */
  private final Set<InFlightCall> passedInSplit = new HashSet<>();

  private AnswersAwaited awaited = new AnswersAwaited();
  private final FailedLogins failedLogins = new FailedLogins();
  private final KeyAges ages;
  private final Outcomes outcomes;
  private final RunnerInquiries inquiries;
  private final Resolutions resolutions;
  private final AttemptGate gate;
  private long nextDeadlineCheck;

  /** The last reading of the loop's clock. */
  private long ranAt;

  public Calls(Context context) {
    this.context = context;
    resident = context.resident(Resident.Kind.CALLS, ResidentCalls::new);
    home = new InFlightCall.Home(context, ended::add, tasks::add);
    lastInherited = resident.lastNumber();
    anyInherited = !resident.isEmpty();
    ages = new KeyAges(context);
    outcomes = new Outcomes(context, ages, this);
    gate = new AttemptGate(context, ages, outcomes, new LateSteps());
    inquiries = new RunnerInquiries(context);
    resolutions = new Resolutions(context, ages, outcomes, inquiries, this::withoutMark);
    nextDeadlineCheck = ranAt = context.loop.millis();
    context.rows.forEachKey(Table.SERVICE, key -> service(key.from(1).string()));
    resident.all().forEach(slot -> service(slot.service));
    context.rows.forEachKey(Table.PERMITS, key -> permitServer(PermitAccount.serviceOf(key)));
    context.beforeSplit(this::spillForSplit);
  }

  /** It runs at the end of each batch from the first that prepares the split. */
  private void spillForSplit() {
    if (passesOnInSplit()) {
      long now = context.loop.millis();
      for (InFlightCall flight : flights.stream().filter(InFlightCall::canBePassedOn).toList()) {
        passedInSplit.add(flight);
        long began = flight.launched() ? flight.launchedAt() : now;
        long left = Math.max(0, began + flight.timeout() - now) + AnswersOwed.MARGIN_MILLIS;
        flight.calls().spill(flight.slot(), context.passed() + left);
      }
    }
    spillWhile(oldest -> true);
  }

  public boolean passesOnInSplit() {
    return context.rows.writes(Format.V7);
  }

  /** Null if this build has no such service, or another shard has its server. */
  private @Nullable PermitServer permitServer(String name) {
    ServiceModel model = context.env.catalog().service(name);
    return model == null || !context.shard.holds(Lease.hashOfServer(name))
        ? null
        : permitServers.computeIfAbsent(name, unused -> new PermitServer(context, model.service()));
  }

  private void spillWhile(Predicate<Slot> oldestSpills) {
    while (!resident.isEmpty() && oldestSpills.test(resident.oldest())) {
      Slot oldest = resident.oldest();
      service(oldest.service).spill(oldest);
    }
    anyInherited = !resident.isEmpty() && resident.oldest().number <= lastInherited;
  }

  /** An earlier leader's attempt is repeated from a row, as one that has failed is. */
  private boolean mustSpill(Slot oldest) {
    return resident.bytes() > context.mostResidentBytes
        || (oldest.number <= lastInherited && context.hasRoom() && !awaited.any(ranAt));
  }

  private Throttle service(String name) {
    Throttle throttle = services.get(name);
    if (throttle == null) {
      throttle = new Throttle(context, name, resident);
      services.put(name, throttle);
      throttles.add(throttle);
    }
    return throttle;
  }

  @Override
  public long add(String service, Call call, long since) {
    return addLate(service, call, since, 0);
  }

  @Override
  public long addLate(String service, Call call, long since, long lateMillis) {
    return service(service).add(call, Math.max(0, context.now() - since), lateMillis, ranAt);
  }

  @Override
  public long lateMillis(String service, long tookMillis) {
    Throttle throttle = tookMillis > ServicePace.HOLD_UP_MILLIS ? services.get(service) : null;
    return throttle == null ? 0 : throttle.lateMillis(tookMillis);
  }

  @Override
  public void noteRead(String service, Call read, boolean optional) {
    service(service).admission.noteRead(read, optional);
  }

  private void noticePause() {
    long now = context.loop.millis();
    if (now - ranAt > ServicePace.HOLD_UP_MILLIS) {
      throttles.forEach(throttle -> throttle.pacer.heldUp(now - ranAt, now));
    }
    ranAt = now;
  }

  @Override
  public boolean drop(String service, long ticket, StepKey key) {
    ServiceQueue calls = service(service).calls;
    Slot slot = calls.findUnsent(ticket, key);
    if (slot != null) {
      CallState.Transition.DROP.requireFrom(CallState.of(slot.call.stats()));
      calls.remove(slot);
      outcomes.forget(slot.call, Outcomes.isListed(slot.queue, slot.call));
    }
    return slot != null;
  }

  @Override
  public boolean admits(String service, @Nullable String action, int saga, long deadlineMillis) {
    Throttle throttle = services.get(service);
    if (throttle == null || throttle.admits(action, saga, deadlineMillis)) {
      return true;
    }
    throttle.refused(saga);
    return false;
  }

  @Override
  public boolean allAdmit(int saga, long deadlineMillis) {
    for (Throttle throttle : throttles) {
      if (!throttle.admits(null, saga, deadlineMillis)) {
        return false;
      }
    }
    return true;
  }

  /** Takes a node's request for permits to call a service whose permit server is here. */
  public void receivePermitRequest(int node, Input frame) {
    int shard = frame.i32();
    PermitServer server = permitServer(frame.string());
    if (server != null) {
      server.receive(node, shard, frame);
    } else {
      // The sender has not heard of a split.
      context.loop.send(node, context.env.clusterMap().about(context.shard.id()).toFrame());
    }
  }

  public void receiveRunnerAnswer(int node, Input frame) {
    inquiries.receive(node, frame);
  }

  /** Marks the calls that may go now. They are made once the batch commits. */
  public void dispatch(Listener listener) {
    noticePause();
    boolean any = false;
    for (int i = 0; i < throttles.size(); i++) {
      any |= throttles.get(i).advance(listener, ranAt);
      lookAhead(throttles.get(i));
    }
    if (any) {
      markInTurns(listener);
    }
    if (!permitServers.isEmpty()) {
      permitServers.values().forEach(PermitServer::deal);
    }
    if (anyInherited || resident.bytes() > context.mostResidentBytes) {
      spillWhile(this::mustSpill);
    }
  }

  /** Builds the requests of calls that must wait, since they may be for another address. */
  private void lookAhead(Throttle throttle) {
    while (!throttle.unseen.isEmpty() && context.hasRoom()) {
      Call call = throttle.unseen.removeLast();
      ActionCode code = throttle.calls.codeOf(call.with(call.stats().begun(context.now())));
      if (code.isOneRequest()) {
        InFlightCall flight = new HttpAttempt(home, throttle.rehearsalOf(call), code, ranAt, 0);
        flight.prepare();
        flight.discard();
        String target = flight.target();
        if (target != null) {
          throttle.aim(flight, target, ranAt);
        }
      }
    }
    throttle.unseen.clear();
  }

  private void markInTurns(Listener listener) {
    // Giving up on a call can run a callback, which may call a service that has had no calls yet.
    int advanced = throttles.size();
    for (boolean any = true; any; ) {
      any = false;
      for (int i = 0; i < advanced; i++) {
        Throttle throttle = throttles.get(i);
        Throttle.Choice choice = next(throttle);
        if (choice != null) {
          mark(choice, listener);
          any = true;
        }
      }
    }
    for (int i = 0; i < advanced; i++) {
      throttles.get(i).askForPermits();
    }
  }

  private Throttle.@Nullable Choice next(Throttle throttle) {
    if (!windDown.holds(throttle, ranAt)) {
      return throttle.next(ranAt);
    }
    // More would spill those in flight, whose answers could then not be passed on.
    return passesOn && resident.bytes() < context.mostResidentBytes / 2
        ? throttle.nextNew(call -> throttle.calls.codeOf(call).isOneRequest(), ranAt)
        : null;
  }

  private void mark(Throttle.Choice choice, Listener listener) {
    Throttle throttle = choice.throttle();
    ServiceQueue calls = throttle.calls;
    Call call = choice.call();
    if (gate.stops(choice, listener)) {
      return;
    }
    ActionCode code = calls.codeOf(call.with(call.stats().begun(ages.dateOfAttempt(call))));
    long keyMillis = ages.millisLeft(calls, call);
    InFlightCall flight =
        code.isOneRequest()
            ? new HttpAttempt(home, choice, code, ranAt, keyMillis)
            : new CodeAttempt(home, choice, code, ranAt, keyMillis, failedLogins);
    flight.prepare();
    if (gate.stops(choice, flight, ranAt, listener)) {
      return;
    }
    if (flight.onlyReads
        && throttle.limitsInFlight
        && call.onlyReads()
        && call.purpose() == Call.Purpose.STEP) {
      // A saga that has outlived its deadline is waiting for something else, and still wants it.
      long left = listener.deadline(call) - context.passed();
      flight.wantFor(left > 0 ? left + ServicePace.HOLD_UP_MILLIS : Long.MAX_VALUE);
    }
    calls.mark(choice.slot(), flight.call());
    throttle.began(flight, choice.queue());
    track(flight);
    context.counters.add(Counters.Count.ATTEMPTS, 1);
    context.afterCommit(flight::launch);
  }

  private void measure(InFlightCall flight, Ending ending, long now) {
    ServiceModel service = flight.calls().model;
    if (service != null) {
      context.durations.add(service.measureOfAttempt(ending.outcome()), now - flight.launchedAt());
    }
  }

  private void track(InFlightCall flight) {
    flight.index = flights.size();
    flights.add(flight);
  }

  private void untrack(InFlightCall flight) {
    InFlightCall last = flights.getLast();
    last.index = flight.index;
    flights.set(last.index, last);
    flights.removeLast();
  }

  /** Whether any service's calls are still being counted, as they are after a split. */
  public boolean isCounting() {
    for (Throttle throttle : throttles) {
      if (throttle.calls.isCounting()) {
        return true;
      }
    }
    return false;
  }

  public void countPage() {
    throttles.forEach(throttle -> throttle.calls.countPage());
  }

  /** Whether {@link #settle} has anything to do. */
  public boolean hasOutcomes() {
    return !ended.isEmpty()
        || !tasks.isEmpty()
        || inquiries.anyEnded()
        || !awaited.arrived.isEmpty();
  }

  /** Gives attempts their answers and records how they have ended, while the batch has room. */
  public void settle(Listener listener) {
    long now = context.loop.millis();
    int warmed = 0;
    while (hasOutcomes() && context.hasRoom()) {
      if (inquiries.anyEnded()) {
        inquiries.finishNext();
        continue;
      }
      if (!awaited.arrived.isEmpty() && ended.isEmpty()) {
        adopt(awaited.arrived.remove(), now);
        continue;
      }
      if (ended.isEmpty()) {
        Task task = tasks.remove();
        if (task.flight.home().context().equals(context)) {
          task.work.run();
        }
        continue;
      }
      if (warmed-- == 0) {
        warmed += warmEnded(listener);
      }
      InFlightCall flight = ended.remove();
      Ending ending = flight.ending();
      measure(flight, ending, now);
      untrack(flight);
      settling.add(flight);
      context.afterEventualCommit(settling::remove);
      // An inherited attempt was never counted here. Its first leader's permits still cover it.
      if (flight.throttle.calls.equals(flight.calls()) && !(flight instanceof PassedAttempt)) {
        flight.throttle.ended(flight, ending, now);
      }
      flight.calls().remove(flight.slot());
      resolutions.ended(flight, ending, listener);
    }
  }

  /** A call that is where it was, with the very same mark, has had no other attempt. */
  private void adopt(LateAnswer answer, long now) {
    Key row = answer.row();
    Slot slot = row == null ? resident.get(answer.number()) : queueOf(row).findUntaken(row);
    if (slot != null
        && !slot.taken
        && LateAnswer.markOf(slot) == answer.mark()
        && !context.restores.doubts(slot.call.epoch())) {
      PassedAttempt flight = PassedAttempt.of(home, service(slot.service), slot, answer, now);
      flight.calls().take(slot);
      track(flight);
      flight.end(null);
    }
  }

  /** Lets the cache misses of the next few endings overlap, and says how many those are. */
  private int warmEnded(Listener listener) {
    List<Call> next = new ArrayList<>();
    for (Iterator<InFlightCall> each = ended.iterator();
        each.hasNext() && next.size() < MOST_WARMED; ) {
      next.add(each.next().call());
    }
    listener.warm(next);
    return next.size();
  }

  /**
   * Makes a stalled call due now, unless it has ended. For an operator, ask {@link #whyNotRetried}
   * first.
   */
  public void retry(StalledWork.Item listed, Listener listener) {
    StalledWork.Item item = current(listed);
    if (item != null) {
      resolutions.retry(queueOf(new Key(item.work())), item, listener);
    }
  }

  /** Why {@link #retry} would send nothing, or null. */
  public @Nullable String whyNotRetried(StalledWork.Item listed) {
    StalledWork.Item item = current(listed);
    if (item == null) {
      return null;
    }
    Key row = new Key(item.work());
    return resolutions.whyNotRetried(queueOf(row), row);
  }

  /** Retrying one of a saga's stalled calls can move or end its others. */
  private StalledWork.@Nullable Item current(StalledWork.Item listed) {
    return context.stalledWork.find(listed.owner(), listed.kind(), listed.name());
  }

  /** Settles a stalled call on an operator's word, or has it made again. */
  public void resolve(
      Address owner,
      String idempotencyKey,
      byte[] body,
      Consumer<Response> answer,
      Listener listener)
      throws Failure {
    Key row = stalledRow(owner, idempotencyKey);
    resolutions.resolve(queueOf(row), row, body, answer, listener);
  }

  /** Says how a stalled call may be resolved. */
  public Response choices(Address owner, String idempotencyKey, Listener listener) throws Failure {
    Key row = stalledRow(owner, idempotencyKey);
    ServiceQueue calls = queueOf(row);
    return Response.ok(
        OperatorChoice.describe(context, calls.name, withoutMark(row), listener).toBytes());
  }

  /** The call, less any doubt that comes only from an attempt whose end is still to be seen. */
  private Call withoutMark(Key row) {
    Call call = queueOf(row).get(row);
    boolean onlyMarked =
        flights.stream()
            .anyMatch(flight -> row.equals(flight.slot().row) && !flight.earlierInDoubt());
    return onlyMarked ? call.with(call.stats().dated(0)) : call;
  }

  private Key stalledRow(Address owner, String idempotencyKey) throws Failure {
    StalledWork.Item item = context.stalledWork.find(owner, StalledWork.Kind.CALL, idempotencyKey);
    if (item == null) {
      throw new Failure(ResultCode.NOT_FOUND, owner + " has no stalled call with that key");
    }
    return new Key(item.work());
  }

  private ServiceQueue queueOf(Key row) {
    return service(ServiceQueue.serviceOf(row)).calls;
  }

  public void residentNeeds(Consumer<String> needed) {
    CallNeeds.of(resident, needed);
  }

  public List<ServiceLevels> levels() {
    List<ServiceLevels> levels = new ArrayList<>();
    for (Throttle throttle : throttles) {
      int unsettled = 0;
      long waited = 0;
      for (CallQueue queue : CallQueue.values()) {
        unsettled += throttle.calls.size(queue);
        boolean waits = queue != CallQueue.PARKED && queue != CallQueue.FAILING;
        waited = Math.max(waited, waits ? throttle.calls.waitedMillis(queue) : 0);
      }
      levels.add(new ServiceLevels(throttle.service(), unsettled, throttle.inFlight(), waited));
    }
    return levels;
  }

  public int inFlight() {
    return flights.size();
  }

  public boolean pacing() {
    return throttles.stream().anyMatch(Throttle::paced);
  }

  public long nextDue() {
    if (anyInherited) {
      return context.passed();
    }
    return throttles.stream()
        .mapToLong(throttle -> throttle.calls.nextDue())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Says whether the leader may end with no answer lost, or has waited for that as long as it may.
   * New attempts are held back for as long as this keeps being asked. If it is going to {@link
   * #passOn} answers, those attempts are neither held back nor waited for.
   */
  public boolean windDown(long mostMillis, boolean passesOn) {
    this.passesOn = passesOn;
    long now = context.loop.millis();
    List<InFlightCall> waitedFor =
        passesOn ? flights.stream().filter(flight -> !flight.canBePassedOn()).toList() : flights;
    boolean slowNode = passesOn && context.env.claims().slow();
    return windDown.isOver(waitedFor, awaited.any(now), slowNode, now, mostMillis);
  }

  /** Just before {@link #close}, once all its batches have committed. */
  public AnswersOwed passOn(int term, List<Integer> successors) {
    List<InFlightCall> owed =
        flights.stream()
            .filter(flight -> passesOn && flight.canBePassedOn() && flight.launched())
            .toList();
    return new AnswersOwed(context, term, successors, owed, ended);
  }

  /** The same, before a split's entry. */
  public AnswersOwed passOnToHalves(int term) {
    List<InFlightCall> owed =
        flights.stream()
            .filter(flight -> passedInSplit.contains(flight) && flight.launched())
            .toList();
    return new AnswersOwed(context, term, List.of(), owed, ended);
  }

  /** Before anything else, has it take the last leader's answers rather than repeat those calls. */
  public void await(AnswersAwaited answers) {
    awaited = answers;
  }

  /** Before {@link #close}, sets aside the attempts, but for one whose code has hung. */
  public SurvivingAttempts handOver() {
    List<InFlightCall> all = Stream.concat(settling.stream(), flights.stream()).toList();
    for (InFlightCall hung : all) {
      if (hung.inItsCode) {
        String service = hung.throttle.service();
        all.forEach(flight -> flight.mayHang |= flight.throttle.service().equals(service));
      }
    }
    List<InFlightCall> others = all.stream().filter(flight -> !flight.inItsCode).toList();
    handedOver = Set.copyOf(others);
    return new SurvivingAttempts(others, tasks);
  }

  /** Before anything else, takes on those attempts whose marks have committed and ends have not. */
  public void inherit(SurvivingAttempts survivors) {
    tasks = survivors.tasks;
    home = new InFlightCall.Home(context, ended::add, tasks::add);
    for (InFlightCall flight : survivors.flights) {
      ServiceQueue calls = service(flight.throttle.service()).calls;
      Slot slot = calls.reclaim(flight.slot());
      AttemptStats stats = flight.call().stats();
      if (slot == null
          || slot.call.stats().progress().handOvers() != stats.progress().handOvers()
          || slot.call.stats().attempts() != stats.attempts()
          || slot.call.stats().failures() != stats.failures()) {
        flight.orphan();
        continue;
      }
      calls.take(slot);
      track(flight);
      flight.moveTo(home, calls, slot);
    }
  }

  /** The leader has ended. Its calls in flight go on, and still count against declared limits. */
  public void close() {
    flights.stream().filter(flight -> !handedOver.contains(flight)).forEach(InFlightCall::orphan);
    for (Throttle throttle : throttles) {
      throttle.pacer.close();
      if (throttle.permits != null) {
        throttle.permits.close(
            flights.stream().filter(flight -> flight.throttle.equals(throttle)).toList());
      }
    }
  }

  /** {@code silenceMillis} is the longest that another shard has left messages unconfirmed. */
  public void tick(long silenceMillis) {
    noticePause();
    long now = ranAt;
    throttles.forEach(throttle -> throttle.tick(silenceMillis, now));
    gate.late().giveBack(context.passed());
    if (now >= nextDeadlineCheck) {
      nextDeadlineCheck = now + DEADLINE_CHECK_MILLIS;
      flights.forEach(flight -> flight.checkDeadline(now));
      resolutions.tick(now);
      permitServers.values().forEach(PermitServer::tick);
    }
  }
}
