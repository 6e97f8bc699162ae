package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.frame.Frames;
import dev.skald.core.routing.LeaderClient;
import dev.skald.core.routing.Leaders;
import dev.skald.core.scheduler.Congestion;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The sending end of one channel. All but its {@link Backlog} starts afresh with each leader. */
final class Channel {
  private static final int PARCEL_BYTES = 32 << 10;
  private static final int FIRST_WINDOW = 64 << 10;

  private static final long REWIND_GAP_MILLIS = 50;

  /** The shard's own inbox drops a parcel too, if it is full or the parcel must follow others. */
  private static final long OWN_RESEND_MILLIS = 400;

  final Backlog backlog;
  private final BatchContext context;
  private final Leaders leaders;

  /**
   * Whether it leads back to its own shard. Its parcels then need not wait for a commit, since
   * their effects can't commit without them.
   */
  private final boolean circular;

  /** A circular channel has them too, since a split may lead it to another shard. */
  private final Restarts restarts;

  /** The parcels before this one may be sent. */
  private long committed;

  private @Nullable Parcel filling;
  private long fillingBatch;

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

  /** All of {@code backlog} must be committed. */
  Channel(BatchContext context, Leaders leaders, Backlog backlog) {
    this(context, leaders, backlog, backlog.next(), Restarts.of(context, backlog));
  }

  private Channel(
      BatchContext context, Leaders leaders, Backlog backlog, long committed, Restarts restarts) {
    this.leaders = leaders;
    this.context = context;
    this.backlog = backlog;
    this.committed = committed;
    leader = new LeaderClient(leaders);
    circular = backlog.destination == context.shard.id();
    this.restarts = restarts;
    heardAt = context.loop.millis();
    rewoundAt = heardAt - REWIND_GAP_MILLIS;
  }

  /**
   * The receiver has split at {@code middle}. Gives the channel to the upper half, which has
   * inherited the mark, and so is sent the same parcels under the same numbers.
   */
  Channel divide(int middle) {
    Backlog half = backlog.divide(middle);
    Channel upper = new Channel(context, leaders, half, committed, restarts.save(context, half));
    filling = null;
    long shared = backlog.next();
    context.afterCommit(
        () -> {
          upper.committed = shared;
          upper.sendWhatFits();
        });
    return upper;
  }

  int destination() {
    return backlog.destination;
  }

  int end() {
    return backlog.end();
  }

  void post(Envelope envelope) {
    Parcel parcel = filling;
    if (parcel == null || fillingBatch != context.rows.batch() || parcel.weight() >= PARCEL_BYTES) {
      parcel = startParcel();
    }
    backlog.append(parcel, envelope);
  }

  private Parcel startParcel() {
    if (backlog.bytes() == 0) {
      heardAt = context.loop.millis();
    }
    long number = backlog.next();
    Parcel parcel = backlog.start();
    filling = parcel;
    fillingBatch = context.rows.batch();
    if (circular) {
      return parcel;
    }
    context.afterCommit(
        () -> {
          committed = number + 1;
          if (firstUnsent() == number && canSend()) {
            transmit(parcel);
          }
          if (committed == backlog.next()) {
            filling = null;
          }
        });
    return parcel;
  }

  private long firstUnsent() {
    return backlog.confirmed() + sent.size();
  }

  private long sendable() {
    return circular ? backlog.next() : committed;
  }

  boolean canSend() {
    return firstUnsent() < sendable() && sentBytes < window;
  }

  /** Gives a circular channel's next parcel to the shard's own inbox. */
  void handTo(Inbox inbox) {
    long number = firstUnsent();
    Output bytes = backlog.parcel(number).bytes();
    filling = null;
    noteSent(bytes.size());
    inbox.receiveOwn(
        backlog.lane,
        number,
        restarts,
        number == 0 ? backlog.predecessor() : Predecessor.NONE,
        new Input(bytes.array(), 0, bytes.size()));
  }

  private void transmit(Parcel parcel) {
    Output frame = Frames.start(Frames.Kind.PARCEL, destination(), parcel.weight() + 16);
    long number = firstUnsent();
    frame
        .i32(context.shard.id())
        .u8(backlog.lane.ordinal())
        .varint(context.cuts.stamp())
        .varint(number)
        .varint(sent.size());
    restarts.writeTo(frame);
    parcel.writeTo(number == 0 ? backlog.predecessor().writeTo(frame) : frame);
    noteSent(parcel.weight());
    context.loop.send(leader.node(), frame.toBytes());
  }

  private void noteSent(int bytes) {
    if (!awaitingReceipt) {
      awaitingReceipt = true;
      leader.begin(destination(), context.loop.millis());
    }
    sent.add(bytes);
    sentBytes += bytes;
  }

  /** {@code siblings} are all the channels of its lane. */
  void receive(Receipt receipt, List<Channel> siblings) {
    if (receipt.era() < restarts.era()) {
      return; // It may count parcels that this shard has lost.
    }
    long now = context.loop.millis();
    heldUntil = now + Math.min(receipt.holdMillis(), Congestion.LIMIT_MILLIS);
    if (receipt.handled() > backlog.confirmed() && receipt.handled() <= sendable()) {
      while (backlog.confirmed() < receipt.handled()) {
        Integer size = sent.poll();
        sentBytes -= size == null ? 0 : size;
        backlog.confirm(
            size == null ? backlog.parcel(backlog.confirmed()).weight() : size,
            () -> siblings.stream().map(sibling -> sibling.backlog));
      }
      backlog.save();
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
    sendWhatFits();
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
    return backlog.bytes() == 0 ? 0 : now - heardAt;
  }

  /** Starts over, with a small window, if the receiver has moved or is silent. */
  void tick(long now) {
    if (!sent.isEmpty() && overdue(now)) {
      window = FIRST_WINDOW;
      rewind(backlog.confirmed(), now);
    }
    sendWhatFits();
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

  private void sendWhatFits() {
    while (!circular && canSend()) {
      transmit(backlog.parcel(firstUnsent()));
    }
  }
}
