package dev.skald.core.leader;

import dev.skald.core.call.Calls;
import dev.skald.core.channel.Inbox;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.Receipt;
import dev.skald.core.context.Context;
import dev.skald.core.context.Slices;
import dev.skald.core.context.Slices.Length;
import dev.skald.core.directory.Directory;
import dev.skald.core.journal.Journal;
import dev.skald.core.object.ObjectEngine;
import dev.skald.core.routing.Address;
import dev.skald.core.routing.Exchange;
import dev.skald.core.routing.Request;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.wire.Input;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Runs a shard's turns ahead of the commit, one batch at a time. Nothing that a batch does is seen
 * outside until it has committed, and all that has not is dropped along with this object.
 */
public final class Leader {
  /**
   * New work that one batch takes. As a node nears its limit its commits slow down, so these cap
   * the rate of new work at what it can finish, and the wait for each commit with it.
   */
  private static final int STARTS_PER_BATCH = 112;

  private static final int CALLS_PER_BATCH = 2048;

  /** What new work may still take of those, while a crowded shard is behind with accepted work. */
  private static final double LEAST_SHARE = 0.2;

  /** How long a crowded shard keeps a batch open, at most. */
  private static final long FILLING_NANOS = 10_000_000;

  /** The most rows that are looked at in a tick, to remove those that a split has taken away. */
  private static final int SWEPT_PER_TICK = 512;

  private final Context context;
  private final Outbox outbox;
  private final Inbox inbox;
  private final Calls calls;
  private final ObjectEngine objects;
  private final SagaEngine sagas;
  private final @Nullable Directory directory;
  private final Dispatcher dispatcher;
  private final RequestQueue starts;
  private final RequestQueue others;
  private final StallWatch stalls;

  private List<Runnable> awaitingCommit = List.of();
  private List<Runnable> released = List.of();
  private boolean filling;
  private boolean ticked;
  private boolean maySweep = true;

  public Leader(Context context) {
    this.context = context;
    Journal journal = new Journal(context);
    outbox = new Outbox(context);
    inbox = new Inbox(context, outbox::receive);
    calls = new Calls(context);
    objects = new ObjectEngine(context, journal, outbox, calls);
    sagas = new SagaEngine(context, journal, outbox, calls);
    directory = context.shard.id() == Directory.SHARD ? new Directory(context) : null;
    dispatcher = new Dispatcher(context, outbox, calls, objects, sagas, directory);
    starts = new RequestQueue(context, STARTS_PER_BATCH, dispatcher);
    others = new RequestQueue(context, CALLS_PER_BATCH, dispatcher);
    stalls = new StallWatch(context, calls);
  }

  public void receiveRequests(Exchange.Caller caller, Input frame) {
    int bytes = frame.remaining();
    List<Request> requests = Exchange.readRequests(frame);
    if (!requests.isEmpty()) {
      (requests.getFirst() instanceof Request.Start ? starts : others).add(caller, requests, bytes);
    }
  }

  public void receiveParcel(int node, Input frame) {
    inbox.receive(node, frame);
  }

  public void receiveHello(int node, Input frame) {
    if (directory != null) {
      directory.receive(node, frame);
    }
  }

  public void receivePermitRequest(int node, Input frame) {
    calls.receivePermitRequest(node, frame);
  }

  public void receivePermit(Input frame) {
    calls.receivePermit(frame);
  }

  public void receiveReceipt(int node, Input frame) {
    Receipt receipt = Receipt.read(frame);
    context.env.leaders().answered(receipt.destination(), node);
    outbox.receive(receipt);
  }

  /** {@code node} does not lead {@code shard}, to which this one has sent parcels. */
  public void redirected(int shard, int node) {
    outbox.redirected(shard, node);
  }

  /** Lets out what the last committed batch had held back. */
  public void release() {
    List<Runnable> outputs = released;
    released = List.of();
    outputs.forEach(Runnable::run);
  }

  /**
   * Fills the open batch, most urgent work first. Returns whether it stopped only to share the
   * loop.
   */
  public boolean runTurns() {
    Slices slices = context.slices;
    context.readClocks();
    slices.beginRound(starts.stands() || others.stands());
    boolean behind = runUrgent();
    boolean moreDue = runDue();
    slices.start(Length.SHORT);
    inbox.drain(Lane.ORDINARY, dispatcher::handle);
    behind |= slices.takeRanOut();
    runRequests(behind && slices.crowded() ? LEAST_SHARE : 1);
    runOwnMessages();
    slices.start(Length.FULL);
    stalls.look(outbox.silenceMillis());
    calls.dispatch(dispatcher);
    sweep();
    slices.endRound();
    boolean moreAwaited = slices.takeRanOut() || behind;
    filling = moreAwaited && slices.crowded();
    return moreAwaited || moreDue;
  }

  /** Returns whether time ran out. */
  private boolean runUrgent() {
    context.slices.start(Length.FULL);
    outbox.handOwnTo(inbox);
    inbox.drain(Lane.URGENT, dispatcher::handle);
    context.slices.start(Length.FULL);
    calls.settle(dispatcher);
    return context.slices.takeRanOut();
  }

  /** Returns whether time ran out. */
  private boolean runDue() {
    context.slices.start(Length.FULL);
    sagas.runDue();
    objects.runDue();
    return context.slices.takeRanOut();
  }

  private void runRequests(double share) {
    context.slices.start(Length.SHORT);
    others.drain(share);
    context.slices.start(Length.SHORT);
    starts.drain(share);
  }

  private void runOwnMessages() {
    context.slices.start(Length.FULL);
    while (outbox.handOwnTo(inbox)) {
      inbox.drain(Lane.URGENT, dispatcher::handle);
      inbox.drain(Lane.ORDINARY, dispatcher::handle);
    }
  }

  private void sweep() {
    if (maySweep && context.sweep.underWay() && context.hasRoom()) {
      maySweep = false;
      context.sweep.advance(Math.min(SWEPT_PER_TICK, 4 * context.env.settings().queueWindow()));
      // The first such commit also tells the followers that the split has committed.
      context.hurry();
    }
  }

  /**
   * Whether the open batch should wait for the turns that the last round left. A crowded shard's
   * short rounds would otherwise make many small commits, just when it can least afford them.
   */
  public boolean wantsMoreTurns() {
    return filling && context.batchAgeNanos() < FILLING_NANOS;
  }

  /**
   * Whether the open batch is worth a commit: at once if anyone waits for it, or else after a tick.
   */
  public boolean wantsCommit() {
    return context.pressing() || (ticked && !context.batchIsEmpty());
  }

  /** Closes the open batch. The one before it must have committed and been released. */
  public byte[] seal() {
    holdOutputs();
    return context.rows.seal(context.passed());
  }

  /** Whether the open batch changes any row. */
  public boolean hasChanges() {
    return context.rows.weight() > 0;
  }

  /** As {@link #seal}, for a batch that has only outputs, and so needs no log entry. */
  public void sealUnchanged() {
    holdOutputs();
    context.rows.sealUnchanged();
  }

  private void holdOutputs() {
    ticked = false;
    stalls.sealed();
    awaitingCommit = context.takeOutputs();
  }

  public void committed() {
    stalls.committed();
    context.rows.committed();
    released = awaitingCommit;
  }

  public void tick() {
    ticked = !context.batchIsEmpty();
    maySweep = true;
    outbox.tick();
    inbox.tick();
    calls.tick();
    sagas.tick();
    if (directory != null) {
      directory.tick();
    }
    starts.shed();
    if (starts.stands()) {
      calls.startsWait();
    }
    others.shed();
  }

  /** Whose code the loop's thread is in, if any. */
  public @Nullable Address running() {
    return context.user.running();
  }

  public void quarantine(Address owner) {
    if (context.shard.holds(owner.hash())) {
      context.user.quarantine(owner);
      context.hurry();
    }
  }

  public Map<String, Long> gauges() {
    Map<String, Long> gauges = new LinkedHashMap<>();
    gauges.put("outboxBytes", outbox.backlogBytes());
    gauges.put("inboxBytes", inbox.queuedBytes());
    gauges.put("queuedRequests", (long) starts.size() + others.size());
    gauges.put("callsInFlight", (long) calls.inFlight());
    gauges.put("callsPaced", calls.pacing() ? 1L : 0L);
    gauges.put("sweeping", context.sweep.underWay() ? 1L : 0L);
    gauges.put("uncommittedBytes", context.rows.weight());
    long nextWorkDue = Math.min(calls.nextDue(), Math.min(objects.nextWorkDue(), sagas.nextDue()));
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
   * Ends the leadership. Callers whose requests may have run are told that the outcome is unknown.
   */
  public void close(int nextLeader) {
    context.user.close();
    starts.close(nextLeader);
    others.close(nextLeader);
  }
}
