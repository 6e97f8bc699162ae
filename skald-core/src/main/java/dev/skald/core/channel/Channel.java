package dev.skald.core.channel;

import static java.util.Objects.requireNonNull;

import dev.skald.core.context.BatchContext;
import dev.skald.core.frame.Frames;
import dev.skald.core.routing.LeaderClient;
import dev.skald.core.routing.Leaders;
import dev.skald.core.scheduler.Congestion;
import dev.skald.core.wire.Output;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** The sending end of one channel. All but its {@link Backlog} starts afresh with each leader. */
final class Channel {
  private static final int PARCEL_BYTES = 32 << 10;
  private static final int LEAST_CAPACITY = 128;
  private static final int FIRST_WINDOW = 64 << 10;

  private static final long REWIND_GAP_MILLIS = 50;

  /** The shard's own inbox drops a parcel too, if it is full or the parcel must follow others. */
  private static final long OWN_RESEND_MILLIS = 400;

  final Backlog backlog;

  /**
   * Whether it leads back to its own shard. Its parcels then need not wait for a commit, since
   * their effects can't commit without them.
   */
  final boolean circular;

  /** Whether the outbox has it on its list of those with a backlog. */
  boolean busy;

  private final BatchContext context;
  private final Backlogs backlogs;

  /** The parcels before this one may be sent. */
  private long committed;

  /** Those before this one leave as soon as they may. Any later ones wait to go along with one. */
  private long due;

  private long committedAtLastTick;

  private @Nullable Parcel filling;
  private long fillingBatch;
  private int lastParcelBytes;

  /** The sizes of the parcels that are on their way, from the first unconfirmed on. */
  private final ArrayDeque<Integer> sent = new ArrayDeque<>();

  private int sentBytes;
  private int window = FIRST_WINDOW;
  private final LeaderClient leader;

  /** It stays true while parcels are sent again, so that the time-outs go on growing. */
  private boolean awaitingReceipt;

  private long heardAt;

  private long rewoundAt;
  private long rewoundTo;

  /** Until when the receiver wants no new work, by its latest receipt. */
  private long heldUntil = Long.MIN_VALUE;

  /** The parcels of {@code backlog} before number {@code committed} may be sent at once. */
  Channel(
      BatchContext context, Leaders leaders, Backlogs backlogs, Backlog backlog, long committed) {
    this.context = context;
    this.backlogs = backlogs;
    this.backlog = backlog;
    this.committed = committed;
    due = backlog.next;
    leader = new LeaderClient(leaders);
    circular = destination() == context.shard.id();
    heardAt = context.loop.millis();
    rewoundAt = heardAt - REWIND_GAP_MILLIS;
  }

  int destination() {
    return backlog.spec.destination();
  }

  int end() {
    return backlog.spec.end();
  }

  long committed() {
    return committed;
  }

  /** The parcels before that one have committed. */
  void commit(long number) {
    committed = number;
    if (committed == backlog.next) {
      filling = null;
    }
  }

  /** Whether the next message needs {@link #startParcel} first. */
  boolean needsParcel() {
    return filling == null
        || fillingBatch != context.rows.batch()
        || lastParcelBytes >= PARCEL_BYTES;
  }

  void startParcel() {
    if (backlog.bytes == 0) {
      heardAt = context.loop.millis();
    }
    int capacity = Math.clamp(lastParcelBytes * 5L / 4, LEAST_CAPACITY, PARCEL_BYTES * 5 / 4);
    filling = backlogs.start(backlog, capacity);
    fillingBatch = context.rows.batch();
  }

  void append(Envelope message) {
    Parcel parcel = requireNonNull(filling);
    backlogs.append(backlog, parcel, message);
    lastParcelBytes = parcel.weight();
    if (!circular && message.awaited()) {
      due = backlog.next;
      context.batch.await();
    }
  }

  /** Makes rows of its resident parcels. */
  void spill() {
    if (backlog.resident.isEmpty()) {
      return;
    }
    long number = backlog.firstResident();
    for (Parcel parcel : backlog.resident) {
      context.rows.insert(backlog.spec.rowOf(number++), parcel);
    }
    backlogs.spilled(backlog);
    filling = null;
  }

  private long firstUnsent() {
    return backlog.confirmed + sent.size();
  }

  private long sendable() {
    return circular ? backlog.next : committed;
  }

  boolean canSend() {
    return firstUnsent() < sendable() && sentBytes < window;
  }

  /** Whether {@link #send} would send anything. */
  boolean hasDue() {
    return !circular && firstUnsent() < due && canSend();
  }

  /** Gives a circular channel's next parcel to the shard's own inbox. */
  void handTo(Inbox inbox) {
    long number = firstUnsent();
    Parcel parcel = backlog.parcel(number, context.rows);
    filling = null;
    noteSent(parcel);
    inbox.receiveOwn(backlog.spec, number, parcel.messages());
  }

  /** Sends what is due and fits, with the receipts that {@code inbox} owes to its receiver. */
  void send(Inbox inbox, Output head) {
    ChannelSpec spec = backlog.spec;
    while (hasDue()) {
      long number = firstUnsent();
      Parcel parcel = backlog.parcel(number, context.rows);
      if (!awaitingReceipt) {
        awaitingReceipt = true;
        leader.begin(spec.destination(), context.loop.millis());
      }
      Frames.start(Frames.Kind.PARCEL, spec.destination(), head.clear())
          .i32(spec.source())
          .u8(spec.lane().ordinal())
          .varint(context.cuts.stamp())
          .varint(number)
          .varint(sent.size());
      spec.restarts().writeTo(head);
      if (number == 0) {
        spec.predecessor().writeTo(head);
      }
      inbox.writeReceipts(spec.destination(), leader.node(), head);
      Output frame = new Output(head.size() + parcel.weight()).raw(head.array(), 0, head.size());
      parcel.writeTo(frame);
      noteSent(parcel);
      context.loop.send(leader.node(), frame.finish());
    }
  }

  private void noteSent(Parcel parcel) {
    sent.add(parcel.weight());
    sentBytes += parcel.weight();
  }

  void receive(Receipt receipt, long now) {
    if (receipt.era() < backlog.spec.restarts().era()) {
      return; // It may count parcels that this shard has lost.
    }
    heldUntil = now + Math.min(receipt.holdMillis(), Congestion.LIMIT_MILLIS);
    if (receipt.handled() > backlog.confirmed && receipt.handled() <= sendable()) {
      confirm(receipt.handled());
      window = Math.min(receipt.window(), 2 * window);
      leader.answered(now);
      awaitingReceipt = !sent.isEmpty();
      heardAt = now;
    }
    // Ignore a request for parcels that were just sent again: it probably crossed them.
    if (receipt.resendFrom() > rewoundTo
        || (receipt.resendFrom() >= 0 && now - rewoundAt >= REWIND_GAP_MILLIS)) {
      rewind(receipt.resendFrom(), now);
    }
  }

  private void confirm(long handled) {
    long bytes = 0;
    for (long number = backlog.confirmed; number < handled; number++) {
      Integer size = sent.poll();
      sentBytes -= size == null ? 0 : size;
      bytes += size == null ? backlog.parcel(number, context.rows).weight() : size;
      if (number < backlog.firstResident() && !anotherNeeds(number)) {
        context.rows.delete(backlog.spec.rowOf(number));
      }
    }
    backlogs.confirm(backlog, handled, bytes);
  }

  private boolean anotherNeeds(long number) {
    return backlog.spec.shared().contains(number)
        && backlogs.all().stream()
            .anyMatch(other -> other.slot != backlog.slot && other.needs(number, backlog));
  }

  /** The node that it sends to says that it does not lead, so all that was sent is lost. */
  void redirected(int node) {
    leader.redirected(node, context.loop.millis());
  }

  boolean held(long now) {
    return now < heldUntil;
  }

  /** How long it has been owed a receipt. */
  long silenceMillis(long now) {
    return backlog.bytes == 0 ? 0 : now - heardAt;
  }

  /** Starts over, with a small window, if the receiver has moved or is silent. */
  void tick(long now) {
    if (!sent.isEmpty() && overdue(now)) {
      window = FIRST_WINDOW;
      rewind(backlog.confirmed, now);
    }
    due = Math.max(due, committedAtLastTick);
    committedAtLastTick = committed;
  }

  private boolean overdue(long now) {
    return circular
        ? now - Math.max(heardAt, rewoundAt) >= OWN_RESEND_MILLIS
        : leader.poll(now) != LeaderClient.Advice.WAIT;
  }

  private void rewind(long number, long now) {
    while (!sent.isEmpty() && firstUnsent() > number) {
      sentBytes -= sent.removeLast();
    }
    rewoundAt = now;
    rewoundTo = number;
  }
}
