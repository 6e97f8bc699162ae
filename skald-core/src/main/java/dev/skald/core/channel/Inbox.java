package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.frame.Frames;
import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Use;
import dev.skald.core.scheduler.Congestion;
import dev.skald.core.state.Key;
import dev.skald.core.state.Prefetch;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Table;
import dev.skald.core.state.WorkInvariant;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's incoming parcels. Each channel's high-water mark moves in the same batch as the effects
 * that it counts, which is what makes a repeated parcel harmless.
 *
 * <p>Events from live work and from bulk work share a lane, since one sender may do both and its
 * order must hold. So each parcel says how many bytes live work has sent, and that many of the
 * lane's bytes are handled as live work, whichever they are.
 */
public final class Inbox {
  private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);

  /**
   * Beyond this, or its part of the node's budget, a lane drops parcels, which their senders still
   * hold.
   */
  private static final int QUEUE_BYTES = 8 << 20;

  /** The most of a lane's parcels that wait for one which they have overtaken. */
  private static final int OVERTAKING_BYTES = 4 << 20;

  private static final int OVERTAKING_OVERHEAD = 128;
  private static final int WIDE_WINDOW = 1 << 20;
  private static final int NARROW_WINDOW = 32 << 10;

  private static final IncomingChannel[] NO_SOURCES = {};

  private record Arrival(
      IncomingChannel source,
      long number,
      Input messages,
      int start,
      int size,
      long at,
      Prefetch rows) {}

  private final class Queue {
    final Budget.Account memory;
    final Budget.Account overtakingMemory = context.account(Use.EARLY_PARCELS);
    final Congestion congestion = new Congestion(context.loop.millis());
    final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    final Lookahead ahead = new Lookahead();
    long bytes;
    long overtakingBytes;

    Queue(Use use) {
      memory = context.account(use);
    }

    boolean hasRoom() {
      return bytes < QUEUE_BYTES && memory.hasRoom();
    }

    void charge() {
      memory.hold(bytes);
      overtakingMemory.hold(overtakingBytes);
    }

    boolean ready() {
      return !arrivals.isEmpty() && arrivals.element().rows().done();
    }

    long delayMillis(long now) {
      return arrivals.isEmpty() ? 0 : now - arrivals.element().at();
    }

    long excessMillis(long queued) {
      return congestion.congested()
          ? congestion.excessMillis(queued, delayMillis(context.loop.millis()))
          : 0;
    }
  }

  private Prefetch.Needs<Envelope> spilled = (message, needed) -> {};
  private Consumer<List<Envelope>> warmer = messages -> {};
  private BiConsumer<String, RuntimeException> blocked = (channel, cause) -> {};
  private Consumer<String> unblocked = channel -> {};
  private BooleanSupplier awaitsSplit = () -> false;
  private final BatchContext context;
  private final Outbox outbox;
  private final Marks marks;

  /** By shard, and then by lane. */
  private final Map<Integer, IncomingChannel[]> sources = new TreeMap<>();

  private final IncomingChannel[] own;
  private final Queue[] queues;
  private final Queue events;
  private final OwedReceipts owed;
  private long liveEventBytes;
  private boolean warnedOfSplit;

  /** {@code outbox} is the same shard's, and takes the receipts for what it has sent. */
  public Inbox(BatchContext context, Outbox outbox) {
    this.context = context;
    this.outbox = outbox;
    owed = new OwedReceipts(context, this::sendReceipt);
    marks = context.resident(Resident.Kind.INBOX_MARKS, Marks::new);
    own = sourcesOf(context.shard.id());
    queues = Stream.of(Lane.values()).map(lane -> new Queue(useOf(lane))).toArray(Queue[]::new);
    events = queues[Lane.EVENTS.ordinal()];
  }

  private static Use useOf(Lane lane) {
    return switch (lane) {
      case URGENT -> Use.URGENT_PARCELS;
      case STEPS -> Use.STEP_PARCELS;
      case EVENTS -> Use.EVENT_PARCELS;
    };
  }

  /**
   * Queues a parcel once it is the next on its channel, and passes on the receipts that it bears.
   */
  public void receive(int node, Input frame) {
    int shard = frame.i32();
    Addressee addressee = Addressee.read(frame);
    Lane lane = addressee.lane();
    long stamp = frame.varlong();
    long number = frame.varlong();
    long confirmed = number - frame.varint();
    long liveBytes = frame.varlong();
    Restarts restarts = Restarts.read(frame);
    Predecessor first = number == 0 ? Predecessor.read(frame) : Predecessor.NONE;
    List<Receipt> riding = frame.list(Receipt::read);
    if (shard < 0 || shard >= Address.HASHES) {
      throw new MalformedException("a parcel is from no shard");
    }
    if (isForHalfOfLostSplit(shard, addressee)) {
      return;
    }
    IncomingChannel source = source(shard, lane);
    source.node = node;
    source.prompt = addressee.patient() ? source.prompt : Math.max(source.prompt, number + 1);
    noteLive(lane, liveBytes);
    if (context.cuts.admits(stamp)) {
      queue(source, number, confirmed, restarts, first, frame);
    } else {
      context.cuts.hold(
          stamp, frame.remaining(), () -> queue(source, number, confirmed, restarts, first, frame));
    }
    for (Receipt receipt : riding) {
      passOn(receipt, node, stamp);
    }
  }

  /** As {@link #closeWhile}, for a split of which only the sender knows so far. */
  private boolean isForHalfOfLostSplit(int sender, Addressee addressee) {
    boolean lost = addressee.end() < context.shard.end() && context.lastLed.era() > 0;
    if (lost && !warnedOfSplit && !awaitsSplit.getAsBoolean()) {
      warnedOfSplit = true;
      LOG.warn(
          "Shard {} has lost a split that shard {} knows of, whose messages wait until it is made again.",
          context.shard.id(),
          sender);
    }
    return lost;
  }

  /** Passes on a receipt that has come alone. */
  public void receiveReceipt(int node, Input frame) {
    long stamp = frame.varlong();
    passOn(Receipt.read(frame), node, stamp);
  }

  private void passOn(Receipt receipt, int node, long stamp) {
    if (context.cuts.admits(stamp)) {
      take(receipt, node);
    } else {
      context.cuts.hold(stamp, 0, () -> take(receipt, node));
    }
  }

  /**
   * Holds a receipt back until its replies have been handled, and asks for any that are missing.
   */
  private void take(Receipt receipt, int node) {
    if (receipt.replies() == 0) {
      outbox.receive(receipt, node);
      return;
    }
    IncomingChannel replies = source(receipt.destination(), Lane.URGENT);
    if (receipt.replies() <= replies.mark.handled) {
      outbox.receive(receipt.withoutReplies(receipt.resendFrom()), node);
      return;
    }
    outbox.receive(receipt, node);
    replies.node = node;
    replies.heldReceipts.add(receipt);
    if (receipt.replies() > replies.expected) {
      replies.tooEarly = Math.max(replies.tooEarly, receipt.replies() - 1);
      owed.owe(replies, 1);
    }
  }

  /**
   * Moves the mark if either end has lost commits: back to the first number that the sender uses
   * again, or on to the first parcel that it still has. Gives false for a parcel of a past era.
   */
  private boolean align(IncomingChannel source, long confirmed, Restarts restarts) {
    context.followHistory(); // The parcel may come from a shard that has just gone back.
    int era = restarts.era();
    Marks.Mark mark = source.mark;
    if (era > mark.era) {
      long reused = restarts.firstReusedAfter(mark.era);
      moveMark(source, era, Math.min(mark.handled, reused), mark.handled < reused);
    }
    if (confirmed > source.expected && context.lastLed.era() > 0) {
      moveMark(source, mark.era, confirmed, false);
    }
    return era == mark.era;
  }

  private void moveMark(IncomingChannel source, int era, long handled, boolean keepsPart) {
    Queue queue = queues[source.lane.ordinal()];
    source.overtaking.values().forEach(kept -> queue.overtakingBytes -= overtakingCost(kept));
    source.overtaking.clear();
    source.heldReceipts.clear();
    marks.move(source.mark, era, handled, keepsPart ? source.mark.handledBytes : 0);
    forgetQueued(source);
    if (source.own) {
      source.committedEra = era; // The sender's backlog commits with the mark.
      return;
    }
    context.afterEventualCommit(
        () -> {
          source.committedEra = era;
          owed.confirm(source, handled, 0, false);
        });
  }

  private static int overtakingCost(Input parcel) {
    return OVERTAKING_OVERHEAD + parcel.remaining();
  }

  void receiveOwn(ChannelSpec channel, long number, long liveBytes, Input messages) {
    noteLive(channel.lane(), liveBytes);
    Predecessor first = number == 0 ? channel.predecessor() : Predecessor.NONE;
    queue(own[channel.lane().ordinal()], number, 0, channel.restarts(), first, messages);
  }

  private void noteLive(Lane lane, long bytes) {
    liveEventBytes += lane == Lane.EVENTS ? bytes : 0;
  }

  private void queue(
      IncomingChannel source,
      long number,
      long confirmed,
      Restarts restarts,
      Predecessor first,
      Input frame) {
    if (awaitsSplit.getAsBoolean() || !align(source, confirmed, restarts)) {
      return;
    }
    Queue queue = queues[source.lane.ordinal()];
    if (number > source.expected
        && queue.overtakingBytes < OVERTAKING_BYTES
        && queue.overtakingMemory.hasRoom()
        && source.overtaking.putIfAbsent(number, frame) == null) {
      queue.overtakingBytes += overtakingCost(frame);
    }
    queueIfNext(source, number, first, frame);
    while (!source.overtaking.isEmpty() && source.overtaking.firstKey() <= source.expected) {
      Map.Entry<Long, Input> kept = source.overtaking.pollFirstEntry();
      queue.overtakingBytes -= overtakingCost(kept.getValue());
      queueIfNext(source, kept.getKey(), Predecessor.NONE, kept.getValue());
    }
    queue.charge();
  }

  private void queueIfNext(IncomingChannel source, long number, Predecessor first, Input frame) {
    Lane lane = source.lane;
    boolean early = first.parcels() > 0 && source(first.source(), lane).expected < first.parcels();
    Queue queue = queues[lane.ordinal()];
    if (number == source.expected && !early && queue.hasRoom()) {
      Prefetch rows = context.prefetch(frame, this::listRows);
      Arrival arrival =
          new Arrival(
              source,
              number,
              frame,
              frame.position(),
              frame.remaining(),
              context.loop.millis(),
              rows);
      if (number == source.mark.handled) {
        frame.skip(source.mark.handledBytes);
      }
      queue.arrivals.add(arrival);
      queue.bytes += arrival.size();
      queue.charge();
      source.expected++;
    } else {
      if (early || number > source.expected) {
        source.tooEarly = Math.max(source.tooEarly, number);
      }
      owed.owe(source, 1); // Its sender is repeating itself, or should be.
    }
  }

  /**
   * Drops all parcels while the shard has yet to make a lost split again. Senders may have numbered
   * each half's parcels apart, and both halves will start with the marks of the whole.
   */
  public void closeWhile(BooleanSupplier awaitsSplit) {
    this.awaitsSplit = awaitsSplit;
  }

  /** Names the rows that a message will read if its saga or its step is no longer resident. */
  public void fetchSpilledWith(Prefetch.Needs<Envelope> spilled) {
    this.spilled = spilled;
  }

  /** Tells of each channel whose next message keeps being dropped, and of any that goes on. */
  public void onBlocked(BiConsumer<String, RuntimeException> blocked, Consumer<String> unblocked) {
    this.blocked = blocked;
    this.unblocked = unblocked;
  }

  /** Shows {@code warmer} a few messages at a time, shortly before they are handed over. */
  public void warmWith(Consumer<List<Envelope>> warmer) {
    this.warmer = warmer;
  }

  /** Names the row of each object and saga that a parcel's messages are for. */
  private void listRows(Input parcel, Consumer<Key> needed) {
    Input messages = parcel.duplicate();
    try {
      while (messages.remaining() > 0) {
        switch (Envelope.read(messages)) {
          case Envelope.Event event -> needed.accept(Key.of(Table.OBJECT.key(event.to())));
          case Envelope.Step step -> needed.accept(Key.of(Table.OBJECT.key(step.to())));
          case Envelope.Undo undo -> needed.accept(Key.of(Table.OBJECT.key(undo.to())));
          case Envelope.Start start -> context.names.listRow(start.saga(), needed);
          case Envelope.ChildStart start -> context.names.listRow(start.child(), needed);
          case Envelope.ChildOrder order -> needed.accept(Key.of(Table.SAGA.key(order.child())));
          case Envelope other -> spilled.list(other, needed);
        }
      }
    } catch (MalformedException bad) {
      // It is reported when its turn comes.
    }
  }

  private IncomingChannel source(int shard, Lane lane) {
    return sourcesOf(shard)[lane.ordinal()];
  }

  private IncomingChannel[] sourcesOf(int shard) {
    IncomingChannel[] lanes = sources.get(shard);
    if (lanes == null) {
      lanes =
          Stream.of(Lane.values())
              .map(
                  lane ->
                      new IncomingChannel(
                          shard, lane, marks.of(shard, lane), shard == context.shard.id()))
              .toArray(IncomingChannel[]::new);
      sources.put(shard, lanes);
    }
    return lanes;
  }

  public boolean hasWork(Lane lane) {
    return queues[lane.ordinal()].ready();
  }

  public boolean hasLiveEvents() {
    return liveEventBytes > 0 && events.ready();
  }

  /** Hands over a lane's messages, while there is room. */
  public void drain(Lane lane, Consumer<Envelope> handler) {
    drain(queues[lane.ordinal()], false, handler);
  }

  /** The same, for only as many events as live work has sent. */
  public void drainLiveEvents(Consumer<Envelope> handler) {
    drain(events, true, handler);
  }

  private void drain(Queue queue, boolean onlyLive, Consumer<Envelope> handler) {
    boolean room = !onlyLive || liveEventBytes > 0;
    while (room && queue.ready()) {
      Arrival arrival = queue.arrivals.element();
      IncomingChannel source = arrival.source();
      WorkInvariant.HANDLED_IN_ORDER.check(
          arrival.number() == source.mark.handled,
          "number %d came when %d was next",
          arrival.number(),
          source.mark.handled);
      Input messages = arrival.messages();
      long extent = context.batch.extent();
      outbox.answer(source.lane == Lane.STEPS ? source.shard : Outbox.NO_SHARD);
      while (room && messages.remaining() > 0) {
        int at = messages.position();
        try {
          Envelope envelope = next(queue, messages);
          // After a split, both halves get the parcels that were made for the whole.
          if (context.shard.holds(envelope.destination())
              || envelope instanceof Envelope.ForShard) {
            handler.accept(envelope);
          } else {
            source.prompt = source.expected; // The receipt tells its sender of the split.
          }
        } catch (BadMessageException bad) {
          outbox.answer(Outbox.NO_SHARD);
          drop(arrival, at, bad);
          return;
        }
        if (source.dropped) {
          source.dropped = false;
          unblocked.accept(source.name());
        }
        queue.congestion.served(messages.position() - at);
        liveEventBytes -= onlyLive ? Math.min(liveEventBytes, messages.position() - at) : 0;
        room = context.hasRoom() && (!onlyLive || liveEventBytes > 0);
      }
      outbox.answer(Outbox.NO_SHARD);
      boolean patient = source.mark.handled >= source.prompt && !source.own;
      Marks.Mark mark = source.mark;
      if (messages.remaining() > 0) {
        marks.move(mark, mark.era, mark.handled, messages.position() - arrival.start());
      } else {
        queue.arrivals.remove();
        queue.bytes -= arrival.size();
        queue.charge();
        source.delayMillis = Math.max(source.delayMillis, context.slice.millis() - arrival.at());
        marks.move(mark, mark.era, mark.handled + 1, 0);
        confirmOnceCommitted(source, mark.handled, arrival.size(), patient);
      }
      if (patient) {
        context.batch.isHousekeepingSince(extent);
      }
      for (Receipt held; (held = source.heldReceipts.poll(mark.handled)) != null; ) {
        outbox.receive(held.withoutReplies(-1), source.node);
      }
    }
  }

  private void confirmOnceCommitted(
      IncomingChannel source, long handled, int bytes, boolean patient) {
    if (source.own) {
      // The sender's backlog commits with the mark, so it can be told at once.
      source.committed = handled;
      sendReceipt(source);
    } else {
      context.afterEventualCommit(() -> owed.confirm(source, handled, bytes, patient));
    }
  }

  /** Takes a message from the queue's first parcel. */
  private Envelope next(Queue queue, Input parcel) {
    if (queue.ahead.isEmpty()) {
      for (Arrival arrival : queue.arrivals) {
        if (!queue.ahead.add(arrival.messages())) {
          break;
        }
      }
      warmer.accept(queue.ahead.messages());
    }
    return queue.ahead.take(parcel);
  }

  /** Forgets a parcel from {@code at} on, and those behind it. Their sender still has them. */
  private void drop(Arrival arrival, int at, BadMessageException cause) {
    IncomingChannel source = arrival.source();
    if (source.dropped) {
      blocked.accept(source.name(), cause); // It was not merely damaged on its way.
    } else {
      LOG.error("Dropped a parcel from node {}: {}", source.node + 1, cause.getMessage());
    }
    source.dropped = true;
    marks.move(source.mark, source.mark.era, source.mark.handled, at - arrival.start());
    forgetQueued(source);
  }

  private void forgetQueued(IncomingChannel source) {
    Queue queue = queues[source.lane.ordinal()];
    queue.ahead.clear();
    queue.arrivals.removeIf(queued -> queued.source().equals(source));
    queue.bytes = queue.arrivals.stream().mapToLong(Arrival::size).sum();
    queue.charge();
    source.expected = source.mark.handled;
  }

  /**
   * Adds the receipts that are owed to {@code shard} to a parcel that leaves for it, at {@code
   * node}.
   */
  void writeReceipts(int shard, int node, Output frame) {
    int count = frame.size();
    frame.u8(0);
    for (IncomingChannel source : sources.getOrDefault(shard, NO_SOURCES)) {
      if (source.owedSince != IncomingChannel.NEVER && source.node == node) {
        takeReceipt(source).writeTo(frame).array()[count]++;
      }
    }
  }

  private void sendReceipt(IncomingChannel source) {
    Receipt receipt = takeReceipt(source);
    if (source.own) {
      outbox.receive(receipt, source.node);
    } else {
      Output frame = Frames.start(Frames.Kind.RECEIPT, source.shard, 32);
      context.loop.send(source.node, receipt.writeTo(frame.varint(context.cuts.stamp())).toBytes());
    }
  }

  private Receipt takeReceipt(IncomingChannel source) {
    long resendFrom = source.tooEarly >= source.expected ? source.expected : -1;
    long delayMillis = source.delayMillis;
    source.delayMillis = 0;
    source.tooEarly = -1;
    source.unconfirmedBytes = 0;
    source.receiptDue = source.owedSince = IncomingChannel.NEVER;
    return new Receipt(
        context.shard.id(),
        context.shard.end(),
        source.lane,
        source.committedEra,
        source.committed,
        resendFrom,
        queues[source.lane.ordinal()].bytes < WIDE_WINDOW ? WIDE_WINDOW : NARROW_WINDOW,
        (int) excessMillis(),
        (int) delayMillis,
        source.expected > source.mark.handled,
        source.lane == Lane.STEPS && !source.own ? outbox.patientRepliesTo(source.shard) : 0);
  }

  /** For how long no new work should come this way, or 0 unless live work congests it. */
  public long excessMillis() {
    long most = 0;
    for (Queue queue : queues) {
      long live = queue.equals(events) ? Math.min(queue.bytes, liveEventBytes) : queue.bytes;
      most = Math.max(most, queue.excessMillis(live));
    }
    return most;
  }

  /** Whether events of any kind come faster than they are handled. */
  public boolean eventsPileUp() {
    return events.excessMillis(events.bytes) > 0;
  }

  /** The longest that any message now queued has waited. */
  public long delayMillis(long now) {
    return Stream.of(queues).mapToLong(queue -> queue.delayMillis(now)).max().orElseThrow();
  }

  public long queuedBytes() {
    return Stream.of(queues).mapToLong(queue -> queue.bytes).sum();
  }

  public void tick() {
    long now = context.loop.millis();
    for (Queue queue : queues) {
      queue.congestion.observe(now, queue.delayMillis(now));
    }
    owed.tick();
  }
}
