package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.scheduler.Congestion;
import dev.skald.core.state.Key;
import dev.skald.core.state.Prefetch;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import dev.skald.core.wire.Output;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A shard's incoming parcels. Each channel's high-water mark is a row of the same batch as the
 * effects that it counts, which is what makes a repeated parcel harmless.
 */
public final class Inbox {
  private static final Logger LOG = LoggerFactory.getLogger(Inbox.class);

  /** Beyond this, a lane drops parcels, which their senders still hold. */
  private static final int QUEUE_BYTES = 8 << 20;

  /** The most of a lane's parcels that wait for one which they have overtaken. */
  private static final int OVERTAKING_BYTES = 4 << 20;

  private static final int OVERTAKING_OVERHEAD = 128;
  private static final int WIDE_WINDOW = 1 << 20;
  private static final int NARROW_WINDOW = 32 << 10;

  /** Receipts wait for a tick, unless they confirm this much. */
  private static final int PROMPT_RECEIPT_BYTES = 24 << 10;

  /**
   * Beyond this many in a tick, receipts wait longer. In a large cluster, nearly every parcel would
   * otherwise have one of its own.
   */
  private static final int RECEIPTS_PER_TICK = 24;

  private static final int MOST_TICKS_OWED = 5;

  /** The receiving end of one channel. Its row is the mark. */
  private final class Source implements Row {
    final int shard;
    final Lane lane;
    final Key key;
    // The mark: whole parcels handled, and bytes of the next, since one may span batches.
    long handled;
    int handledBytes;
    long committed;
    long expected;
    int node;

    // The sender's era that the mark belongs to, and that of `committed`. Read on first need.
    int era;
    int committedEra;

    /** The highest parcel that has come too early since the last receipt, or -1. */
    long tooEarly = -1;

    /** Those that came too early, by number. Sent again, they might overtake each other again. */
    final TreeMap<Long, Input> overtaking = new TreeMap<>();

    int unconfirmedBytes;
    long owedSinceTick;

    Source(int shard, Lane lane) {
      this.shard = shard;
      this.lane = lane;
      key = Key.of(Table.INBOX_MARK.key().i32(shard).u8(lane.ordinal()));
      context.rows.get(key, this::restore);
    }

    Key eraKey() {
      return Key.of(Table.HISTORY.key().u8(2).i32(shard).u8(lane.ordinal()));
    }

    boolean isOwn() {
      return shard == context.shard.id();
    }

    private Source restore(Input in) {
      handled = committed = expected = in.varlong();
      handledBytes = in.varint();
      return this;
    }

    @Override
    public void writeTo(Output out) {
      out.varint(handled).varint(handledBytes);
    }
  }

  private record Arrival(
      Source source, Input messages, int start, int size, long at, Prefetch rows) {}

  private final class Queue {
    final Congestion congestion = new Congestion(context.loop.millis());
    final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    long bytes;
    long overtakingBytes;

    boolean ready() {
      return !arrivals.isEmpty() && arrivals.element().rows().done();
    }

    long delayMillis(long now) {
      return arrivals.isEmpty() ? 0 : now - arrivals.element().at();
    }

    long excessMillis() {
      return congestion.congested()
          ? congestion.excessMillis(bytes, delayMillis(context.loop.millis()))
          : 0;
    }
  }

  private final BatchContext context;
  private final Consumer<Receipt> ownReceipts;
  private final Map<Long, Source> sources = new HashMap<>();
  private final Queue[] queues;
  private final SequencedSet<Source> owedReceipts = new LinkedHashSet<>();
  private long ticks;

  /** {@code ownReceipts} takes the receipts for what this shard has sent itself. */
  public Inbox(BatchContext context, Consumer<Receipt> ownReceipts) {
    this.context = context;
    this.ownReceipts = ownReceipts;
    queues = new Queue[] {new Queue(), new Queue()};
  }

  /** Queues a parcel once it is the next on its channel. */
  public void receive(int node, Input frame) {
    int shard = frame.i32();
    Lane lane = Lane.read(frame);
    long stamp = frame.varlong();
    long number = frame.varlong();
    long confirmed = number - frame.varint();
    Restarts restarts = Restarts.read(frame);
    Predecessor first = number == 0 ? Predecessor.read(frame) : Predecessor.NONE;
    Source source = source(shard, lane);
    source.node = node;
    if (context.cuts.admits(stamp)) {
      queue(source, number, confirmed, restarts, first, frame);
    } else {
      context.cuts.hold(stamp, () -> queue(source, number, confirmed, restarts, first, frame));
    }
  }

  /**
   * Moves the mark if either end has lost commits: back to the first number that the sender uses
   * again, or on to the first parcel that it still has. Gives false for a parcel of a past era.
   */
  private boolean align(Source source, long confirmed, Restarts restarts) {
    int era = restarts.era();
    if (era > 0 && source.era == 0) {
      Row.Raw stored = context.rows.get(source.eraKey(), Row.Raw::read);
      source.era = source.committedEra = stored == null ? 0 : new Input(stored.bytes()).varint();
    }
    if (era > source.era) {
      long reused = restarts.firstReusedAfter(source.era);
      source.era = era;
      context.rows.put(source.eraKey(), new Row.Raw(new Output(5).varint(era).toBytes()));
      moveMark(source, Math.min(source.handled, reused), source.handled < reused);
    }
    if (confirmed > source.expected && context.lineage.era() > 0) {
      moveMark(source, confirmed, false);
    }
    return era == source.era;
  }

  private void moveMark(Source source, long handled, boolean keepsPart) {
    Queue queue = queues[source.lane.ordinal()];
    source.overtaking.values().forEach(kept -> queue.overtakingBytes -= overtakingCost(kept));
    source.overtaking.clear();
    source.handled = handled;
    forgetQueued(source, keepsPart ? source.handledBytes : 0);
    int era = source.era;
    if (source.isOwn()) {
      source.committedEra = era; // The sender's rows commit with the mark.
      return;
    }
    context.afterEventualCommit(
        () -> {
          source.committedEra = era;
          confirm(source, handled, 0);
        });
  }

  private static int overtakingCost(Input parcel) {
    return OVERTAKING_OVERHEAD + parcel.remaining();
  }

  void receiveOwn(Lane lane, long number, Restarts restarts, Predecessor first, Input messages) {
    queue(source(context.shard.id(), lane), number, 0, restarts, first, messages);
  }

  private void queue(
      Source source,
      long number,
      long confirmed,
      Restarts restarts,
      Predecessor first,
      Input frame) {
    if (!align(source, confirmed, restarts)) {
      return;
    }
    Queue queue = queues[source.lane.ordinal()];
    if (number > source.expected
        && queue.overtakingBytes < OVERTAKING_BYTES
        && source.overtaking.putIfAbsent(number, frame) == null) {
      queue.overtakingBytes += overtakingCost(frame);
    }
    queueIfNext(source, number, first, frame);
    while (!source.overtaking.isEmpty() && source.overtaking.firstKey() <= source.expected) {
      Map.Entry<Long, Input> kept = source.overtaking.pollFirstEntry();
      queue.overtakingBytes -= overtakingCost(kept.getValue());
      queueIfNext(source, kept.getKey(), Predecessor.NONE, kept.getValue());
    }
  }

  private void queueIfNext(Source source, long number, Predecessor first, Input frame) {
    Lane lane = source.lane;
    boolean early = first.parcels() > 0 && source(first.source(), lane).expected < first.parcels();
    Queue queue = queues[lane.ordinal()];
    if (number == source.expected && !early && queue.bytes < QUEUE_BYTES) {
      Prefetch rows = context.prefetch(frame, this::listRows);
      Arrival arrival =
          new Arrival(
              source, frame, frame.position(), frame.remaining(), context.loop.millis(), rows);
      if (number == source.handled) {
        frame.skip(source.handledBytes);
      }
      queue.arrivals.add(arrival);
      queue.bytes += arrival.size();
      source.expected++;
    } else {
      if (early || number > source.expected) {
        source.tooEarly = Math.max(source.tooEarly, number);
      }
      owe(source);
    }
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
          case Envelope.StepReply reply -> needed.accept(Key.of(Table.SAGA.key(reply.saga())));
          default -> {}
        }
      }
    } catch (MalformedException bad) {
      // It is reported when its turn comes.
    }
  }

  private Source source(int shard, Lane lane) {
    return sources.computeIfAbsent(2L * shard + lane.ordinal(), id -> new Source(shard, lane));
  }

  public boolean hasWork(Lane lane) {
    return queues[lane.ordinal()].ready();
  }

  /** Hands over a lane's messages, while there is room. */
  public void drain(Lane lane, Consumer<Envelope> handler) {
    Queue queue = queues[lane.ordinal()];
    boolean room = true;
    while (room && queue.ready()) {
      Arrival arrival = queue.arrivals.element();
      Source source = arrival.source();
      Input messages = arrival.messages();
      while (room && messages.remaining() > 0) {
        int at = messages.position();
        try {
          Envelope envelope = read(messages);
          // After a split, both halves get the parcels that were made for the whole.
          if (context.shard.holds(envelope.destination())) {
            handler.accept(envelope);
          }
        } catch (BadMessageException bad) {
          drop(arrival, at, bad);
          return;
        }
        queue.congestion.served(messages.position() - at);
        room = context.hasRoom();
      }
      if (messages.remaining() > 0) {
        source.handledBytes = messages.position() - arrival.start();
      } else {
        queue.arrivals.remove();
        queue.bytes -= arrival.size();
        source.handledBytes = 0;
        long handled = ++source.handled;
        int size = arrival.size();
        if (source.isOwn()) {
          // The sender's rows commit with the mark, so it can be told at once.
          source.committed = handled;
          sendReceipt(source);
        } else {
          context.afterEventualCommit(() -> confirm(source, handled, size));
        }
      }
      context.rows.put(source.key, source);
    }
  }

  /**
   * Tells a bad message from a bad row, which its handler may meet and which must halt the node.
   */
  private static Envelope read(Input messages) {
    try {
      return Envelope.read(messages);
    } catch (MalformedException malformed) {
      throw new BadMessageException(String.valueOf(malformed.getMessage()));
    }
  }

  /** Forgets a parcel from {@code at} on, and those behind it. Their sender still has them. */
  private void drop(Arrival arrival, int at, BadMessageException cause) {
    Source source = arrival.source();
    LOG.error("Dropped a parcel from node {}: {}", source.node + 1, cause.getMessage());
    forgetQueued(source, at - arrival.start());
  }

  private void forgetQueued(Source source, int handledBytes) {
    Queue queue = queues[source.lane.ordinal()];
    queue.arrivals.removeIf(queued -> queued.source().equals(source));
    queue.bytes = queue.arrivals.stream().mapToLong(Arrival::size).sum();
    source.expected = source.handled;
    source.handledBytes = handledBytes;
    context.rows.put(source.key, source);
  }

  private void confirm(Source source, long handled, int bytes) {
    source.committed = handled;
    source.unconfirmedBytes += bytes;
    if (source.unconfirmedBytes >= PROMPT_RECEIPT_BYTES) {
      sendReceipt(source);
    } else {
      owe(source);
    }
  }

  private void owe(Source source) {
    if (owedReceipts.add(source)) {
      source.owedSinceTick = ticks;
    }
  }

  private void sendReceipt(Source source) {
    int window = queues[source.lane.ordinal()].bytes < WIDE_WINDOW ? WIDE_WINDOW : NARROW_WINDOW;
    Receipt receipt =
        new Receipt(
            context.shard.id(),
            context.shard.end(),
            source.lane,
            source.committedEra,
            source.committed,
            source.tooEarly >= source.expected ? source.expected : -1,
            window,
            (int) excessMillis());
    if (source.isOwn()) {
      ownReceipts.accept(receipt);
    } else {
      context.loop.send(source.node, receipt.toFrame(source.shard, context.cuts.stamp()));
    }
    source.tooEarly = -1;
    source.unconfirmedBytes = 0;
  }

  /** For how long no new work should come this way, or 0 unless the inbox is congested. */
  public long excessMillis() {
    return Math.max(queues[0].excessMillis(), queues[1].excessMillis());
  }

  /** The longest that any message now queued has waited. */
  public long delayMillis(long now) {
    return Math.max(queues[0].delayMillis(now), queues[1].delayMillis(now));
  }

  public long queuedBytes() {
    return queues[0].bytes + queues[1].bytes;
  }

  public void tick() {
    ticks++;
    long now = context.loop.millis();
    for (Queue queue : queues) {
      queue.congestion.observe(now, queue.delayMillis(now));
    }
    for (int sent = 0; !owedReceipts.isEmpty(); sent++) {
      long waited = ticks - owedReceipts.getFirst().owedSinceTick;
      if (sent >= RECEIPTS_PER_TICK && waited < MOST_TICKS_OWED) {
        return;
      }
      sendReceipt(owedReceipts.removeFirst());
    }
  }
}
