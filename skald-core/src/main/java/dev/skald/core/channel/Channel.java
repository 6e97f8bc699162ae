package dev.skald.core.channel;

import dev.skald.core.context.Context;
import dev.skald.core.routing.Frames;
import dev.skald.core.routing.Leaders;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The sending end of one channel. Its row holds the numbers; the rest starts afresh with each
 * leader.
 */
final class Channel implements Row {
  private static final int PARCEL_BYTES = 32 << 10;
  private static final int FIRST_WINDOW = 64 << 10;
  private static final long FIRST_PATIENCE_MILLIS = 400;
  private static final long LONGEST_PATIENCE_MILLIS = 1000;
  private static final long REWIND_GAP_MILLIS = 50;

  /** Messages, back to back. */
  private record Parcel(Output bytes) implements Row.Growing {
    static Parcel read(Input in) {
      return new Parcel(in.copyRest());
    }
  }

  private final Context context;
  private final int destination;
  private final Lane lane;
  private final Key key;

  /**
   * Whether it leads back to its own shard. Its parcels then need not wait for a commit, since
   * their effects can't commit without them.
   */
  private final boolean circular;

  private int end;
  private Predecessor predecessor = Predecessor.NONE;
  private Loans loans = Loans.NONE;

  // Parcels before `confirmed` are gone, those before `committed` may be sent, and `next` is
  // unused.
  private long confirmed;
  private long committed;
  private long next;
  private long backlogBytes;

  private @Nullable Parcel filling;
  private Key fillingKey;
  private long fillingBatch;

  /** The sizes of the parcels from {@code confirmed} on that are on their way. */
  private final ArrayDeque<Integer> sent = new ArrayDeque<>();

  private int sentBytes;
  private int window = FIRST_WINDOW;
  private int target = Leaders.NOBODY;
  private long waitingSince;
  private long heardAt;
  private long patience = FIRST_PATIENCE_MILLIS;
  private long rewoundAt;
  private long rewoundTo;

  /** A channel with nothing on it, for the hashes from {@code destination} up to {@code end}. */
  Channel(Context context, int destination, int end, Lane lane) {
    this.context = context;
    this.destination = destination;
    this.end = end;
    this.lane = lane;
    circular = destination == context.shard.id();
    key = fillingKey = Key.of(Table.CHANNEL.key().i32(destination).u8(lane.ordinal()));
    heardAt = context.loop.millis();
    rewoundAt = heardAt - REWIND_GAP_MILLIS;
  }

  static Channel load(Context context, Key key) {
    Input name = key.from(1);
    int destination = name.i32();
    Lane lane = Lane.read(name);
    return context.rows.require(
        key, in -> new Channel(context, destination, in.i32(), lane).restore(in));
  }

  private Channel restore(Input in) {
    int source = in.i32();
    long first = in.varlong();
    long unused = in.varlong();
    predecessor = first == 0 ? Predecessor.read(in) : Predecessor.NONE;
    if (source == context.shard.id()) {
      confirmed = first;
      committed = next = unused;
      backlogBytes = in.varlong();
      loans = Loans.read(in);
    } else if (first < unused) {
      // This shard was split off from the one that wrote the row, which still sends those parcels.
      predecessor = new Predecessor(source, unused);
    }
    return this;
  }

  @Override
  public void writeTo(Output out) {
    out.i32(end).i32(context.shard.id()).varint(confirmed).varint(next);
    if (confirmed == 0) {
      predecessor.writeTo(out);
    }
    loans.writeTo(out.varint(backlogBytes), confirmed);
  }

  /**
   * The receiver has split at {@code middle}. Gives the channel to the upper half, which has
   * inherited the mark, and so is sent the same parcels under the same numbers.
   */
  Channel divide(int middle) {
    Channel upper = new Channel(context, middle, end, lane);
    upper.confirmed = confirmed;
    upper.committed = committed;
    upper.next = next;
    upper.backlogBytes = backlogBytes;
    upper.predecessor = predecessor;
    upper.loans = loans = loans.and(destination, next);
    end = middle;
    filling = null;
    context.rows.put(key, this);
    context.rows.put(upper.key, upper);
    long shared = next;
    context.afterCommit(
        () -> {
          upper.committed = shared;
          upper.sendWhatFits();
        });
    return upper;
  }

  int destination() {
    return destination;
  }

  int end() {
    return end;
  }

  /** Whether it has yet to have this shared parcel confirmed. */
  private boolean needs(long number, int owner) {
    return number >= confirmed && loans.shared(number) && loans.owner(number, destination) == owner;
  }

  long backlogBytes() {
    return backlogBytes;
  }

  void post(Envelope envelope) {
    Parcel parcel = filling;
    if (parcel == null || fillingBatch != context.rows.batch() || parcel.weight() >= PARCEL_BYTES) {
      parcel = startParcel();
    }
    int before = parcel.weight();
    envelope.writeTo(parcel.bytes());
    backlogBytes += parcel.weight() - before;
    context.rows.insert(fillingKey, parcel);
  }

  private Parcel startParcel() {
    if (backlogBytes == 0) {
      heardAt = context.loop.millis();
    }
    long number = next++;
    Parcel parcel = new Parcel(new Output(256));
    filling = parcel;
    fillingKey = parcelKey(number);
    fillingBatch = context.rows.batch();
    context.rows.put(key, this);
    if (circular) {
      context.hurry();
      return parcel;
    }
    context.afterCommit(
        () -> {
          committed = number + 1;
          if (confirmed + sent.size() == number && canSend()) {
            transmit(parcel);
          }
          if (committed == next) {
            filling = null;
          }
        });
    return parcel;
  }

  private Key parcelKey(long number) {
    return Key.of(
        Table.OUTBOX
            .key()
            .i32(context.shard.id())
            .i32(loans.owner(number, destination))
            .u8(lane.ordinal())
            .i64(number));
  }

  private Parcel load(long number) {
    return context.rows.require(parcelKey(number), Parcel::read);
  }

  private long sendable() {
    return circular ? next : committed;
  }

  boolean canSend() {
    return confirmed + sent.size() < sendable() && sentBytes < window;
  }

  /** Gives a circular channel's next parcel to the shard's own inbox. */
  void handTo(Inbox inbox) {
    long number = confirmed + sent.size();
    Output bytes = load(number).bytes();
    filling = null;
    noteSent(bytes.size());
    inbox.receiveOwn(
        lane,
        number,
        number == 0 ? predecessor : Predecessor.NONE,
        new Input(bytes.array(), 0, bytes.size()));
  }

  private void transmit(Parcel parcel) {
    Output frame = Frames.start(Frames.Kind.PARCEL, destination, parcel.weight() + 16);
    long number = confirmed + sent.size();
    frame.i32(context.shard.id()).u8(lane.ordinal()).varint(number);
    parcel.writeTo(number == 0 ? predecessor.writeTo(frame) : frame);
    noteSent(parcel.weight());
    context.loop.send(target, frame.toBytes());
  }

  private void noteSent(int bytes) {
    if (sent.isEmpty()) {
      target = context.env.leaders().of(destination);
      waitingSince = context.loop.millis();
    }
    sent.add(bytes);
    sentBytes += bytes;
  }

  /** {@code siblings} are all the channels of its lane. */
  void receive(Receipt receipt, List<Channel> siblings) {
    long now = context.loop.millis();
    if (receipt.handled() > confirmed && receipt.handled() <= sendable()) {
      for (; confirmed < receipt.handled(); confirmed++) {
        Integer size = sent.poll();
        sentBytes -= size == null ? 0 : size;
        backlogBytes -= size == null ? load(confirmed).weight() : size;
        if (!loans.shared(confirmed) || !neededElsewhere(confirmed, siblings)) {
          context.rows.delete(parcelKey(confirmed));
        }
      }
      context.rows.put(key, this);
      window = Math.min(receipt.window(), 2 * window);
      patience = FIRST_PATIENCE_MILLIS;
      waitingSince = heardAt = now;
    }
    // A request for what it has just sent again may have crossed that on the way.
    if (receipt.resendFrom() > rewoundTo
        || (receipt.resendFrom() >= 0 && now - rewoundAt >= REWIND_GAP_MILLIS)) {
      rewind(receipt.resendFrom(), now);
    }
    sendWhatFits();
  }

  private boolean neededElsewhere(long number, List<Channel> siblings) {
    int owner = loans.owner(number, destination);
    return siblings.stream()
        .anyMatch(other -> other.destination != destination && other.needs(number, owner));
  }

  /** The node that it sends to says that it does not lead, so all that was sent is lost. */
  void redirected(int node) {
    if (node == target) {
      patience = Math.min(patience, context.loop.millis() - waitingSince + REWIND_GAP_MILLIS);
    }
  }

  /** How long it has been owed a receipt. */
  long silenceMillis(long now) {
    return backlogBytes == 0 ? 0 : now - heardAt;
  }

  /** Starts over, with a small window, if the receiver has moved or is silent. */
  void tick(long now) {
    if (!sent.isEmpty()) {
      boolean silent = now - waitingSince >= patience;
      if (silent) {
        context.env.leaders().guessPast(destination, target);
      }
      if (silent || target != context.env.leaders().of(destination)) {
        patience =
            silent
                ? Math.clamp(2 * patience, FIRST_PATIENCE_MILLIS, LONGEST_PATIENCE_MILLIS)
                : FIRST_PATIENCE_MILLIS;
        window = FIRST_WINDOW;
        rewind(confirmed, now);
      }
    }
    sendWhatFits();
  }

  private void rewind(long number, long now) {
    while (!sent.isEmpty() && confirmed + sent.size() > number) {
      sentBytes -= sent.removeLast();
    }
    rewoundAt = now;
    rewoundTo = number;
  }

  private void sendWhatFits() {
    while (!circular && canSend()) {
      transmit(load(confirmed + sent.size()));
    }
  }
}
