package dev.skald.core.channel;

import static java.util.Objects.requireNonNull;

import dev.skald.core.backup.Restores;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.BatchContext;
import dev.skald.core.memory.Use;
import dev.skald.core.routing.Leaders;
import dev.skald.core.state.Key;
import dev.skald.core.state.Resident;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's outgoing messages. They are logged in the batch that made them, and leave once it
 * commits. They stay in memory until they are confirmed, unless their receiver is silent or memory
 * is short, when they spill to rows.
 */
public final class Outbox {
  /** Beyond this backlog for one shard, new work that needs that shard is refused. */
  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  /** Beyond this backlog in all, new sagas are refused whatever they need. */
  private static final long FULL_BYTES = 64 << 20;

  /** A shard that has confirmed nothing for this long is down, and not merely changing leader. */
  private static final long OUTAGE_MILLIS = 4000;

  /** The parcels for a shard that has confirmed nothing for this long spill. */
  private static final long SPILL_MILLIS = 1000;

  private static final long MOST_READ_AT_ONCE = 4 << 20;

  private static final long CONGESTED_OBJECT_MILLIS = 2000;

  /** An exchange within the shard waits for a commit after this many hops, so it can't run wild. */
  private static final int MAX_OWN_HOPS = 64;

  static final int NO_SHARD = -1;

  private final BatchContext context;
  private final Leaders leaders;
  private final Supplier<Topology> topology;

  private final Backlogs backlogs;
  private final Routes[] routes = {new Routes(), new Routes(), new Routes()};

  /** For each lane, the channel back to this shard. */
  private final @Nullable Channel[] own = new Channel[routes.length];

  /** Those that have had a backlog since the last tick. */
  private final List<Channel> busy = new ArrayList<>();

  /** Those that have had parcels fall due since {@link #sendDue}. */
  private final ArrayDeque<Channel> ready = new ArrayDeque<>();

  /** Those that wait for the allowance, in the order in which they will have it. */
  private final ArrayDeque<Channel> line = new ArrayDeque<>();

  private final SendAllowance allowance;
  private final Output frameHead = new Output(128);
  private final Map<Address, Long> congestedObjects = new HashMap<>();
  private final HoldUp holdUp;
  private long backlogBytes;
  private long bulkBytes;
  private long silenceMillis;
  private long heldUntil = Long.MIN_VALUE;
  private boolean anyHeld;
  private BooleanSupplier statesEnds = () -> false;

  /** The shard whose steps are being handled, if any. */
  private int answering = NO_SHARD;

  /** Null except during {@link #runBulk}. */
  private @Nullable FullWindows filling;

  /** The hops since the shard last had nothing for itself, or since the batch was opened. */
  private int ownHops;

  private long ownHopsBatch;

  public Outbox(BatchContext context, Leaders leaders, Supplier<Topology> topology) {
    this.leaders = leaders;
    this.topology = topology;
    this.context = context;
    holdUp = new HoldUp(context.loop.millis());
    allowance = new SendAllowance(context.account(Use.SENT_PARCELS));
    backlogs = context.resident(Resident.Kind.CHANNELS, Backlogs::new);
    for (Backlog backlog : backlogs.all()) {
      if (backlog.spec.source() != context.shard.id()) {
        inherit(backlog);
      }
      open(backlog, backlog.next);
    }
  }

  /** This shard was split off from the channel's source, which still sends those parcels. */
  private void inherit(Backlog backlog) {
    ChannelSpec spec = backlog.spec;
    Predecessor first = backlog.next == 0 ? spec.predecessor() : Predecessor.NONE;
    if (backlog.confirmed < backlog.next) {
      first = new Predecessor(spec.source(), backlog.next);
    }
    backlogs.replace(
        backlog,
        ChannelSpec.unused(context.shard.id(), spec.destination(), spec.end(), spec.lane(), first));
  }

  private Channel open(Backlog backlog, long committed) {
    int era = context.lastLed.era();
    if (backlog.spec.restarts().era() < era) {
      backlogs.define(backlog.slot, backlog.spec.restarted(era, backlog.next));
    }
    Channel channel = new Channel(context, leaders, backlogs, backlog, committed, allowance);
    int lane = backlog.spec.lane().ordinal();
    routes[lane].add(channel);
    if (channel.circular) {
      own[lane] = channel;
    }
    noteBusy(channel);
    return channel;
  }

  private Channel openFor(int hash, Lane lane) {
    // Shards split but never merge, so the narrowest range that is known is the latest.
    Routes known = routes[lane.ordinal()];
    ShardSpec shard = topology.get().shardOf(hash);
    int start = Math.max(shard.id(), known.gapStart(hash));
    int end = Math.min(shard.end(), known.gapEnd(hash));
    backlogs.add(
        ChannelSpec.unused(context.shard.id(), start, end, lane, Predecessor.NONE), 0, 0, 0);
    return open(backlogs.all().getLast(), 0);
  }

  /** Has parcels state their {@linkplain Addressee#end end} once a split may have been lost. */
  public void stateEndsIf(BooleanSupplier anyNodeWasLost) {
    statesEnds = anyNodeWasLost;
  }

  public void post(Envelope message) {
    post(message, message.lane(), false);
  }

  /** A message is bulk work if it is {@code oneOfMany} from its turn, or if bulk work sends it. */
  public void post(Envelope message, Lane lane, boolean oneOfMany) {
    int hash = message.destination();
    Channel channel = routes[lane.ordinal()].carrying(hash);
    if (channel == null) {
      channel = openFor(hash, lane);
    }
    if (channel.needsParcel()) {
      channel.startParcel();
      noteBusy(channel);
      sendOnceCommitted(channel);
    }
    boolean fromBulk = context.slice.isBulk();
    Restores restores = context.restores;
    channel.append(
        restores.any() ? Epochs.map(message, restores::epochToSend) : message,
        oneOfMany || fromBulk,
        channel.destination() == answering
            && lane == Lane.URGENT
            && message instanceof Envelope.StepReply);
    if (filling != null && stopsBulk(channel, false)) {
      filling.channels.add(channel);
    }
    if (fromBulk && stopsBulk(channel, true)) {
      context.slice.cutShort();
    }
  }

  /** The replies that are posted from now on are to steps in a parcel from {@code shard}. */
  void answer(int shard) {
    answering = shard;
  }

  /** See {@link Receipt#replies}. */
  long patientRepliesTo(int shard) {
    Channel channel = routes[Lane.URGENT.ordinal()].to(shard);
    return channel == null ? 0 : channel.patientBefore();
  }

  /**
   * Posts a message on each channel of events, given the first hash that it carries. If a receiver
   * has split, both halves get that parcel.
   */
  public void postToAll(IntFunction<Envelope> message) {
    postToAll(0, Topology.HASHES, message);
  }

  /** The same, for the channels that carry the hashes {@code from} up to {@code to}. */
  public void postToAll(int from, int to, IntFunction<Envelope> message) {
    for (int hash = from; hash < to; ) {
      post(message.apply(hash), Lane.EVENTS, true);
      hash = requireNonNull(routes[Lane.EVENTS.ordinal()].carrying(hash)).end();
    }
  }

  private void sendOnceCommitted(Channel channel) {
    if (!channel.circular) {
      long parcels = channel.backlog.next;
      context.afterEventualCommit(
          () -> {
            channel.commit(parcels);
            noteIfDue(channel);
          });
    }
  }

  private void noteBusy(Channel channel) {
    if (!channel.busy) {
      channel.busy = true;
      busy.add(channel);
    }
  }

  private void noteIfDue(Channel channel) {
    if (channel.hasDue()) {
      ready.add(channel);
    }
  }

  /**
   * Sends what commits, receipts and ticks have made due. Call it after a batch's other outputs, so
   * that the receipts which {@code inbox} owes for that batch can ride along.
   */
  public void sendDue(Inbox inbox) {
    for (Channel channel; (channel = ready.poll()) != null; ) {
      if (!channel.isHeavy()) {
        channel.send(inbox, frameHead, statesEnds.getAsBoolean());
      } else if (!channel.inLine) {
        channel.inLine = true;
        if (channel.backlog.spec.lane() == Lane.URGENT) {
          line.addFirst(channel);
        } else {
          line.addLast(channel);
        }
      }
    }
    while (!line.isEmpty() && allowance.pollForRoom()) {
      Channel channel = line.remove();
      channel.inLine = !channel.send(inbox, frameHead, statesEnds.getAsBoolean());
      if (channel.inLine) {
        line.add(channel);
      }
    }
  }

  /** Whether the shard has sent itself something that {@link #handOwnTo} would hand over. */
  public boolean hasOwn(Lane lane) {
    return ownWaits(lane) && (ownHops < MAX_OWN_HOPS || ownHopsBatch != context.rows.batch());
  }

  private boolean ownWaits(Lane lane) {
    Channel circular = own[lane.ordinal()];
    return circular != null && circular.canSend();
  }

  /** Gives the shard's inbox what the shard has sent itself. */
  public void handOwnTo(Inbox inbox, Lane lane) {
    Channel circular = own[lane.ordinal()];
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
    if (backlogs.residentBytes() > context.mostResidentBytes) {
      busy.forEach(Channel::spill);
    }
    if (ownHops == 0) {
      return;
    }
    if (ownWaits(Lane.URGENT) || ownWaits(Lane.STEPS) || ownWaits(Lane.EVENTS)) {
      context.batch.await();
    } else {
      ownHops = 0;
    }
  }

  /** Takes a receipt whose cut this shard has reached. */
  public void receive(Receipt receipt, int node) {
    Channel channel = routes[receipt.lane().ordinal()].to(receipt.destination());
    if (channel == null) {
      return;
    }
    // This must come first: the receipt does not speak for messages beyond the receiver's end.
    if (receipt.end() < channel.end()) {
      divide(channel, receipt.end());
    }
    long unconfirmed = channel.backlog.bytes;
    long extent = context.batch.extent();
    channel.receive(receipt, node);
    context.batch.isHousekeepingSince(extent);
    holdUp.confirmed(channel.carriesEvents() ? 0 : unconfirmed - channel.backlog.bytes);
    noteIfDue(channel);
    if (receipt.holdMillis() > 0) {
      heldUntil = Math.max(heldUntil, context.loop.millis() + receipt.holdMillis());
      anyHeld = true;
    }
  }

  /**
   * The receiver has split at {@code middle}. Its upper half has inherited the mark, and so is sent
   * the same rows under the same numbers.
   */
  private void divide(Channel channel, int middle) {
    channel.spill();
    Backlog whole = channel.backlog;
    ChannelSpec spec = whole.spec;
    SharedParcels shared = spec.shared().and(spec.destination(), whole.next, whole.confirmed);
    backlogs.define(whole.slot, spec.narrowed(spec.destination(), middle, shared));
    backlogs.add(
        spec.narrowed(middle, spec.end(), shared), whole.confirmed, whole.next, whole.bytes);
    sendOnceCommitted(open(backlogs.all().getLast(), channel.committed()));
    context.batch.await();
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

  /**
   * Whether that object or its shard has more than it can take, so that new work which would send
   * to it should be refused. A backlog of bulk work counts only against more {@code bulk}.
   */
  public boolean congested(Address to, Lane lane, boolean bulk) {
    return overQuota(to) || congested(to.hash(), lane, bulk);
  }

  /** The same for the shard that holds {@code hash}. */
  public boolean congested(int hash, Lane lane, boolean bulk) {
    if (!anyHeld && backlogBytes <= MAX_BACKLOG_BYTES) {
      return false;
    }
    Channel channel = routes[lane.ordinal()].carrying(hash);
    return channel != null
        && (channel.backlog.bytes - (bulk ? 0 : channel.bulkBytes()) > MAX_BACKLOG_BYTES
            || channel.held(context.loop.millis()));
  }

  /** Runs a slice of bulk work, and makes {@code full} the windows that it has run into. */
  public void runBulk(Runnable work, FullWindows full) {
    full.channels.clear();
    filling = full;
    try {
      work.run();
    } finally {
      filling = null;
    }
  }

  /** Whether bulk work that sent to that object would then have a long wait. */
  public boolean isSlow(Address to, Lane lane) {
    Channel channel = routes[lane.ordinal()].carrying(to.hash());
    return channel != null && stopsBulk(channel, false) && channel.isSlow(context.loop.millis());
  }

  /** Whether each of those receivers has room again, or is down. */
  public boolean hasRoomIn(FullWindows full) {
    for (Channel channel : full.channels) {
      if (stopsBulk(channel, false)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether this shard may take bulk events, since no shard that is up has enough bulk work. It
   * waits for no shard to take events, or two could each wait for the other.
   */
  public boolean hasRoomForBulkEvents() {
    for (int i = 0; i < busy.size(); i++) {
      if (stopsBulk(busy.get(i), true)) {
        return false;
      }
    }
    return true;
  }

  private boolean stopsBulk(Channel channel, boolean takesEvents) {
    return channel.hasEnoughBulk()
        && !(takesEvents && channel.carriesEvents())
        && channel.silenceMillis(context.loop.millis()) <= OUTAGE_MILLIS;
  }

  /** Whether that object has said that it has too many parked events. */
  public boolean overQuota(Address to) {
    return !congestedObjects.isEmpty() && congestedObjects.containsKey(to);
  }

  public int shardOf(Address object) {
    return topology.get().shardOf(object.hash()).id();
  }

  /** Whether that object's shard seems to be down. */
  public boolean silent(Address to) {
    Channel channel = routes[Lane.STEPS.ordinal()].carrying(to.hash());
    return channel != null && channel.silenceMillis(context.loop.millis()) > OUTAGE_MILLIS;
  }

  /** Whether anything at all may be {@link #congested} or {@link #silent}. */
  public boolean anyBehind() {
    return anyHeld
        || silenceMillis > OUTAGE_MILLIS
        || backlogBytes - bulkBytes > MAX_BACKLOG_BYTES
        || !congestedObjects.isEmpty();
  }

  /** Shows each message that has yet to be confirmed. Gives false if they are too many to read. */
  public boolean forEachUnconfirmed(Consumer<Envelope> visit) {
    long bytes = busy.stream().mapToLong(channel -> channel.backlog.bytes).sum();
    if (bytes > MOST_READ_AT_ONCE) {
      return false;
    }
    for (Channel channel : busy) {
      Backlog backlog = channel.backlog;
      for (long number = backlog.confirmed; number < backlog.next; number++) {
        forEachIn(backlog.parcel(number, context.rows), visit);
      }
    }
    return true;
  }

  /** Shows the messages in a spilled parcel. */
  public static void forEachStored(Rows rows, Key row, Consumer<Envelope> visit) {
    forEachIn(new Input(rows.require(row, Row.Raw::read).bytes()), visit);
  }

  /** Shows the messages in the committed parcels that have not spilled. */
  public static void forEachResident(Rows rows, Consumer<Envelope> visit) {
    for (Backlog backlog : rows.replay(Resident.Kind.CHANNELS, Backlogs::new).all()) {
      for (int i = 0; i < backlog.resident.count(); i++) {
        forEachIn(backlog.resident.get(i), visit);
      }
    }
  }

  private static void forEachIn(Input messages, Consumer<Envelope> visit) {
    while (messages.remaining() > 0) {
      visit.accept(Envelope.read(messages));
    }
  }

  public boolean full() {
    return backlogBytes - bulkBytes > FULL_BYTES;
  }

  /** As of the last tick. */
  public long backlogBytes() {
    return backlogBytes;
  }

  /** How long silent shards had {@linkplain HoldUp held up} sagas, as of the last tick. */
  public long silenceMillis() {
    return holdUp.millis();
  }

  public void tick() {
    long now = context.loop.millis();
    backlogBytes = bulkBytes = silenceMillis = 0;
    long silentBytes = 0;
    anyHeld = now < heldUntil;
    for (Channel channel : busy) {
      channel.tick(now);
      noteIfDue(channel);
      if (channel.takeLingered(now)) {
        context.batch.alongside(
            () -> {
              channel.stopLingering();
              noteIfDue(channel);
            });
      }
      if (channel.silenceMillis(now) > SPILL_MILLIS) {
        channel.spill();
      }
      backlogBytes += channel.backlog.bytes;
      bulkBytes += channel.bulkBytes();
      if (!channel.carriesEvents() && channel.silenceMillis(now) > HoldUp.SILENT_MILLIS) {
        silenceMillis = Math.max(silenceMillis, channel.silenceMillis(now));
        silentBytes += channel.backlog.bytes;
      }
      channel.busy = channel.backlog.bytes > 0;
    }
    holdUp.tick(silenceMillis, silentBytes, now);
    busy.removeIf(channel -> !channel.busy);
    if (!congestedObjects.isEmpty()) {
      congestedObjects.values().removeIf(until -> until <= now);
    }
  }
}
