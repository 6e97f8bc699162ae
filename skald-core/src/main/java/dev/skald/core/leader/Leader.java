package dev.skald.core.leader;

import dev.skald.core.call.AnswersAwaited;
import dev.skald.core.call.AnswersOwed;
import dev.skald.core.call.Calls;
import dev.skald.core.call.SurvivingAttempts;
import dev.skald.core.channel.BadMessageException;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Inbox;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.Context;
import dev.skald.core.directory.Directory;
import dev.skald.core.index.IndexEngine;
import dev.skald.core.index.Postings;
import dev.skald.core.journal.Journal;
import dev.skald.core.metrics.Workload;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.reconfiguration.LostChanges;
import dev.skald.core.request.Request;
import dev.skald.core.routing.RequestFrames;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.scheduler.Task;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.UnreadableRowException;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's turns ahead of the commit, one batch at a time. Nothing that a batch does is seen
 * outside until it has committed, and all that has not is dropped along with this object.
 */
public final class Leader {
  /**
   * While urgent work waits, calls get only this part of a round. Most of a call's cost comes after
   * the commit, where the scheduler can't charge it, and its outcome is more urgent work.
   */
  private static final int PARTS_BEHIND_URGENT_WORK = 16;

  /** Outside calls are no task, but may rest as one does. Tasks have the numbers after this. */
  private static final int CALLS = 0;

  private final Context context;
  private final UnreadableWork unreadableWork;
  private final Journal journal;
  private final Outbox outbox;
  private final Inbox inbox;
  private final Calls calls;
  private final ObjectEngine objects;
  private final SagaEngine sagas;
  private final IndexEngine indexes;
  private final @Nullable Directory directory;
  private final Dispatcher dispatcher;
  private final Consumer<Envelope> handler;
  private final Admission admission;
  private final Cutter cutter;
  private final StalledCensus census;
  private final SplitCleanup cleanup;
  private final List<Task> tasks;
  private final List<Task> urgentTasks;
  private final List<Task> liveTasks;
  private final List<BulkSender> bulkSenders = new ArrayList<>();

  private final BuildChange buildChange;
  private final LossSurveys surveys;
  private final LostWrites lostWrites;
  private final LostChanges lost;

  private int lastTask = CALLS;
  private List<Runnable> awaitingCommit = List.of();
  private List<Runnable> committedOutputs = List.of();

  public Leader(Context context, UnreadableWork unreadableWork) {
    this.context = context;
    this.unreadableWork = unreadableWork;
    StoredPlacements.admit(context.catalog, context.rows);
    context.states.load(context.catalog);
    cutter = new Cutter(context);
    journal = new Journal(context);
    outbox = new Outbox(context, context.env.leaders(), cutter::topology);
    inbox = new Inbox(context, outbox);
    lost = new LostChanges(context);
    inbox.closeWhile(lost::includeSplit);
    outbox.stateEndsIf(() -> context.env.clusterMap().history().depth() > 0);
    calls = new Calls(context);
    RefusedMessages refused = new RefusedMessages(context);
    Postings postings = new Postings(context, outbox);
    objects = new ObjectEngine(context, journal, outbox, calls, refused, postings);
    sagas = new SagaEngine(context, journal, outbox, calls, refused, postings);
    indexes =
        new IndexEngine(
            context, outbox, postings, objects.reader(), sagas.indexed(), sagas.counts()::page);
    directory = context.shard.id() == Directory.SHARD ? new Directory(context) : null;
    surveys = new LossSurveys(context, outbox, journal, sagas);
    lostWrites = new LostWrites(context, outbox, sagas.torn(), surveys);
    dispatcher =
        new Dispatcher(
            context,
            outbox,
            calls,
            objects,
            sagas,
            indexes,
            refused,
            lostWrites,
            directory,
            unreadableWork);
    inbox.warmWith(dispatcher::warm);
    inbox.fetchSpilledWith(dispatcher::listSpilledRows);
    admission = new Admission(context, dispatcher, objects, unreadableWork);
    census = new StalledCensus(context);
    cleanup = new SplitCleanup(context, sagas);
    handler = this::handle;
    inbox.onBlocked(unreadableWork::report, unreadableWork::clear);
    tasks =
        List.of(
            messages(WorkClass.URGENT, Lane.URGENT),
            task(WorkClass.URGENT, calls::hasOutcomes, () -> calls.settle(dispatcher.callOwners)),
            requests(WorkClass.CONTROL, admission.control),
            task(WorkClass.RUNNING, dispatcher.retries::hasWork, dispatcher.retries::run),
            task(WorkClass.RUNNING, onceSplit(sagas::anyDeadlineDue), sagas::runDeadlines),
            messages(WorkClass.RUNNING, Lane.STEPS),
            task(WorkClass.RUNNING, this::hasLiveEvents, this::deliverLiveEvents),
            task(WorkClass.NEW, objects::anySlowTurnReady, objects::runSlowTurns),
            requests(WorkClass.NEW, admission.calls),
            requests(WorkClass.NEW, admission.heavyCalls),
            requests(WorkClass.NEW, admission.statuses),
            requests(WorkClass.NEW, admission.starts),
            task(WorkClass.NEW, dispatcher.watchers::hasWork, dispatcher.watchers::run),
            task(WorkClass.BULK, this::hasBulkEvents, () -> inbox.drain(Lane.EVENTS, handler)),
            bulkThatSends(sagas::anyTimerDue, sagas::runTimers),
            schedules(),
            bulkThatSends(sagas::anyTimerAside, sagas::runTimersAside),
            bulkThatSends(objects::anyScheduleAside, objects::fireSchedulesAside),
            bulkThatSends(objects::anyEventDue, objects::runParkedEvents),
            bulkThatSends(indexes::hasWork, indexes::run),
            task(WorkClass.BULK, census::isDue, census::countPage),
            task(WorkClass.BULK, sagas.counts()::isCounting, sagas.counts()::countPage),
            task(WorkClass.BULK, context.rows::anyToExplore, context.rows::explore),
            task(WorkClass.BULK, calls::isCounting, calls::countPage),
            task(WorkClass.BULK, sagas.redactor()::hasWork, sagas.redactor()::run),
            task(WorkClass.BULK, sagas.spentPages()::hasWork, sagas.spentPages()::run),
            task(WorkClass.BULK, objects::anyToPurge, objects::purge),
            task(WorkClass.BULK, cleanup::hasWork, cleanup::run),
            bulkThatSends(surveys::hasWork, surveys::run));

    urgentTasks = tasks.stream().filter(task -> task.workClass() == WorkClass.URGENT).toList();
    liveTasks = tasks.stream().filter(task -> task.workClass() != WorkClass.BULK).toList();
    buildChange = new BuildChange(context, sagas, dispatcher::retry);
  }

  private Task task(WorkClass workClass, BooleanSupplier hasWork, Runnable work) {
    return new LeaderTask(context, unreadableWork, ++lastTask, workClass, hasWork, work);
  }

  private Task requests(WorkClass workClass, RequestQueue queue) {
    return new LeaderTask(
        context,
        unreadableWork,
        UnreadableWork.REQUESTS,
        workClass,
        queue::hasWork,
        () -> admission.drain(queue));
  }

  /**
   * Until a lost split is made again, stored work may be that of an upper half which has done it.
   */
  private BooleanSupplier onceSplit(BooleanSupplier hasWork) {
    return () -> hasWork.getAsBoolean() && !lost.includeSplit();
  }

  private Task bulkThatSends(BooleanSupplier hasWork, Runnable work) {
    BulkSender sender = bulkSender(hasWork, work);
    return task(WorkClass.BULK, sender::ready, sender::run);
  }

  private BulkSender bulkSender(BooleanSupplier hasWork, Runnable work) {
    BulkSender sender = new BulkSender(outbox, onceSplit(hasWork), work);
    bulkSenders.add(sender);
    return sender;
  }

  private Task schedules() {
    BulkSender sender = bulkSender(objects::anyScheduleDue, objects::fireSchedules);
    return new LeaderTask(
        context, unreadableWork, ++lastTask, WorkClass.BULK, sender::ready, sender::run) {
      @Override
      public boolean overdue() {
        return objects.schedulesOverdue();
      }
    };
  }

  private Task messages(WorkClass workClass, Lane lane) {
    return task(
        workClass,
        () -> inbox.hasWork(lane) || outbox.hasOwn(lane),
        () -> {
          outbox.handOwnTo(inbox, lane);
          inbox.drain(lane, handler);
        });
  }

  /** A message whose receiver can't be read holds up only its own channel. */
  private void handle(Envelope message) {
    try {
      dispatcher.handle(message);
    } catch (UnreadableRowException unreadable) {
      Address to = receiverOf(message);
      if (to == null || !unreadable.isOwnRowOf(to)) {
        throw unreadable;
      }
      unreadableWork.report(to, unreadable);
      throw new BadMessageException("its receiver's row can't be read");
    }
  }

  private static @Nullable Address receiverOf(Envelope message) {
    return switch (message) {
      case Envelope.Event event -> event.to();
      case Envelope.Step step -> step.to();
      case Envelope.Undo undo -> undo.to();
      case Envelope.StepReply reply -> reply.saga();
      default -> null;
    };
  }

  private boolean hasLiveEvents() {
    return !objects.eventsRest() && (inbox.hasLiveEvents() || outbox.hasOwn(Lane.EVENTS));
  }

  private void deliverLiveEvents() {
    outbox.handOwnTo(inbox, Lane.EVENTS);
    inbox.drainLiveEvents(handler);
  }

  private boolean hasBulkEvents() {
    return inbox.hasWork(Lane.EVENTS)
        && !objects.eventsRest()
        && !inbox.hasLiveEvents()
        && outbox.hasRoomForBulkEvents();
  }

  public void receiveRequests(RequestFrames.Caller caller, Input frame) {
    int bytes = frame.remaining();
    List<Request> requests = RequestFrames.readRequests(frame);
    if (requests.size() == 1 && requests.getFirst() instanceof Request.OfCut request) {
      cutter.take(caller, request);
    } else if (!requests.isEmpty()) {
      admission.add(caller, requests, bytes);
    }
  }

  /** These groups of requests should wait no longer for their sagas. */
  public void hurry(List<Long> groups) {
    sagas.hurry(groups);
    dispatcher.watchers.hurry(groups);
  }

  public void receiveParcel(int node, Input frame) {
    inbox.receive(node, frame);
  }

  public void receiveHeartbeat(int node, Input frame) {
    if (directory != null) {
      directory.receive(node, frame);
    }
  }

  public void receivePermitRequest(int node, Input frame) {
    calls.receivePermitRequest(node, frame);
  }

  public void receiveRunnerAnswer(int node, Input frame) {
    calls.receiveRunnerAnswer(node, frame);
  }

  public void receiveReceipt(int node, Input frame) {
    inbox.receiveReceipt(node, frame);
  }

  /** {@code node} does not lead {@code shard}, to which this one has sent parcels. */
  public void redirected(int shard, int node) {
    outbox.redirected(shard, node);
  }

  /** Lets out what the last committed batch had held back. */
  public void sendOutputs() {
    List<Runnable> outputs = committedOutputs;
    committedOutputs = List.of();
    outputs.forEach(Runnable::run);
    outbox.sendDue(inbox);
  }

  /**
   * Begins a round of the loop, and gives the queues that the scheduler may run in it. While its
   * {@code storeLags}, bulk work waits, so that the memory which is left goes to live work.
   */
  public List<Task> beginRound(boolean storeLags) {
    context.readClocks();
    context.batch.setBulkOverdue(objects.schedulesOverdue());
    if (!hasChanges()) {
      context.time.batchIsEmpty();
    }
    return !cutter.beginRound() || context.time.awaitsPeers()
        ? List.of()
        : storeLags ? liveTasks : tasks;
  }

  /**
   * Ends a round with the calls that its turns have asked for, for up to {@code nanos}. Returns
   * whether work is left that a client is waiting for.
   */
  public boolean endRound(long nanos) {
    outbox.endRound();
    long now = context.loop.nanos();
    long share = anyReady(urgentTasks) ? nanos / PARTS_BEHIND_URGENT_WORK : nanos;
    context.slice.begin(WorkClass.RUNNING, now, now + share);

    dispatchCalls();
    return context.slice.ranOut() || anyReady(liveTasks);
  }

  private void dispatchCalls() {
    try {
      if (!unreadableWork.rests(CALLS) && !lost.includeSplit() && !context.cutWait.lasts()) {
        calls.dispatch(dispatcher.callOwners);
      }
    } catch (UnreadableRowException unreadable) {
      unreadableWork.rest(CALLS);
      throw unreadable;
    }
  }

  private static boolean anyReady(List<Task> tasks) {
    for (int i = 0; i < tasks.size(); i++) {
      if (tasks.get(i).ready()) {
        return true;
      }
    }
    return false;
  }

  /** Whether the open batch may have turned work away. */
  public boolean batchIsFull() {
    return !context.batch.hasRoomFor(WorkClass.BULK);
  }

  /** Whether any of its queues could run now. */
  public boolean hasWork() {
    return anyReady(tasks);
  }

  /** See {@link Cutter#needsStore}. */
  public boolean cutNeedsStore() {
    return cutter.needsStore();
  }

  /** Whether nothing more may be committed or answered yet, because of a cut. */
  public boolean waitsAfterCut() {
    return context.cutWait.holdsCommits();
  }

  /**
   * Whether to {@link #seal} the open batch. {@code turnsWait} is what {@link #endRound} gave, and
   * {@code last} says that no more work will join it.
   */
  public boolean commitDue(boolean turnsWait, boolean last) {
    boolean cut = context.cuts.latest() > context.cuts.latestSealed();
    return context.batch.due(turnsWait) && (last || cut || !context.batch.gathers());
  }

  /** Closes the open batch. The one before it must have committed, and its outputs been sent. */
  public byte[] seal() {
    context.endBatch();
    holdOutputs();
    return cutter.seal(context::seal);
  }

  /**
   * What a round trip must show before the open batch may take effect, if anything.
   *
   * @param endsGroup whether it is its Raft group's last, and so gets no verdict from a successor
   */
  public @Nullable BooleanSupplier takeTimeCheck(boolean endsGroup) {
    BooleanSupplier turns = context.time.takeCheck();
    BooleanSupplier waits = hasChanges() ? context.time.checkOfWaits(endsGroup) : null;
    return both(both(turns, waits), cutter.takeCheck());
  }

  private static @Nullable BooleanSupplier both(
      @Nullable BooleanSupplier one, @Nullable BooleanSupplier other) {
    if (one == null || other == null) {
      return one == null ? other : one;
    }
    return () -> one.getAsBoolean() && other.getAsBoolean();
  }

  /** Whether the open batch changes anything. */
  public boolean hasChanges() {
    return context.rows.weight() > 0;
  }

  /** As {@link #seal}, for a batch that has only outputs, and so needs no log entry. */
  public void sealUnchanged() {
    holdOutputs();
  }

  private void holdOutputs() {
    awaitingCommit = context.batch.takeOutputs();
  }

  public void committed() {
    context.committed();
    cutter.committed();
    committedOutputs = awaitingCommit;
  }

  public void tick() {
    context.batch.tick();
    context.rows.resizeCache(context.env.shares().cacheBytes());
    context.noteRetention();
    context.noteRunning();
    context.noteResidentWork();
    context.followHistory();
    cleanup.tick();
    context.pauses.all().forEach(context.counters::paused);
    bulkSenders.forEach(BulkSender::tick);
    journal.tick();
    outbox.tick();
    inbox.tick();
    objects.tick(inbox.eventsPileUp());
    calls.tick(outbox.silenceMillis());
    sagas.tick();
    indexes.tick();
    buildChange.tick();
    context.states.save();
    lostWrites.tick();
    dispatcher.callRelease.tick();
    dispatcher.watchers.tick();
    if (directory != null) {
      directory.tick();
    }
    admission.tick(context.loop.millis());
  }

  /** Whose code the loop's thread is in, if any. */
  public @Nullable Address running() {
    return context.user.running();
  }

  public void quarantine(Address owner) {
    if (context.shard.holds(owner.hash())) {
      context.user.quarantine(owner);
      context.batch.await();
    }
  }

  public Workload workload() {
    List<Workload.Service> services =
        calls.levels().stream()
            .map(
                s ->
                    new Workload.Service(
                        s.service(), s.unsettled(), s.inFlight(), s.waitedMillis()))
            .toList();
    return new Workload(
        sagas.counts().byType(),
        Stream.concat(census.stalled().stream(), unreadableWork.count().stream()).toList(),
        services,
        objects.reader().lateSchedulesMillis());
  }

  /** The longest that any request or message now queued has waited. */
  private long queueDelayMillis() {
    long now = context.loop.millis();
    return Math.max(admission.delayMillis(now), inbox.delayMillis(now));
  }

  /** The same, for the work that shows its loop's load. */
  public long liveDelayMillis() {
    long now = context.loop.millis();
    return Math.max(admission.liveDelayMillis(now), inbox.delayMillis(now));
  }

  public Map<String, Long> gauges() {
    Map<String, Long> gauges = new LinkedHashMap<>();
    gauges.put("outboxBytes", outbox.backlogBytes());
    gauges.put("inboxBytes", inbox.queuedBytes());
    gauges.put("queuedRequests", (long) admission.size());
    gauges.put("queueDelayMillis", queueDelayMillis());
    gauges.put("slowTurns", (long) objects.slowTurns());
    gauges.put("callsInFlight", (long) calls.inFlight());
    gauges.put("callsPaced", calls.pacing() ? 1L : 0L);
    gauges.put("sweeping", context.sweep.underWay() ? 1L : 0L);
    gauges.put("uncommittedBytes", context.rows.weight());
    dispatcher.callRelease.describe(gauges::put);
    long nextWorkDue = Math.min(calls.nextDue(), Math.min(objects.nextWorkDue(), sagas.nextDue()));
    nextWorkDue = Math.min(nextWorkDue, Math.min(indexes.nextFillDue(), surveys.nextDue()));
    if (nextWorkDue != Long.MAX_VALUE) {
      gauges.put("nextWorkDue", nextWorkDue);
    }
    long nextDue = Math.min(nextWorkDue, objects.nextScheduleDue());
    if (nextDue != Long.MAX_VALUE) {
      gauges.put("nextDue", nextDue);
    }
    return gauges;
  }

  /**
   * Before {@link #close}, sets aside the outside calls that a hung turn has nothing to do with.
   */
  public SurvivingAttempts handOverCalls() {
    return calls.handOver();
  }

  /** See {@link Calls#windDown}. */
  public boolean windDownCalls(long mostMillis, boolean passesOn) {
    return calls.windDown(mostMillis, passesOn);
  }

  public boolean windDownCallsForSplit(long mostMillis) {
    return calls.windDown(mostMillis, calls.passesOnInSplit());
  }

  public AnswersOwed passAnswersToHalves(int term) {
    return calls.passOnToHalves(term);
  }

  public AnswersOwed passAnswersOn(int term, List<Integer> successors) {
    return calls.passOn(term, successors);
  }

  public void await(AnswersAwaited answers) {
    calls.await(answers);
  }

  public void inherit(SurvivingAttempts survivors) {
    calls.inherit(survivors);
  }

  /**
   * Ends the leadership. Callers whose requests may have run are told that the outcome is unknown.
   */
  public void close(int nextLeader) {
    context.user.close();
    calls.close();
    admission.close(nextLeader);
    cutter.close();
    context.closeAccounts();
  }
}
