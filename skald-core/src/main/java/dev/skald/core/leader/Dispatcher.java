package dev.skald.core.leader;

import dev.skald.core.call.Call;
import dev.skald.core.call.Calls;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.Context;
import dev.skald.core.context.Scan;
import dev.skald.core.directory.Directory;
import dev.skald.core.index.IndexEngine;
import dev.skald.core.object.KeyedStarts;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.object.SinkLists;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Placing;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.request.Search;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.time.ShardTime;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.Reconciliation;
import dev.skald.core.usercode.StalledWork;
import dev.skald.core.watch.Watchers;
import dev.skald.core.webhook.EventLedger;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.ObjectModel;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes each request and message to the part of the runtime that handles it. */
final class Dispatcher {
  private static final int DEFAULT_PAGE = 100;
  private static final int MAX_PAGE = 1000;

  private final Context context;
  private final Outbox outbox;
  private final Calls calls;
  private final ObjectEngine objects;
  private final SagaEngine sagas;
  private final IndexEngine indexes;
  private final RefusedMessages refused;
  private final @Nullable Directory directory;
  private final RepeatedCommands commands;
  private final UnreadableWork unreadableWork;
  private final EventLedger events;
  private final LostWrites lostWrites;
  final CallRelease callRelease;
  final CallOwners callOwners;
  final Retries retries;
  final Watchers watchers;

  Dispatcher(
      Context context,
      Outbox outbox,
      Calls calls,
      ObjectEngine objects,
      SagaEngine sagas,
      IndexEngine indexes,
      RefusedMessages refused,
      LostWrites lostWrites,
      @Nullable Directory directory,
      UnreadableWork unreadableWork) {
    this.unreadableWork = unreadableWork;
    this.directory = directory;
    this.context = context;
    this.outbox = outbox;
    this.calls = calls;
    this.objects = objects;
    this.sagas = sagas;
    this.indexes = indexes;
    this.refused = refused;
    this.lostWrites = lostWrites;
    callOwners = new CallOwners(objects, sagas);
    commands = new RepeatedCommands(context);
    events = new EventLedger(context);
    retries = new Retries(context);
    watchers = new Watchers(context, objects.reader()::watch, sagas::watch);
    callRelease = new CallRelease(context, this::retry, item -> dismiss(item.owner(), item.name()));
  }

  /** Draws what these messages will need into the processor's cache. It changes nothing. */
  void warm(List<Envelope> messages) {
    sagas.warm(messages);
    objects.warm(messages);
  }

  void handle(Envelope envelope) {
    switch (envelope) {
      case Envelope.Step step -> objects.apply(step);
      case Envelope.StepReply reply -> sagas.receive(reply);
      case Envelope.Waiting obsolete -> {}
      case Envelope.FreeKey message -> objects.freeKey(message);
      case Envelope.Event event -> deliver(event);
      case Envelope.Undo undo -> objects.undo(undo);
      case Envelope.Start start -> sagas.start(start);
      case Envelope.Signal signal -> sagas.signal(signal);
      case Envelope.Cancel cancel -> sagas.cancel(cancel);
      case Envelope.OfFamily message -> sagas.receive(message);
      case Envelope.Congested notice -> outbox.receive(notice);
      case Envelope.PurgeCopy purge -> sagas.receive(purge);
      case Envelope.OfLoss message -> lostWrites.receive(message);
      case Envelope.IndexEntry entry -> indexes.receive(entry);
      case Envelope.IndexCoverage notice -> indexes.receive(notice);
    }
  }

  /** Names the rows that a message will read, of a saga or a step's key that has left memory. */
  void listSpilledRows(Envelope envelope, Consumer<Key> needed) {
    switch (envelope) {
      case Envelope.StepReply reply -> listRows(reply.saga(), needed);
      case Envelope.Signal signal -> listRows(signal.saga(), needed);
      case Envelope.Cancel cancel -> listRows(cancel.saga(), needed);
      case Envelope.FreeKey message -> objects.listRows(message, needed);
      default -> {}
    }
  }

  /** Names the rows that a saga needs in order to go on, unless it is in memory. */
  void listRows(Address saga, Consumer<Key> needed) {
    if (!sagas.isResident(saga)) {
      needed.accept(Key.of(Table.SAGA.key(saga)));
      needed.accept(Key.of(Table.SAGA_INPUT.key(saga)));
    }
  }

  /** Whether that saga is in memory, and so has no row to read. */
  boolean isResident(Address saga) {
    return sagas.isResident(saga);
  }

  /** These requests are about to be run. */
  void prepare(List<Request> requests) {
    objects.readAhead(requests);
  }

  /** Runs one request of the group with that id, and answers it now or later. */
  void run(Request request, long group, Consumer<Response> answer) throws Failure {
    if (!Placing.isPlaced(request, context.catalog, context.agreement().placements())) {
      throw new Failure(ResultCode.BUSY, "the node that took it does not have that type yet");
    }
    switch (request) {
      case Request.Start start when start.key().isEmpty() ->
          sagas.start(start.address(), start, group, answer);
      case Request.Start start ->
          KeyedStarts.run(
              context, start, answer, () -> sagas.start(start.address(), start, group, answer));
      case Request.Invoke call -> answer.accept(call(call));
      case Request.Read read -> answer.accept(objects.read(read.address()));
      case Request.Journal page ->
          answer.accept(
              context.env.catalog().saga(page.address().type()) != null
                  ? sagas.journal(page.address(), page.cursor(), pageSize(page))
                  : objects.journal(page.address(), page.cursor(), pageSize(page)));
      case Request.Inspect inspect ->
          sagas.status(inspect.address(), inspect.waitMillis(), group, answer);
      case Request.Watch watch -> watchers.add(watch, group, answer);
      case Request.Time time -> answer.accept(time());
      case Request.Signal signal -> answer.accept(signal(signal));
      case Request.OpenEvent open -> answer.accept(events.open(open));
      case Request.CheckOffer check -> answer.accept(events.check(check));
      case Request.SettleOffer settle -> answer.accept(events.settle(settle));
      case Request.Cancel cancel -> answer.accept(sagas.cancel(cancel));
      case Request.Purge purge -> answer.accept(sagas.purge(purge));
      case Request.Cluster command -> {
        if (directory == null) {
          throw new Failure(ResultCode.INVALID, "the directory is not in this shard");
        }
        answer.accept(directory.run(command));
      }
      case Request.Retry retry ->
          commands.retry(
              retry,
              answer,
              (from, paused, done) ->
                  retries.resume(retry.address(), from, this::retryForOperator, paused, done));
      case Request.Lift lift -> {
        if (objects.awaitsQuarantine(lift.address())) {
          throw new Failure(ResultCode.BUSY, "its quarantine has not begun yet");
        }
        retries.begin(lift.address(), this::retryOwnCode, answer);
      }
      case Request.CancelAt cancel -> answer.accept(sagas.cancel(cancel));
      case Request.Dismiss dismiss ->
          commands.dismiss(dismiss, answer, done -> done.accept(dismiss(dismiss)));
      case Request.Pause pause -> answer.accept(pause(pause));
      case Request.Resolve resolve ->
          commands.resolve(
              resolve,
              answer,
              done ->
                  calls.resolve(
                      resolve.address(), resolve.callKey(), resolve.body(), done, callOwners));
      case Request.Choices asked ->
          answer.accept(calls.choices(asked.address(), asked.callKey(), callOwners));
      case Request.StalledCalls page ->
          answer.accept(
              Scan.ofPrefix(
                  context,
                  StalledWork.prefix(page.address(), StalledWork.Kind.CALL),
                  page.cursor(),
                  pageSize(page),
                  "stalled",
                  this::describeStalled));
      case Request.OfCut unused ->
          throw new Failure(ResultCode.INVALID, "a backup's request must be sent alone");
      case Request.SinkList list -> answer.accept(SinkLists.run(context, list));
      case Request.ReleaseCalls release -> answer.accept(callRelease.release(release));
      case Request.EndRecovery end -> answer.accept(callRelease.endRecovery(end));
      case Request.ListNeeds page ->
          answer.accept(new CodeCensus(context, calls, sagas, objects, outbox).page(page.cursor()));
      case Request.Find find ->
          answer.accept(find(find.hash(), find.search(), find.cursor(), pageSize(find)));
      case Request.ListRunning page ->
          answer.accept(sagas.listRunning(page.cursor(), pageSize(page)));
      case Request.ListStalled page -> answer.accept(listStalled(page));
    }
  }

  void retry(StalledWork.Item item) {
    switch (item.kind()) {
      case HANDLER -> lift(item.owner());
      case SCHEDULE -> objects.retrySchedule(item);
      case EVENTS -> objects.retryEvents(item);
      case CALL -> calls.retry(item, callOwners);
      case STATE -> objects.retryState(item);
      case SAGA -> sagas.retry(item.owner());
      case INDEX -> indexes.refresh(item.owner());
      case REFUSED -> {} // It has had its answer, and only an operator may ask for another.
    }
  }

  private Response find(int hash, Search search, String cursor, int limit) throws Failure {
    return switch (search) {
      case Search.Objects wanted -> objects.reader().find(wanted, cursor, limit);
      case Search.Schedules wanted -> objects.reader().schedules(wanted, cursor, limit);
      case Search.Collections wanted -> objects.reader().collections(wanted, cursor, limit);
      case Search.Changes wanted ->
          context.catalog.saga(wanted.type()) != null
              ? sagas.outcomes(wanted.type(), cursor, limit)
              : objects.reader().changes(wanted, cursor, limit);
      case Search.Sagas wanted -> sagas.find(wanted, cursor, limit);
      case Search.Entries wanted -> indexes.entries(hash, wanted.term(), cursor, limit);
      case Search.Total wanted -> indexes.total(hash, wanted.term());
      case Search.Match wanted -> indexes.match(wanted);
    };
  }

  private @Nullable JsonObject describeStalled(Key key) {
    StalledWork.Item item = context.rows.require(key, StalledWork.Item::read);
    if (Reconciliation.isPutOff(item, context.restores.recovering())) {
      return null;
    }
    JsonObject json = item.describe();
    if (item.kind() == StalledWork.Kind.CALL) {
      Call call = Call.listedAs(context, item);
      json.text("step", sagas.stepOf(call)).json("body", call.bodyToShow(context));
      json.json("otherKeys", sagas.otherKeys(item.owner()));
    }
    return sagas.addStatus(item.owner(), json);
  }

  private Response dismiss(Request.Dismiss request) throws Failure {
    Address owner = request.address();
    int count = dismiss(owner, request.id()) ? 1 : 0;
    return Response.ok(new JsonObject().number("dismissed", count).toBytes());
  }

  private boolean dismiss(Address owner, String id) {
    return sagas.dismiss(owner, id, () -> refused.dismiss(owner, id));
  }

  private Response time() throws Failure {
    ShardTime time = context.time;
    if (!time.certain()) {
      throw new Failure(ResultCode.BUSY, ShardTime.DOUBT);
    }
    time.handlerRead(time.offset(), time.stoodStillAt());
    return Response.ok(
        new JsonObject().number("earliest", time.reached()).number("latest", time.now()).toBytes());
  }

  private Response call(Request.Invoke call) throws Failure {
    Offer offer = call.offer();
    return offer == null
        ? objects.call(call.address(), call)
        : events.offer(
            call.hash(), offer, ResultCode.REFUSED, () -> objects.call(call.address(), call));
  }

  private Response signal(Request.Signal signal) throws Failure {
    Offer offer = signal.offer();
    return offer == null
        ? sagas.signal(signal)
        : events.offer(signal.hash(), offer, ResultCode.CONFLICT, () -> sagas.signal(signal));
  }

  private Response pause(Request.Pause request) throws Failure {
    CodeName code = new CodeName(request.type(), request.handler());
    switch (request.verb()) {
      case LIST -> {}
      case PAUSE -> {
        ObjectModel model = context.env.catalog().object(code.type());
        if (model == null || model.handler(code.name()) == null) {
          throw new Failure(ResultCode.NOT_FOUND, "there is no handler " + code);
        }
        context.pauses.pause(code, "an operator paused it");
      }
      case RESUME -> context.pauses.resume(code);
    }
    JsonObject answer = new JsonObject().array("paused", context.pauses.describe());
    return Response.ok(answer.number("end", context.shard.end()).toBytes());
  }

  /** Ends any quarantine, and tries again what waited for that. */
  void retry(Address address) {
    retries.begin(address, this::retryOwnCode, unheard -> {});
  }

  private @Nullable String retryOwnCode(StalledWork.Item item) {
    if (item.kind() != StalledWork.Kind.CALL) {
      retry(item);
    }
    return null;
  }

  private void deliver(Envelope.Event event) {
    Offer offer = event.offer();
    if (offer == null) {
      objects.deliver(event);
    } else {
      events.takeFromSaga(event.destination(), offer, () -> objects.deliver(event));
    }
  }

  private void handleAgain(Envelope message) {
    if (message instanceof Envelope.Event event) {
      objects.deliverAgain(event);
    } else {
      handle(message);
    }
  }

  private @Nullable String retryForOperator(StalledWork.Item item) {
    context.user.waiveWaits(item.owner());
    if (Reconciliation.is(item)) {
      return "there is nothing to send: do as its reason says, and dismiss it";
    } else if (item.kind() == StalledWork.Kind.REFUSED) {
      return refused.retry(item, this::handleAgain);
    }
    String why = item.kind() == StalledWork.Kind.CALL ? calls.whyNotRetried(item) : null;
    if (why == null) {
      retry(item);
    }
    return why;
  }

  /**
   * Ends a quarantine. The code runs again only after the commit: if it hung again first, the
   * retry's answer would be lost with its batch, and every repeat would cost another thread.
   */
  private void lift(Address address) {
    context.user.lift(address);
    context.afterCommit(
        () -> {
          context.user.resume(address);
          retry(address);
        });
  }

  private Response listStalled(Request.Paged request) throws Failure {
    return Scan.ofShardWith(
        unreadableWork.describe(),
        context,
        Table.STALLED,
        request.cursor(),
        pageSize(request),
        "stalled",
        this::describeStalled);
  }

  private static int pageSize(Request.Paged request) {
    return request.limit() == 0 ? DEFAULT_PAGE : Math.min(request.limit(), MAX_PAGE);
  }
}
