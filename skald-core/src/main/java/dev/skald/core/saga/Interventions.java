package dev.skald.core.saga;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.channel.ReplyTo;
import dev.skald.core.context.TurnContext;
import dev.skald.core.digest.RequestBody;
import dev.skald.core.digest.RequestDigest;
import dev.skald.core.journal.Entry;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.MalformedException;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Takes signals and cancels, from clients and from handlers, or says why it can't. */
final class Interventions {
  static final String ALREADY_RAN =
      "a saga with that id already ran, and its outcome is no longer kept";

  private static final String PASSED_OVER =
      "the signal was passed over, since it does not meet its wait's condition";

  private static final byte[] NO_RESULT = Stored.ofNull();

  /** Gives a signal's value as it is to be stored, for the step that waits for it. */
  private interface Value {
    byte[] of(RunningSaga saga, SagaModel plan, int step) throws Failure;
  }

  private final TurnContext context;
  private final SagaStore store;
  private final Planner planner;
  private final SagaMachine machine;
  private final Outbox outbox;
  private final RefusedMessages refused;
  private final SagaRepeats repeats;
  private final DeferredMessages deferred;

  Interventions(
      TurnContext context,
      SagaStore store,
      Planner planner,
      SagaMachine machine,
      Outbox outbox,
      RefusedMessages refused,
      SagaRepeats repeats) {
    this.repeats = repeats;
    this.context = context;
    this.store = store;
    this.planner = planner;
    this.machine = machine;
    this.outbox = outbox;
    this.refused = refused;
    deferred = new DeferredMessages(context, outbox);
  }

  SagaRow signal(Request.Signal request) throws Failure {
    LateEvents late = new LateEvents(context);
    SagaRow loaded;
    try {
      loaded = openToClients(request.address());
    } catch (Failure missing) {
      throw late.answer(request, missing);
    }
    int version = request.planVersion();
    if (version == 0 && request.isFromWebhook()) {
      // A node of 0.5.0 sends this until it has heard from its cluster. It would leave no verdict.
      throw new Failure(ResultCode.BUSY, "that node has not yet heard from its cluster");
    }
    wakeIfDue(loaded);
    SagaRow saga = loaded.current();
    RequestBody sent =
        version > 0
            ? RequestBody.fromHandler(context, saga.address, request.body())
            : RequestBody.fromClient(context, saga.address, "", request.body());
    SagaRow.Signal earlier = saga.signal(request.name());
    if (request.isFromWebhook() && earlier != null && earlier.ofEvent()) {
      takeSecondEvent(saga, request, sent, earlier);
      return saga;
    }
    boolean differs =
        version > 0
            && earlier != null
            && !repeats.ofSignal(sent, saga, earlier, plansOf(saga), true);
    RequestBody body = differs ? asFormat4Sent(request, sent) : sent;
    boolean taken =
        signal(
            saga,
            request.name(),
            body,
            Entry.client(request.caller()),
            true,
            (running, plan, step) -> {
              if (!request.mayBeEarly() && !awaits(running, step)) {
                throw UnusedSignals.notYetWaiting();
              }
              return version > 0
                  ? valueOf(plan, version, request.name(), request.body())
                  : body.read(plan.signalCodec(step)).json();
            });
    if (!taken) {
      throw new Failure(ResultCode.CONFLICT, PASSED_OVER);
    }
    machine.unusedSignals.acknowledge(saga.current(), request);
    late.taken(request, saga.current());
    return saga.current();
  }

  /** The saga may have had this very event as JSON, which can round or leave out a part of it. */
  private RequestBody asFormat4Sent(Request.Signal request, RequestBody body) throws Failure {
    Address saga = request.address();
    SagaModel plan = context.catalog.saga(saga.type(), request.planVersion());
    int step = plan == null ? -1 : plan.signalStep(request.name());
    if (plan == null || step < 0) {
      return body;
    }
    byte[] json =
        context.user.read(
            saga, () -> Json.writeEventOfFormat4(plan.signalCodec(step).fromStore(request.body())));
    return RequestBody.fromClient(context, saga, "", json);
  }

  /**
   * The ledger answers the repeats of an event with an id, so this is another event, or has no id.
   * With an equal value it may be a second payment or the first again. Only an operator can tell.
   */
  private void takeSecondEvent(
      SagaRow saga, Request.Signal request, RequestBody body, SagaRow.Signal first) throws Failure {
    try {
      if (!repeats.ofSignal(body, saga, first, plansOf(saga), true)) {
        throw new Failure(ResultCode.CONFLICT, "that signal has come already, from another event");
      }
    } catch (Failure failure) {
      if (failure.code() != ResultCode.GONE) {
        throw failure;
      }
    }
    if (request.fallback() == null) {
      return;
    }
    Offer offer = request.offer();
    refused.keep(
        saga.address,
        UnusedSignals.forOperator(saga, first, request.planVersion(), request.body()),
        "signal " + request.name(),
        request.body(),
        "%s may repeat what an earlier one gave the saga, so it had no effect. Settle it if it is another payment"
            .formatted(
                offer == null
                    ? "an event with no id (give Delivery.signal one)"
                    : "the event " + offer.eventId()));
  }

  /** Format 4 put a wait that is beside a wide stage in that stage's last page. */
  private static boolean hasReached(RunningSaga saga, int step, int stage) {
    return stage < saga.stages - (saga.hasPagesLeft() ? 1 : 0)
        || saga.branches.stream().anyMatch(branch -> branch.step == step);
  }

  private static boolean awaits(RunningSaga saga, int step) {
    return saga.branches.stream()
        .anyMatch(branch -> branch.step == step && branch.state() == Branch.State.PENDING);
  }

  SagaRow cancel(Request.Cancel request) throws Failure {
    SagaRow saga =
        request.operator() ? existing(request.address()) : openToClients(request.address());
    cancel(saga, Entry.client(request.caller()));
    return saga.current();
  }

  SagaRow cancel(Request.CancelAt request) throws Failure {
    SagaRow saga = existing(request.address());
    if (saga instanceof RunningSaga running
        && saga.status == SagaRow.Status.RUNNING
        && !machine.currentStep(running).equals(request.step())) {
      throw new Failure(ResultCode.CONFLICT, "the saga is not at step " + request.step() + " now");
    }
    cancel(saga, Entry.client(request.caller()));
    return saga.current();
  }

  void signal(Envelope.Signal message) {
    wakeIfDue(store.load(message.saga()));
    if (!queueBehindOthers(message.saga(), message)) {
      take(message);
    }
  }

  void cancel(Envelope.Cancel message) {
    if (!queueBehindOthers(message.saga(), message)) {
      take(message);
    }
  }

  /** What fell due before a signal came counts before it. */
  private void wakeIfDue(@Nullable SagaRow saga) {
    if (saga instanceof RunningSaga running && machine.isDue(running)) {
      machine.wake(running, false);
    }
  }

  private boolean queueBehindOthers(Address address, Envelope message) {
    RunningSaga saga = store.loadRunning(address);
    return saga != null && saga.isHeld() && defer(saga, message, "");
  }

  private boolean defer(RunningSaga saga, Envelope message, String reason) {
    boolean kept = deferred.add(saga, message, reason);
    if (kept) {
      waitLonger(saga);
    }
    return kept;
  }

  private void waitLonger(RunningSaga saga) {
    deferred.waitLonger(saga, planner.planOf(saga) == null || context.agreement().isDeploying());
    store.save(saga);
  }

  /** Takes the messages that have waited for this build. */
  void takeDeferred(RunningSaga saga) {
    while (saga.isHeld()) {
      Envelope first = deferred.first(saga);
      if (first instanceof Envelope.Signal signal && !canJudge(saga, signal)) {
        waitLonger(saga);
        return;
      }
      deferred.removeFirst(saga);
      store.saveProgress(saga); // So that taking the message loads this very row.
      switch (first) {
        case Envelope.Signal signal -> take(signal);
        case Envelope.Cancel cancel -> take(cancel);
        default -> throw new MalformedException("a saga has kept a message that is not for it");
      }
    }
  }

  private boolean canJudge(RunningSaga saga, Envelope.Signal message) {
    SagaModel plan = planner.planOf(saga);
    if (plan == null) {
      return false;
    }
    try {
      planner.matches(saga, plan, plan.signalStep(message.name()), valueOf(message, plan));
      return true;
    } catch (Failure no) {
      return !mustWait(no);
    }
  }

  private static boolean mustWait(Failure no) {
    return no.code() == ResultCode.UNKNOWN || no.needsAnotherBuild();
  }

  private void take(Envelope.Signal message) {
    if (UnusedSignals.isForOperator(message)) {
      String what = "signal " + message.name();
      refused.keep(message.saga(), message, what, message.value(), UnusedSignals.REASON);
      return;
    }
    try {
      boolean taken =
          signal(
              existing(message.saga()),
              message.name(),
              RequestBody.fromHandler(context, message.saga(), message.value()),
              message.from().toString(),
              false,
              (saga, plan, step) -> valueOf(message, plan));
      if (taken) {

        confirm(message.saga(), message.replyTo());
      } else if (message.replyTo()
          != null) { // The plan expects such signals, so no operator is told.
        outbox.post(message.replyTo().refused(message.saga(), PASSED_OVER));
      }
    } catch (Failure no) {
      String what = "signal " + message.name() + " from " + message.from();
      RunningSaga saga = mustWait(no) ? store.loadRunning(message.saga()) : null;
      if (saga == null) {
        refuse(message.saga(), message, message.replyTo(), what, message.value(), no.reason());
      } else if (!defer(saga, message, what + " waits: " + no.reason())) {
        // It is not known whether the saga would refuse, so no callback is told that it did.
        refuse(message.saga(), message, null, what, message.value(), no.reason());
      }
    }
  }

  /** The sender wrote it for the version of the plan that it named, which may be another. */
  private byte[] valueOf(Envelope.Signal message, SagaModel plan) throws Failure {
    return valueOf(plan, message.version(), message.name(), message.value());
  }

  private byte[] valueOf(SagaModel plan, int version, String name, byte[] stored) throws Failure {
    SagaModel named = context.catalog.saga(plan.saga().name(), version);
    if (named == null) {
      throw new Failure(
          ResultCode.UNKNOWN,
          "this build lacks version " + version + " of the plan, which it was sent for");
    }
    if (!named.takesSameSignal(name, plan)) {
      throw new Failure(ResultCode.INVALID, "the saga's version takes another type of signal");
    }
    return stored;
  }

  private void take(Envelope.Cancel message) {
    try {
      cancel(existing(message.saga()), message.from().toString());
      confirm(message.saga(), message.replyTo());
    } catch (Failure no) {
      String what = "cancel from " + message.from();
      refuse(message.saga(), message, message.replyTo(), what, Bytes.EMPTY, no.reason());
    }
  }

  private void confirm(Address saga, @Nullable ReplyTo replyTo) {
    if (replyTo != null) {
      outbox.post(replyTo.done(saga, NO_RESULT));
    }
  }

  /** Tells a handler's callback, or with none an operator, that its message was refused. */
  void refuse(
      Address saga,
      Envelope message,
      @Nullable ReplyTo replyTo,
      String what,
      byte[] body,
      String why) {
    if (replyTo != null) {
      outbox.post(replyTo.refused(saga, why));
    } else {
      refused.keep(saga, message, what, body, why);
    }
  }

  /**
   * Takes each signal once. A repeat succeeds whatever has become of the saga since. Returns false
   * if its wait passes it over.
   */
  private boolean signal(
      SagaRow saga, String name, RequestBody body, String sender, boolean canAskAgain, Value value)
      throws Failure {
    SagaRow.Signal earlier = saga.signal(name);
    if (earlier != null) {
      if (!repeats.ofSignal(body, saga, earlier, plansOf(saga), canAskAgain)) {
        throw new Failure(ResultCode.CONFLICT, "that signal has come already, with another body");
      }
      return true;
    }
    if (saga.status == SagaRow.Status.COMPENSATING || saga.status == SagaRow.Status.COMPENSATED) {
      machine.inDoubt.cameTooLate(saga, "a signal");
      throw new Failure(
          ResultCode.CONFLICT, "the saga is " + saga.status.label + ": " + saga.reason);
    }
    SagaModel plan = planOf(saga);
    if (plan == null && saga instanceof RunningSaga running) {
      throw new Failure(ResultCode.UNKNOWN, Planner.lacking(running));
    }
    int step = plan == null ? -1 : plan.signalStep(name);
    // A plan that has been retired may have had that signal.
    boolean retired =
        saga instanceof EndedSaga ended
            && ended.version != 0
            && context.catalog.saga(saga.address.type(), ended.version) == null;
    if (step < 0 && !retired) {
      throw new Failure(
          ResultCode.NOT_FOUND, saga.address.type() + " waits for no signal \"" + name + "\"");
    }
    if (plan == null
        || !(saga instanceof RunningSaga running)
        || (hasReached(running, step, plan.step(step).stage()) && !awaits(running, step))) {
      machine.inDoubt.cameTooLate(saga, "a signal");
      throw new Failure(ResultCode.CONFLICT, "the saga has gone on without that signal");
    }
    byte[] stored = value.of(running, plan, step);
    body.hashIfStored(plan.signalCodec(step));
    RequestDigest digest = body.digest();
    // Whoever can ask again has been told that this is final, so no later build may judge it anew.
    Key passedOver =
        canAskAgain
            ? context.names.rowOfPassedOver(
                saga.address, name, digest.value() != 0 ? digest.value() : digest.text())
            : null;
    if (passedOver != null && context.names.isUsed(passedOver)) {
      return false;
    }
    if (!planner.matches(running, plan, step, stored)) {
      if (passedOver != null) {
        context.names.use(passedOver);
      }
      machine.passOver(running, name, stored, sender, PASSED_OVER);
      return false;
    }
    var signal = new SagaRow.Signal(step, name, digest, UnusedSignals.Use.NONE, false);
    machine.signal(running, signal, stored, sender);
    return true;
  }

  /** The newest stands in for an ended saga's own, if that is not known or has been retired. */
  private @Nullable SagaModel planOf(SagaRow saga) {
    return switch (saga) {
      case RunningSaga running -> planner.planOf(running);
      case EndedSaga ended -> {
        SagaModel own = context.catalog.saga(saga.address.type(), ended.version);
        yield own != null ? own : context.catalog.saga(saga.address.type());
      }
    };
  }

  /** What a repeat may have been written for: the saga's plan or, once it has ended, the newest. */
  List<SagaModel> plansOf(SagaRow saga) {
    SagaModel newest = saga.ended() ? context.catalog.saga(saga.address.type()) : null;
    return Stream.concat(Stream.ofNullable(planOf(saga)), Stream.ofNullable(newest))
        .distinct()
        .toList();
  }

  private void cancel(SagaRow saga, String sender) throws Failure {
    if (saga.status == SagaRow.Status.FINISHING || saga.status == SagaRow.Status.COMPLETED) {
      machine.inDoubt.cameTooLate(saga, "a cancel");
      throw new Failure(ResultCode.CONFLICT, "the saga has been decided, and will not be undone");
    }
    if (saga instanceof RunningSaga running && running.parent != null) {
      throw new Failure(
          ResultCode.CONFLICT,
          "the saga is a step of " + running.parent.key().parent() + ", so cancel that");
    }
    // An ended saga keeps no link to its parent, so its id must tell.
    SagaModel plan = saga.ended() ? planOf(saga) : null;
    if (plan != null && plan.whyReserved(saga.address) != null) {
      throw new Failure(ResultCode.CONFLICT, "the saga was a step of another, and has been undone");
    }
    if (saga instanceof RunningSaga running && saga.status == SagaRow.Status.RUNNING) {
      machine.cancel(running, sender);
    }
  }

  /** A saga is open to clients if its own version is, whatever has been deployed since. */
  private SagaRow openToClients(Address address) throws Failure {
    List<SagaModel> plans = context.catalog.plansOf(address.type());
    if (!plans.isEmpty() && plans.stream().noneMatch(plan -> plan.saga().exposed())) {
      throw notOpen(address);
    }
    SagaRow saga = existing(address);
    if (isInternal(saga)) {
      throw notOpen(address);
    }
    if (plans.isEmpty() && saga instanceof RunningSaga running) {
      throw new Failure(ResultCode.UNKNOWN, Planner.lacking(running)); // It may be internal.
    }
    return saga;
  }

  /** The newest version stands in for one that this build lacks. */
  boolean isInternal(SagaRow saga) {
    SagaModel own = planOf(saga);
    SagaModel plan = own != null ? own : context.catalog.saga(saga.address.type());
    return plan != null && !plan.saga().exposed();
  }

  static Failure notOpen(Address saga) {
    return new Failure(
        ResultCode.NOT_FOUND, "there is no saga \"" + saga.type() + "\" that is open to clients");
  }

  SagaRow existing(Address address) throws Failure {
    SagaRow saga = store.load(address);
    if (saga == null) {
      throw context.names.wasStarted(address)
          ? new Failure(ResultCode.GONE, ALREADY_RAN)
          : new Failure(ResultCode.NOT_FOUND, "there is no saga " + address);
    }
    return saga;
  }
}
