package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.call.Call;
import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.BadMessageException;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.Scan;
import dev.skald.core.context.TurnContext;
import dev.skald.core.digest.RequestBody;
import dev.skald.core.index.Owners;
import dev.skald.core.index.Postings;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Journal;
import dev.skald.core.journal.Redactor;
import dev.skald.core.request.AnswerGuard;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.core.state.Key;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.UserCode;
import dev.skald.core.watch.Watchers;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.catalog.UnavailableCodeException;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The way in to a shard's sagas, for clients, objects' replies, calls' outcomes and timers. */
public final class SagaEngine {
  private final TurnContext context;
  private final Journal journal;
  private final Redactor redactor;
  private final RefusedMessages refused;
  private final SagaStore store;
  private final Outbox outbox;
  private final Planner planner;
  private final Waiters waiters;
  private final SagaMachine machine;
  private final SagaAdmission admission;
  private final SagaRepeats repeats;
  private final Interventions interventions;
  private final PublishedResults published;
  private final SagaViews views;
  private final IndexedSagas indexed;
  private final FamilyInbox relatives;
  private final OutcomeFeed outcomes;
  private final PurgedCopies copies;

  public SagaEngine(
      TurnContext context,
      Journal journal,
      Outbox outbox,
      CallIntake calls,
      RefusedMessages refused,
      Postings postings) {
    this.context = context;
    this.journal = journal;
    this.refused = refused;
    redactor = journal.redactor();
    this.outbox = outbox;
    copies = new PurgedCopies(context, outbox, redactor);
    waiters = new Waiters(context, this::describe);
    store = new SagaStore(context, journal, waiters::takeFrom);
    planner = new Planner(context, store);
    admission = new SagaAdmission(context, outbox, calls);
    machine =
        new SagaMachine(context, store, planner, admission, outbox, calls, waiters::answerAll);
    repeats = new SagaRepeats(store, journal);
    interventions = new Interventions(context, store, planner, machine, outbox, refused, repeats);
    published = new PublishedResults(context, planner);
    views = new SagaViews(context, planner, machine, published);
    indexed = new IndexedSagas(context, store, planner, repeats, postings, views);
    if (context.catalog.indexes().stream().anyMatch(IndexModel::findsSagas)) {
      store.indexer = indexed::changed;
      store.indexesSteps = context.catalog.indexes().stream().anyMatch(IndexModel::readsStep);
    }
    relatives = new FamilyInbox(context, store, planner, machine, machine.family);
    outcomes = new OutcomeFeed(context, journal, store);
  }

  /** Starts a saga for a client, once for each id, and answers now or after the request's wait. */
  public void start(Address address, Request.Start request, long group, Consumer<Response> answer)
      throws Failure {
    SagaModel model = context.catalog.saga(address.type());
    if (model != null
        && !model.saga().exposed()
        && context.catalog.plansOf(address.type()).stream()
            .noneMatch(plan -> plan.saga().exposed())) {
      throw Interventions.notOpen(address);
    }
    RequestBody body = RequestBody.fromClient(context, address, "", request.body());
    // Every saga's id is marked, so a new one costs one look-up.
    Key id = context.names.rowOf(address);
    SagaRow saga = context.names.isUsed(id) ? interventions.existing(address) : null;
    if (saga == null) {
      // Only now, since a build that lacks the type must still answer a repeat truly.
      if (model == null) {
        throw Interventions.notOpen(address);
      }
      String reserved = model.whyReserved(address);
      if (reserved != null) {
        throw new Failure(ResultCode.INVALID, reserved);
      }
      model = startable(address, model);
      UserCode.Parsed<Object> input = body.read(model.input());
      RunningSaga started = draft(address, model.terms(), body, context.restores.epoch());
      started.trace = request.trace();
      admission.check(request, started, model, input.value());
      context.names.use(id);
      machine.start(
          started,
          Entry.client(request.caller()),
          new SagaStore.Origin(input.json(), null),
          input.value());
      saga = started.current();

    } else if (interventions.isInternal(saga)) {
      throw Interventions.notOpen(address);
    } else if (!repeats.ofStart(body, saga, interventions.plansOf(saga))) {
      throw new Failure(ResultCode.CONFLICT, "a saga with that id was started with another body");
    }
    int waitMillis =
        saga instanceof RunningSaga running && published.needsAttention(running)
            ? 0
            : request.waitMillis();
    report(saga, waitMillis, ResultCode.ACCEPTED, group, answer);
  }

  private RunningSaga draft(Address address, SagaModel.Terms terms, RequestBody body, int epoch) {
    RunningSaga saga = store.draft(address, terms, epoch);
    saga.digest = body.digest();
    return saga;
  }

  private SagaModel startable(Address address, SagaModel highest) throws Failure {
    Agreement agreement = context.agreement();
    String type = highest.saga().name();
    int version = agreement.routes().versionFor(type, highest.saga().version());
    SagaModel routed =
        version == highest.saga().version() ? highest : context.catalog.saga(type, version);
    if (routed == null) {
      throw Failure.duringDeploy(
          "new sagas are routed to plan " + version + ", which this build lacks; see skald route");
    }
    if (!routed.saga().exposed()) {
      throw Interventions.notOpen(address);
    }
    SagaModel plan = context.catalog.startable(routed, agreement);
    if (plan == null || !plan.saga().exposed()) {
      throw Failure.duringDeploy(UnavailableCodeException.reason(highest.part()));
    }
    return plan;
  }

  /** Starts a saga for a handler, unless the id was ever used. */
  public void start(Envelope.Start start) {
    Key id = context.names.rowOf(start.saga());
    if (!context.names.isUsed(id)) {
      RequestBody body = RequestBody.fromHandler(context, start.saga(), start.input());
      RunningSaga saga = draft(start.saga(), start.terms(), body, start.epoch());
      context.names.use(id);
      machine.start(
          saga,
          start.from().toString(),
          new SagaStore.Origin(start.input(), start.replyTo()),
          null);
    } else {
      String what = "start from " + start.from();
      String why =
          store.load(start.saga()) == null
              ? Interventions.ALREADY_RAN
              : "a saga with that id exists";
      interventions.refuse(start.saga(), start, start.replyTo(), what, start.input(), why);
    }
  }

  public void status(Address address, int waitMillis, long group, Consumer<Response> answer)
      throws Failure {
    report(interventions.existing(address), waitMillis, ResultCode.OK, group, answer);
  }

  /** Its status, for a watch. */
  public Watchers.View watch(Address address) throws Failure {
    SagaRow saga = interventions.existing(address);
    return new Watchers.View(
        describe(saga, ResultCode.OK), saga.startedAt, saga.journal.number(), saga.ended());
  }

  /** Ends the waits of these groups of requests early. */
  public void hurry(List<Long> groups) {
    waiters.hurry(groups);
  }

  private void report(
      SagaRow saga, int waitMillis, ResultCode ifRunning, long group, Consumer<Response> answer) {
    if (saga instanceof RunningSaga running && waitMillis != 0) {
      waiters.add(running, waitMillis, ifRunning, group, answer);
    } else {
      answer.accept(describe(saga, ifRunning));
    }
  }

  /** It also answers writes and waiting clients, amid turns that must go on. */
  private Response describe(SagaRow saga, ResultCode ifRunning) {
    try {
      return views.status(saga, ifRunning);
    } catch (RuntimeException bug) {
      return AnswerGuard.failed(bug);
    }
  }

  public Response listRunning(String cursor, int limit) throws Failure {
    return Scan.ofShard(
        context,
        store.running::page,
        Table.SAGA_INPUT,
        cursor,
        limit,
        "sagas",
        input -> views.summary(running(Address.read(input.from(Table.OWNER_AT)))));
  }

  /** Adds the status of {@code owner}, if that is a saga. */
  public JsonObject addStatus(Address owner, JsonObject json) {
    SagaRow saga = store.load(owner);
    return saga == null ? json : views.addBriefStatus(saga, json);
  }

  /** The name of the step, fallback or round that makes the call. Empty if no saga waits for it. */
  public String stepOf(Call call) {
    RunningSaga saga =
        call.purpose() == Call.Purpose.ACTION ? null : store.loadRunning(call.owner());
    int index = call.key().branch();
    return saga == null || index >= saga.branches.size()
        ? ""
        : planner.tryName(saga, saga.branches.get(index));
  }

  /** As JSON, the calls that a lost cluster may have made in place of this saga's, or no bytes. */
  public byte[] otherKeys(Address owner) {
    RunningSaga saga = store.loadRunning(owner);
    return saga == null ? Bytes.EMPTY : machine.inDoubt.otherKeys(saga);
  }

  /** Runs {@code dismissal}, and lets {@code owner} go on if it is a saga that waited for that. */
  public boolean dismiss(Address owner, String id, BooleanSupplier dismissal) {
    RunningSaga saga = store.loadRunning(owner);
    boolean waited = saga != null && !machine.inDoubt.whyWaiting(saga).isEmpty();
    boolean dismissed = dismissal.getAsBoolean();
    if (saga != null && waited) {
      saga.restartDeadline(context.now());
      machine.save(saga);
      machine.inDoubt.afterDismissal(saga, id, () -> wake(saga, false));
    }
    return dismissed;
  }

  public Response find(Search.Sagas search, String cursor, int limit) throws Failure {
    if (context.catalog.saga(search.type()) == null) {
      throw new Failure(ResultCode.NOT_FOUND, "there is no saga type \"" + search.type() + "\"");
    }
    // Only running sagas have an input, and they are far fewer than those that have ended.
    Table table = search.onlyUnfinished() ? Table.SAGA_INPUT : Table.SAGA;
    return Scan.ofShard(
        context,
        store.running::page,
        table,
        cursor,
        limit,
        "sagas",
        key -> match(search, Address.read(key.from(Table.OWNER_AT))));
  }

  public Response outcomes(String type, String cursor, int limit) throws Failure {
    return outcomes.page(type, cursor, limit, views::rowInFeed);
  }

  private @Nullable JsonObject match(Search.Sagas search, Address address) {
    SagaRow saga = search.names(address) ? store.load(address) : null;
    return saga != null && search.matches(saga.status.label, saga.startedAt)
        ? views.rowOf(saga)
        : null;
  }

  public Owners indexed() {
    return indexed;
  }

  public Response journal(Address address, String cursor, int limit) throws Failure {
    SagaRow saga = interventions.existing(address);
    return journal.page(address, saga.journal, saga.isPurged() ? 0 : saga.startedAt, cursor, limit);
  }

  public Response signal(Request.Signal request) throws Failure {
    return describe(interventions.signal(request), ResultCode.OK);
  }

  public Response cancel(Request.Cancel request) throws Failure {
    return describe(interventions.cancel(request), ResultCode.OK);
  }

  public Response cancel(Request.CancelAt request) throws Failure {
    return describe(interventions.cancel(request), ResultCode.OK);
  }

  public void signal(Envelope.Signal message) {
    interventions.signal(message);
  }

  public void cancel(Envelope.Cancel message) {
    interventions.cancel(message);
  }

  /** Removes an ended saga's input and results. What tells a repeat from a new start stays. */
  public Response purge(Request.Purge request) throws Failure {
    if (!(interventions.existing(request.address()) instanceof EndedSaga saga)) {
      throw new Failure(ResultCode.CONFLICT, "only a saga that has ended can be purged");
    }
    copies.purge(saga);
    refused.erase(saga.address);
    if (!saga.purged) {
      redactor.add(saga.address, saga.journal);
      saga.purge();
      String sender = Entry.client(request.caller());
      store.record(
          saga, new Entry(sender, "purge", "", Bytes.EMPTY, Entry.Verdict.APPLIED, Bytes.EMPTY));
      store.saveEither(saga);
    }
    indexed.purged(saga);
    return describe(saga, ResultCode.OK);
  }

  public void receive(Envelope.PurgeCopy purge) {
    copies.receive(purge);
  }

  /** Blanks this half's copy of the journal of a saga that a split has given to the other. */
  public void eraseCopy(Address address) {
    SagaRow saga = store.load(address);
    if (saga != null) {
      redactor.addInBulk(address, saga.journal);
    }
  }

  public TornSagas torn() {
    return machine.torn;
  }

  public Redactor redactor() {
    return redactor;
  }

  public boolean isResident(Address address) {
    return store.isResident(address);
  }

  /** These messages are about to be handled. */
  public void warm(List<Envelope> messages) {
    for (int i = 0; i < messages.size(); i++) {
      if (messages.get(i) instanceof Envelope.StepReply reply) {
        store.warmer.add(reply.saga().hash());
      }
    }
    store.warmer.warm();
  }

  public void receive(Envelope.OfFamily message) {
    relatives.receive(message);
  }

  public void receive(Envelope.StepReply reply) {
    // A saga outlives every reply that it needs; only one that an undo overtook can come later.
    RunningSaga saga = store.sender(reply.saga(), reply.key());
    if (saga == null) {
      return;
    }
    int index = reply.key().branch();
    if (index >= saga.branches.size()) {
      throw new BadMessageException("a reply names a step that " + reply.saga() + " never sent");
    }
    switch (reply.kind()) {
      case APPLIED ->
          machine.applied(
              saga,
              index,
              reply.detail().length == 0
                  ? null
                  : new SagaStore.Detail(reply.handler(), Bytes.EMPTY, reply.detail()));
      case REFUSED -> machine.refused(saga, index, new String(reply.detail(), UTF_8));
      case FAILED -> machine.notApplied(saga, index, new String(reply.detail(), UTF_8));
      case DEFERRED -> {
        Input detail = new Input(reply.detail());
        String reason = detail.string();
        machine.deferred(
            saga,
            index,
            new SagaStore.Detail(reply.handler(), detail.bytes(), Bytes.EMPTY),
            reason);
      }
      case UNDONE -> machine.undone(saga, index);
      case UNDO_FAILED, UNDO_WAITS ->
          machine.undoFailed(saga, index, new String(reply.detail(), UTF_8));
    }
  }

  /** These calls are about to end. */
  public void warmOwners(List<Call> calls) {
    for (int i = 0; i < calls.size(); i++) {
      store.warmer.add(calls.get(i).owner().hash());
    }
    store.warmer.warm();
  }

  /**
   * The saga that waits for that step or undo. Null if it has ended, or has gone on without that
   * read. Every report of a call begins here, since an earlier one may have ended its saga.
   */
  private @Nullable RunningSaga callerOf(Call call) {
    RunningSaga saga = store.sender(call.owner(), call.key());
    return saga != null
            && mayBeAbandoned(call)
            && saga.branches.get(call.key().branch()).state() != Branch.State.PENDING
        ? null
        : saga;
  }

  private static boolean mayBeAbandoned(Call call) {
    return call.onlyReads() && call.purpose() == Call.Purpose.STEP;
  }

  /** Whether it is a read that its saga has gone on without. */
  public boolean hasAbandoned(Call call) {
    return mayBeAbandoned(call) && callerOf(call) == null;
  }

  public void callApplied(Call call, byte[] result) {
    RunningSaga saga = callerOf(call);
    if (saga == null) {
      listIfItStands(call);
    } else if (call.purpose() == Call.Purpose.UNDO) {
      machine.undone(saga, call.key().branch());
    } else {
      machine.applied(
          saga,
          call.key().branch(),
          new SagaStore.Detail(
              call.action(), call.body(), resultToKeep(saga, call, result), call.id().seenAt(0)));
    }
  }

  /** A saga outlives its calls that have effects. Should one not, nothing else would show that. */
  private void listIfItStands(Call applied) {
    if (!applied.onlyReads()) {
      Reconciliation.ofCall(applied.idempotencyKey())
          .list(
              context.stalledWork,
              applied.owner(),
              applied.action()
                  + " was applied after its saga had ended, which is a bug in Skald: look its key up"
                  + " at its service, put right what differs, and dismiss this",
              new JsonObject().text("key", applied.idempotencyKey()).toBytes());
    }
  }

  private byte[] resultToKeep(RunningSaga saga, Call call, byte[] result) {
    ServiceModel service =
        context.catalog.service(saga.branches.get(call.key().branch()).target.type());
    ActionModel action = service == null ? null : service.action(call.action());
    return action != null ? action.toKeep(result) : result;
  }

  public void callRefused(Call call, String reason) {
    RunningSaga saga = callerOf(call);
    if (saga != null) {
      machine.refused(saga, call.key().branch(), reason);
    }
  }

  public void callUnsent(Call call, long ticket) {
    RunningSaga saga = callerOf(call);
    if (saga != null) {
      machine.unsent(saga, call.key().branch(), ticket);
    }
  }

  public void callStalled(Call call, String reason) {
    RunningSaga saga = callerOf(call);
    if (saga != null) {
      machine.callStalled(saga, call.key().branch(), reason);
    }
  }

  /** A call needs another build. If that is being rolled out, its saga waits for it. */
  public void callDeferred(Call call, long nextAttempt) {
    RunningSaga saga = callerOf(call);
    if (saga != null
        && context
            .agreement()
            .isDeploying(saga.branches.get(call.key().branch()).part(call.action()))) {
      machine.awaitUpgrade(saga, call.key().branch(), nextAttempt);
      machine.save(saga);
    }
  }

  /** Journals an operator's word on a call. What follows from it is recorded next. */
  public void callResolved(Call call, String finding) {
    RunningSaga saga = callerOf(call);
    if (saga != null) {
      new SagaJournal(context, store, planner)
          .resolved(saga, call.key().branch(), call.idempotencyKey(), finding);
      machine.inDoubt.resolved(saga);
      store.saveProgress(saga);
    }
  }

  /** Whether that step's saga no longer wants it. */
  public boolean isBeingUndone(Call step) {
    RunningSaga saga = callerOf(step);
    return saga == null || saga.status == SagaRow.Status.COMPENSATING;
  }

  /** When that step's saga will give up on it, or 0 if it has. */
  public long deadline(Call step) {
    RunningSaga saga = callerOf(step);
    return saga == null
        ? 0
        : Math.min(saga.deadline(), saga.branches.get(step.key().branch()).limitAt());
  }

  /** For a shard that has no leader yet. The saga must be running. */
  public static void setEpochIfStartedBy(Rows rows, Address address, long time, int epoch) {
    RunningSaga saga = SagaStore.spilled(rows, address);
    if (saga.startedAt <= time) {
      saga.epoch = epoch;
      rows.put(saga.key(), saga);
    }
  }

  /** Names the code that a running saga needs. */
  public void partsNeeded(Address address, Consumer<String> needed) {
    RunningSaga saga = running(address);
    SagaNeeds.of(context.rows, saga, needed);
    indexed.planNeeded(saga, needed);
  }

  /** Lists a running saga as stalled, if this build can't take it forward. */
  public void listIfPlanIsMissing(Address address) {
    RunningSaga saga = store.loadRunning(address);
    if (saga != null
        && !saga.listed
        && saga.status != SagaRow.Status.COMPENSATING
        && planner.planOf(saga) == null) {
      wake(saga, false);
    }
  }

  /** Tries a stalled saga's work again now. */
  public void retry(Address address) {
    RunningSaga saga = store.loadRunning(address);
    if (saga != null) {
      wake(saga, true);
    }
  }

  private void wake(RunningSaga saga, boolean retryNow) {
    interventions.takeDeferred(saga);
    if (!saga.ended() && !saga.timeStands()) {
      machine.wake(saga, retryNow);
    }
  }

  public boolean anyDeadlineDue() {
    return store.anyToSpill() || store.firstPastDeadline() != null;
  }

  /** Acts on the deadlines of sagas that are under way, while there is room. */
  public void runDeadlines() {
    store.spillIdle();
    for (Address address; (address = store.firstPastDeadline()) != null && context.hasRoom(); ) {
      runTimer(running(address));
    }
  }

  public boolean anyTimerDue() {
    return store.firstDue() != null;
  }

  /** Acts on time-outs, retries and any other deadlines, the oldest first, while there is room. */
  public void runTimers() {
    for (Address address; (address = store.firstDue()) != null && context.hasRoom(); ) {
      if (store.aside.isFull()) {
        wakeOldestAside();
        continue;
      }
      RunningSaga saga = running(address);
      if (hasSlowReceiver(saga)) {
        store.setAside();
      } else {
        runTimer(saga);
      }
    }
  }

  /** A timer that has run must have moved or gone, or it would stay ahead of all the others. */
  private void runTimer(RunningSaga saga) {
    long due = saga.wakeAt;
    wake(saga, false);
    if (!saga.ended() && saga.wakeAt == due) {
      machine.putOffStuckTimer(saga);
    }
  }

  private boolean hasSlowReceiver(RunningSaga saga) {
    for (Branch branch : saga.branches) {
      if (branch.kind == Branch.Kind.OBJECT
          && (outbox.isSlow(branch.target, Lane.URGENT)
              || outbox.isSlow(branch.target, saga.lane()))) {
        return true;
      }
    }
    return false;
  }

  public boolean anyTimerAside() {
    return !store.aside.isEmpty();
  }

  /** As {@link #runTimers}, for the sagas that have a step on a slow shard. */
  public void runTimersAside() {
    while (anyTimerAside() && context.hasRoom()) {
      wakeOldestAside();
    }
  }

  private void wakeOldestAside() {
    Address address = store.release();
    if (address != null) {
      runTimer(running(address));
    }
  }

  public SpentPages spentPages() {
    return store.spentPages;
  }

  public RunningSagas counts() {
    return store.running;
  }

  public long nextDue() {
    return store.nextDue();
  }

  public void tick() {
    store.tick();
    admission.tick();
    indexed.tick();
    waiters.tick(store);
  }

  private RunningSaga running(Address address) {
    return SagaStore.requireRunning(store.load(address));
  }
}
