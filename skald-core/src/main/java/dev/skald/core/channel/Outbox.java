package dev.skald.core.channel;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.model.Address;
import dev.skald.core.routing.Leaders;
import dev.skald.core.state.Key;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A shard's outgoing messages. They are rows of the batch that made them, and leave once it
 * commits.
 */
public final class Outbox {
  /** Beyond this backlog for one shard, new work that needs that shard is refused. */
  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  /** Beyond this backlog in all, new sagas are refused whatever they need. */
  private static final long FULL_BYTES = 64 << 20;

  /** A shard that has confirmed nothing for this long is down, and not merely changing leader. */
  private static final long OUTAGE_MILLIS = 4000;

  private static final long MOST_READ_AT_ONCE = 4 << 20;

  private static final long CONGESTED_OBJECT_MILLIS = 2000;

  /** An exchange within the shard waits for a commit after this many hops, so it can't run wild. */
  private static final int MAX_OWN_HOPS = 64;

  private final BatchContext context;
  private final Leaders leaders;
  private final Supplier<Topology> topology;

  private final PackedRows packedRows;
  private final Routes[] routes = {new Routes(), new Routes()};
  private final Set<Channel> busy = new LinkedHashSet<>();
  private final Map<Address, Long> congestedObjects = new HashMap<>();
  private long backlogBytes;
  private long silenceMillis;
  private long heldUntil = Long.MIN_VALUE;
  private boolean anyHeld;

  /** The hops since the shard last had nothing for itself, or since the batch was opened. */
  private int ownHops;

  private long ownHopsBatch;

  public Outbox(BatchContext context, Leaders leaders, Supplier<Topology> topology) {
    this.leaders = leaders;
    this.topology = topology;
    this.context = context;

    packedRows = new PackedRows(context);
    Map<Parcel.Id, PackedRows.Entry> packed = packedRows.load();
    context.rows.forEachKey(
        Table.CHANNEL,
        key -> {
          Channel channel =
              new Channel(context, leaders, Backlog.load(context, packedRows, key, packed));
          routes[channel.backlog.lane.ordinal()].add(channel);
          busy.add(channel);
        });
    // The upper half learns from the rows alone which parcels its own must follow.
    context.beforeSplit(() -> busy.forEach(channel -> channel.backlog.save()));
  }

  private Channel channel(int hash, Lane lane) {
    Routes known = routes[lane.ordinal()];
    Channel channel = known.carrying(hash);
    if (channel == null) {
      // Shards split but never merge, so the narrowest range that is known is the latest.
      ShardSpec shard = topology.get().shardOf(hash);
      int start = Math.max(shard.id(), known.gapStart(hash));
      int end = Math.min(shard.end(), known.gapEnd(hash));
      channel = new Channel(context, leaders, new Backlog(context, packedRows, start, end, lane));
      known.add(channel);
    }
    return channel;
  }

  public void post(Envelope envelope) {
    Channel channel = channel(envelope.destination(), envelope.lane());
    if (channel.backlog.bytes() == 0) {
      busy.add(channel);
    }
    channel.post(envelope);
  }

  /** Whether the shard has sent itself something that {@link #handOwnTo} would hand over. */
  public boolean hasOwn(Lane lane) {
    return ownWaits(lane) && (ownHops < MAX_OWN_HOPS || ownHopsBatch != context.rows.batch());
  }

  private boolean ownWaits(Lane lane) {
    Channel circular = routes[lane.ordinal()].to(context.shard.id());
    return circular != null && circular.canSend();
  }

  /** Gives the shard's inbox what the shard has sent itself. */
  public void handOwnTo(Inbox inbox, Lane lane) {
    Channel circular = routes[lane.ordinal()].to(context.shard.id());
    if (circular == null || !hasOwn(lane)) {
      return;
    }
    ownHops = ownHopsBatch == context.rows.batch() ? ownHops + 1 : 1;
    ownHopsBatch = context.rows.batch();
    while (circular.canSend()) {
      circular.handTo(inbox);
    }
  }

  /** Call it once a round's turns are over. */
  public void endRound() {
    if (ownHops == 0) {
      return;
    }
    if (ownWaits(Lane.URGENT) || ownWaits(Lane.ORDINARY)) {
      context.batch.await();
    } else {
      ownHops = 0;
    }
  }

  public void receive(Receipt receipt) {
    Routes known = routes[receipt.lane().ordinal()];
    Channel channel = known.to(receipt.destination());
    if (channel == null) {
      return;
    }
    // This must come first: the receipt does not speak for messages beyond the receiver's end.
    if (receipt.end() < channel.end()) {
      Channel upper = channel.divide(receipt.end());
      known.add(upper);
      busy.add(upper);
    }
    channel.receive(receipt, known.all());
    if (receipt.holdMillis() > 0) {
      heldUntil = Math.max(heldUntil, context.loop.millis() + receipt.holdMillis());
      anyHeld = true;
    }
  }

  /** {@code node} does not lead {@code shard}. */
  public void redirected(int shard, int node) {
    for (Lane lane : Lane.values()) {
      Channel channel = routes[lane.ordinal()].to(shard);
      if (channel != null) {
        channel.redirected(node);
      }
    }
  }

  public void receive(Envelope.Congested notice) {
    congestedObjects.put(notice.object(), context.loop.millis() + CONGESTED_OBJECT_MILLIS);
  }

  /** Whether that object or its shard has more than it can take, so new work should be refused. */
  public boolean congested(Address to) {
    if (!congestedObjects.isEmpty() && congestedObjects.containsKey(to)) {
      return true;
    }
    if (!anyHeld && backlogBytes <= MAX_BACKLOG_BYTES) {
      return false;
    }
    Channel channel = routes[Lane.ORDINARY.ordinal()].carrying(to.hash());
    return channel != null
        && (channel.backlog.bytes() > MAX_BACKLOG_BYTES || channel.held(context.loop.millis()));
  }

  /** Whether that object's shard seems to be down. */
  public boolean silent(Address to) {
    Channel channel = routes[Lane.ORDINARY.ordinal()].carrying(to.hash());
    return channel != null && channel.silenceMillis(context.loop.millis()) > OUTAGE_MILLIS;
  }

  /** Whether anything at all may be {@link #congested} or {@link #silent}. */
  public boolean anyBehind() {
    return anyHeld
        || silenceMillis > OUTAGE_MILLIS
        || backlogBytes > MAX_BACKLOG_BYTES
        || !congestedObjects.isEmpty();
  }

  /** Shows each message that has yet to be confirmed. Gives false if they are too many to read. */
  public boolean forEachUnconfirmed(Consumer<Envelope> visit) {
    long bytes = busy.stream().mapToLong(channel -> channel.backlog.bytes()).sum();
    if (bytes > MOST_READ_AT_ONCE) {
      return false;
    }
    for (Channel channel : busy) {
      Backlog backlog = channel.backlog;
      for (long number = backlog.confirmed(); number < backlog.next(); number++) {
        forEachIn(backlog.parcel(number), visit);
      }
    }
    return true;
  }

  /** Shows the messages in a stored row. It keeps those of one batch until all are confirmed. */
  public static void forEachStored(Rows rows, Key row, Consumer<Envelope> visit) {
    if (PackedRows.isPacked(row)) {
      PackedRows.forEachParcel(rows, row, (id, parcel) -> forEachIn(parcel, visit));
    } else {
      forEachIn(rows.require(row, Parcel::read), visit);
    }
  }

  private static void forEachIn(Parcel parcel, Consumer<Envelope> visit) {
    Input messages = new Input(parcel.bytes().toBytes());
    while (messages.remaining() > 0) {
      visit.accept(Envelope.read(messages));
    }
  }

  public boolean full() {
    return backlogBytes > FULL_BYTES;
  }

  /** As of the last tick. */
  public long backlogBytes() {
    return backlogBytes;
  }

  /** The longest that any channel had been owed a receipt, as of the last tick. */
  public long silenceMillis() {
    return silenceMillis;
  }

  public void tick() {
    long now = context.loop.millis();
    backlogBytes = silenceMillis = 0;
    anyHeld = now < heldUntil;
    for (Iterator<Channel> each = busy.iterator(); each.hasNext(); ) {
      Channel channel = each.next();
      channel.tick(now);
      backlogBytes += channel.backlog.bytes();
      silenceMillis = Math.max(silenceMillis, channel.silenceMillis(now));
      if (channel.backlog.bytes() == 0) {
        each.remove();
      }
    }
    if (!congestedObjects.isEmpty()) {
      congestedObjects.values().removeIf(until -> until <= now);
    }
  }
}
