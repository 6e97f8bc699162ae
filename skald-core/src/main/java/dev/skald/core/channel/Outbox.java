package dev.skald.core.channel;

import dev.skald.core.context.BatchQuota;
import dev.skald.core.context.Context;
import dev.skald.core.routing.Address;
import dev.skald.core.routing.ShardSpec;
import dev.skald.core.state.Table;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * A shard's outgoing messages. They are rows of the batch that made them, and leave once it
 * commits.
 */
public final class Outbox {
  /** Beyond this backlog for one shard, new work that needs that shard is refused. */
  private static final long CROWDED_BYTES = 8 << 20;

  /** Beyond this backlog in all, new sagas are refused whatever they need. */
  private static final long FULL_BYTES = 64 << 20;

  private static final long CROWDED_OBJECT_MILLIS = 2000;

  /** Bounds the hops within one batch, so that an endless exchange can't keep the loop. */
  private static final int OWN_PARCELS_PER_BATCH = 64;

  private final Context context;
  private final BatchQuota ownParcels;
  private final Sheets sheets;
  private final Routes[] routes = {new Routes(), new Routes()};
  private final Set<Channel> busy = new LinkedHashSet<>();
  private final Map<Address, Long> crowdedUntil = new HashMap<>();
  private long backlogBytes;
  private long silenceMillis;

  public Outbox(Context context) {
    this.context = context;
    ownParcels = new BatchQuota(context, OWN_PARCELS_PER_BATCH);
    sheets = new Sheets(context);
    Map<Parcel.Id, Sheets.Entry> onSheets = sheets.load();
    context.rows.forEachKey(
        Table.CHANNEL,
        key -> {
          Channel channel = new Channel(context, Backlog.load(context, sheets, key, onSheets));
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
      // Any boundary that has ever been seen is still one, so the narrowest range is the latest.
      ShardSpec shard = context.env.topology().shardOf(hash);
      int start = Math.max(shard.id(), known.gapStart(hash));
      int end = Math.min(shard.end(), known.gapEnd(hash));
      channel = new Channel(context, new Backlog(context, sheets, start, end, lane));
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

  /** Gives the shard's inbox what the shard has sent itself, and says whether there was any. */
  public boolean handOwnTo(Inbox inbox) {
    boolean any = false;
    for (Routes known : routes) {
      Channel circular = known.to(context.shard.id());
      while (circular != null && circular.canSend() && ownParcels.take(1)) {
        circular.handTo(inbox);
        any = true;
      }
    }
    return any;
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

  public void receive(Envelope.Crowded crowded) {
    crowdedUntil.put(crowded.object(), context.loop.millis() + CROWDED_OBJECT_MILLIS);
  }

  /** Whether new work for this address should be refused, because it or its shard is far behind. */
  public boolean crowded(Address to) {
    return (!crowdedUntil.isEmpty() && crowdedUntil.containsKey(to))
        || (backlogBytes > CROWDED_BYTES
            && channel(to.hash(), Lane.ORDINARY).backlog.bytes() > CROWDED_BYTES);
  }

  public boolean anyCrowded() {
    return backlogBytes > CROWDED_BYTES || !crowdedUntil.isEmpty();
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
    for (Iterator<Channel> each = busy.iterator(); each.hasNext(); ) {
      Channel channel = each.next();
      channel.tick(now);
      backlogBytes += channel.backlog.bytes();
      silenceMillis = Math.max(silenceMillis, channel.silenceMillis(now));
      if (channel.backlog.bytes() == 0) {
        each.remove();
      }
    }
    if (!crowdedUntil.isEmpty()) {
      crowdedUntil.values().removeIf(until -> until <= now);
    }
  }
}
