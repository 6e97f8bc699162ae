package dev.skald.core.channel;

import dev.skald.core.context.BatchContext;
import dev.skald.core.frame.Frames;
import dev.skald.core.routing.LeaderClient;
import dev.skald.core.routing.Leaders;
import dev.skald.core.scheduler.Congestion;
import dev.skald.core.state.Row;
import dev.skald.core.state.WorkInvariant;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;

/** The sending end of one channel. All but its {@link Backlog} starts afresh with each leader. */
final class Channel {
  private static final int PARCEL_BYTES = 32 << 10;
  private static final int FIRST_WINDOW = 64 << 10;

  private static final long REWIND_GAP_MILLIS = 50;
  private static final long NO_BATCH = -1;

  /** The shard's own inbox drops a parcel too, if it is full or the parcel must follow others. */
  private static final long OWN_RESEND_MILLIS = 400;

  // Bulk work waits while it has a window's worth unconfirmed. The window grows while the receiver
  // is prompt, so that live messages never find much bulk ahead of them.
  private static final int LEAST_BULK_WINDOW = 1 << 10;
  private static final int MOST_BULK_WINDOW = 1 << 20;
  private static final int PROMPT_MILLIS = 10;
  private static final int SLOW_MILLIS = 100;

  final Backlog backlog;

  /**
   * Whether it leads back to its own shard. Its parcels then need not wait for a commit, since
   * their effects can't commit without them.
   */
  final boolean circular;

  /** Whether the outbox has it on its list of those with a backlog. */
  boolean busy;

  /** Whether the outbox has it in line for the {@link SendAllowance}. */
  boolean inLine;

  private final BatchContext context;
  private final Leaders leaders;
  private final Backlogs backlogs;
  private final SendAllowance.Share share;

  /** The parcels before this one may be sent. */
  private long committed;

  /** Those before this one leave as soon as they may. Any later ones wait to go along with one. */
  private long due;

  private long committedAtLastTick;

  /** Since when committed parcels have been waiting to go along with one that is due. */
  private long lingeringSince;

  /**
   * Those before this one need a prompt receipt. Any later ones are {@link PiggybackWaits patient}.
   */
  private long prompt;

  /** Those before this one may hold an undo, or hold one up. */
  private long urgent;

  /** The batch in which the last parcel may still grow. */
  private long fillingBatch = NO_BATCH;

  private int filledBytes;

  /** The sizes of the parcels that are on their way, from the first unconfirmed on. */
  private final ArrayDeque<Integer> sent = new ArrayDeque<>();

  private int sentBytes;
  private int window = FIRST_WINDOW;
  private final LeaderClient leader;

  /** It stays true while parcels are sent again, so that the time-outs go on growing. */
  private boolean awaitingReceipt;

  // Messages and receipts only set these two, and leave the clock and the node's beliefs to a tick.
  private boolean fresh;
  private int answeredBy = Leaders.NOBODY;

  /** When the present wait for a receipt began, unless it is {@link #fresh} since the last tick. */
  private long heardAt;

  private long rewoundAt;
  private long rewoundTo;

  /** Until when the receiver wants no new work, by its latest receipt. */
  private long heldUntil = Long.MIN_VALUE;

  // How much of the backlog bulk work has sent, at the most, and the parcel after the last of that.
  private long bulkBytes;
  private long bulkBefore;
  private int bulkWindow = LEAST_BULK_WINDOW;

  /** When a full window begins to show a slow receiver, unless that is prompt before then. */
  private long slowAt = Long.MAX_VALUE;

  /** The bytes of live work's messages that the receiver has yet to be told of. */
  private long liveBytes;

  /** The parcels of {@code backlog} before number {@code committed} may be sent at once. */
  Channel(
      BatchContext context,
      Leaders leaders,
      Backlogs backlogs,
      Backlog backlog,
      long committed,
      SendAllowance allowance) {
    share = allowance.new Share();
    this.context = context;
    this.leaders = leaders;
    this.backlogs = backlogs;
    this.backlog = backlog;
    this.committed = committed;
    due = prompt = backlog.next;
    urgent = backlog.spec.lane() == Lane.URGENT ? backlog.next : 0;
    leader = new LeaderClient(leaders);
    circular = destination() == context.shard.id();
    heardAt = lingeringSince = context.loop.millis();
    rewoundAt = heardAt - REWIND_GAP_MILLIS;
  }

  int destination() {
    return backlog.spec.destination();
  }

  int end() {
    return backlog.spec.end();
  }

  boolean carriesEvents() {
    return backlog.spec.lane() == Lane.EVENTS;
  }

  long committed() {
    return committed;
  }

  /** The parcels before that one have committed. */
  void commit(long number) {
    committed = number;
  }

  /** Whether the next message needs {@link #startParcel} first. */
  boolean needsParcel() {
    return fillingBatch != context.rows.batch() || filledBytes >= PARCEL_BYTES;
  }

  void startParcel() {
    if (due == backlog.next) {
      lingeringSince = context.slice.millis();
    }
    backlogs.startParcel(backlog);
    fillingBatch = context.rows.batch();
    filledBytes = 0;
  }

  /** A message {@code answersReceiver} if it is the reply to a step that that shard has sent. */
  void append(Envelope message, boolean bulk, boolean answersReceiver) {
    WorkInvariant.PARCELS_STAND.check(
        firstUnsent() < backlog.next,
        "%d of its channel's %d have been sent",
        firstUnsent(),
        backlog.next);
    int bytes = backlogs.append(backlog, message);
    filledBytes += bytes;
    if (bulk || (message.awaited() && !answersReceiver) || !mayBePatient()) {
      needReceiptBefore(backlog.next);
    }
    if (bulk) {
      bulkBytes += bytes;
      bulkBefore = backlog.next;
      if (slowAt == Long.MAX_VALUE && hasEnoughBulk()) {
        slowAt = context.loop.millis() + SLOW_MILLIS;
      }
    } else {
      liveBytes += bytes;
    }
    if (!circular && message.awaited()) {
      due = backlog.next;
      urgent = message instanceof Envelope.Undo ? due : urgent;
      context.batch.await();
    }
  }

  private boolean mayBePatient() {
    return !circular && backlog.bytes <= PiggybackWaits.MOST_BYTES;
  }

  private void needReceiptBefore(long number) {
    fresh |= !needsReceipt();
    prompt = Math.max(prompt, number);
  }

  private boolean needsReceipt() {
    return backlog.confirmed < prompt;
  }

  /** For {@link Receipt#replies}. */
  long patientBefore() {
    return committed > Math.max(prompt, backlog.confirmed) ? committed : 0;
  }

  /** Makes rows of its resident parcels. */
  void spill() {
    if (backlog.resident.count() == 0) {
      return;
    }
    for (long number = backlog.firstResident(); number < backlog.next; number++) {
      context.rows.insert(backlog.spec.rowOf(number), new Row.Raw(copyOf(number)));
    }
    backlogs.spilled(backlog);
    backlog.resident.trim();
    fillingBatch = NO_BATCH;
  }

  private byte[] copyOf(long number) {
    Input parcel = backlog.parcel(number, context.rows);
    return parcel.raw(parcel.remaining());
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
    byte[] parcel = copyOf(number);
    fillingBatch = NO_BATCH;
    noteSent(parcel.length);
    inbox.receiveOwn(backlog.spec, number, takeLiveBytes(), new Input(parcel));
  }

  /** Whether it has so much to send that it needs the {@link SendAllowance}. */
  boolean isHeavy() {
    return backlog.bytes > FIRST_WINDOW;
  }

  /**
   * Sends what is due and fits, with the receipts that {@code inbox} owes to its receiver. Gives
   * false if it has stopped for want of allowance.
   */
  boolean send(Inbox inbox, Output head, boolean statesEnd) {
    ChannelSpec spec = backlog.spec;
    while (hasDue()) {
      if (isHeavy() && !share.pollForRoom()) {
        return false;
      }
      long number = firstUnsent();
      if (!awaitingReceipt) {
        awaitingReceipt = number < prompt;
        fresh |= !awaitingReceipt && sent.isEmpty();
        leader.begin(spec.destination(), context.loop.millis());
      }
      Frames.start(Frames.Kind.PARCEL, spec.destination(), head.clear()).i32(spec.source());
      new Addressee(spec.lane(), statesEnd ? spec.end() : Addressee.UNSTATED, number >= prompt)
          .writeTo(head)
          .varint(context.cuts.stamp())
          .varint(number)
          .varint(sent.size())
          .varint(takeLiveBytes());
      spec.restarts().writeTo(head);
      if (number == 0) {
        spec.predecessor().writeTo(head);
      }
      inbox.writeReceipts(spec.destination(), leader.node(), head);
      Input parcel = backlog.parcel(number, context.rows);
      int bytes = parcel.remaining();
      Output frame = new Output(head.size() + bytes).raw(head.array(), 0, head.size());
      noteSent(bytes);
      if (isHeavy()) {
        share.sent(bytes, context.loop.millis());
      }
      frame.raw(parcel.array(), parcel.position(), bytes);
      if (number < urgent) {
        context.loop.sendUrgently(leader.node(), frame.finish());
      } else {
        context.loop.send(leader.node(), frame.finish());
      }
    }
    return true;
  }

  private long takeLiveBytes() {
    long bytes = liveBytes;
    liveBytes = 0;
    return bytes;
  }

  private void noteSent(int bytes) {
    sent.add(bytes);
    sentBytes += bytes;
  }

  void receive(Receipt receipt, int node) {
    if (receipt.era() < backlog.spec.restarts().era()) {
      return; // It may count parcels that this shard has lost.
    }
    long hold = Math.min(receipt.holdMillis(), Congestion.LIMIT_MILLIS);
    heldUntil = hold == 0 ? Long.MIN_VALUE : context.loop.millis() + hold;
    boolean advances = receipt.handled() > backlog.confirmed && receipt.handled() <= sendable();
    if (advances && receipt.replies() == 0) {
      confirm(receipt.handled());
      confirmBulk(receipt.delayMillis() <= PROMPT_MILLIS);
      window = Math.min(receipt.window(), 2 * window);
      fresh = true;
      answeredBy = node;
    } else if (advances || (receipt.queued() && carriesEvents())) {
      fresh = true; // Events may be bulk work, which a sound leader can leave waiting for long.
      answeredBy = node;
    }
    if (receipt.resendFrom() >= 0) {
      long now = context.loop.millis();
      if (!awaitingReceipt && !circular && node != leader.node()) {
        leaders.doubt(destination(), leader.node(), node); // Nothing else was watching for that.
      }
      // Ignore a request for parcels that were just sent again: it probably crossed them.
      if (receipt.resendFrom() > rewoundTo || now - rewoundAt >= REWIND_GAP_MILLIS) {
        rewind(receipt.resendFrom(), now);
      }
    }
  }

  private void confirm(long handled) {
    long bytes = 0;
    for (long number = backlog.confirmed; number < handled; number++) {
      Integer size = sent.poll();
      sentBytes -= size == null ? 0 : size;
      bytes += size == null ? backlog.parcel(number, context.rows).remaining() : size;
      if (number < backlog.firstResident() && !anotherNeeds(number)) {
        context.rows.delete(backlog.spec.rowOf(number));
      }
    }
    backlogs.confirm(backlog, handled, bytes);
    share.limitTo(sentBytes);
  }

  private void confirmBulk(boolean promptly) {
    slowAt = promptly ? Long.MAX_VALUE : slowAt;
    if (!promptly || bulkBytes == 0) {
      bulkWindow = Math.max(LEAST_BULK_WINDOW, bulkWindow / 2);
    } else if (hasEnoughBulk()) {
      bulkWindow = Math.min(MOST_BULK_WINDOW, bulkWindow + bulkWindow / 2);
    }
    bulkBytes = backlog.confirmed >= bulkBefore ? 0 : Math.min(bulkBytes, backlog.bytes);
  }

  private boolean anotherNeeds(long number) {
    return backlog.spec.shared().contains(number)
        && backlogs.all().stream()
            .anyMatch(other -> other.slot != backlog.slot && other.needs(number, backlog));
  }

  /** The node that it sends to says that it does not lead, so all that was sent is lost. */
  void redirected(int node) {
    long now = context.loop.millis();
    noteAnswers(now);
    if (awaitingReceipt) {
      leader.redirected(node, now);
    } else if (node == leader.node()) {
      rewind(backlog.confirmed, now);
    }
  }

  boolean held(long now) {
    return now < heldUntil;
  }

  long bulkBytes() {
    return bulkBytes;
  }

  /** Whether its receiver has all the bulk work that it can take, until the next receipt. */
  boolean hasEnoughBulk() {
    return bulkBytes > bulkWindow;
  }

  /** Whether its window filled some time ago, and its receiver has not been prompt since. */
  boolean isSlow(long now) {
    return now >= slowAt;
  }

  /** How long it has been owed a prompt receipt. */
  long silenceMillis(long now) {
    return !needsReceipt() || fresh ? 0 : now - heardAt;
  }

  /** Starts over, with a small window, if the receiver has moved or is silent. */
  void tick(long now) {
    noteAnswers(now);
    if (!sent.isEmpty() && overdue(now)) {
      window = FIRST_WINDOW;
      rewind(backlog.confirmed, now);
    }
    if (prompt > due || !context.batch.flowing()) {
      due = Math.max(due, committedAtLastTick);
    }
    committedAtLastTick = committed;
    backlog.resident.trim();
    share.tick(now);
  }

  /** Says, once, that its releases have waited long enough for a parcel that is due. */
  boolean takeLingered(long now) {
    boolean over = due < committed && now - lingeringSince >= PiggybackWaits.RELEASE_MILLIS;
    lingeringSince = over ? now : lingeringSince;
    return over;
  }

  /** Lets all that has committed leave. */
  void stopLingering() {
    due = Math.max(due, committed);
  }

  private void noteAnswers(long now) {
    if (fresh) {
      heardAt = now;
    }
    if (answeredBy != Leaders.NOBODY && !circular) {
      leaders.answered(destination(), answeredBy);
      // A parcel that bears a receipt is no answer itself. But its node may have died since.
      if (!leaders.liveness().isDown(answeredBy)) {
        leaders.liveness().answered(answeredBy);
      }
      leader.answered(now);
      awaitingReceipt = !sent.isEmpty() && needsReceipt();
    }
    fresh = false;
    answeredBy = Leaders.NOBODY;
  }

  private boolean overdue(long now) {
    if (!circular && !awaitingReceipt) {
      return now - heardAt >= PiggybackWaits.SENDER_MILLIS;
    }
    return circular
        ? now - Math.max(heardAt, rewoundAt) >= OWN_RESEND_MILLIS
        : leader.poll(now) != LeaderClient.Advice.WAIT;
  }

  private void rewind(long number, long now) {
    if (firstUnsent() > number) {
      needReceiptBefore(firstUnsent());
    }
    while (!sent.isEmpty() && firstUnsent() > number) {
      sentBytes -= sent.removeLast();
    }
    rewoundAt = now;
    rewoundTo = number;
  }
}
