package dev.skald.core.replication;

import dev.skald.core.port.Log;
import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Pull;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of one follower. It sends the leader's log: from memory, from the disk if it
 * lags, or as a snapshot if the entries are gone.
 *
 * <p>Nothing is resent on a timer, so nothing piles up for a paused peer. A heartbeat names the
 * last entry sent, and a follower that missed it says where to go back to.
 */
final class FollowerProgress {
  /** A follower that was sent something this recently needs no heartbeat. */
  private static final long RECENT_MILLIS = 10;

  /** A follower that commits need not wait for is sent entries once it lacks this many, */
  static final int GATHER_ENTRIES = 8;

  /** or this much, */
  private static final int GATHER_BYTES = 128 << 10;

  /** or has been sent none for this long. */
  private static final long GATHER_MILLIS = 20;

  /**
   * However congested the node is, a follower that lags is sent the log at this many times the rate
   * at which that grows.
   */
  private static final int CATCH_UP_FACTOR = 2;

  /** Beyond that it is sent pieces of this size, one at a time and at the node's pace. */
  private static final int PIECE_BYTES = 1 << 20;

  /** Entries must be applied, so they cost a follower this many times what a file's bytes do. */
  private static final int ENTRY_WEIGHT = 3;

  /** What the leader is doing for the follower. It sends heartbeats in each. */
  enum State {
    /** It sends entries from memory, as the follower has room. */
    REPLICATING,

    /** The follower has twice refused the same entries, so they wait for the next tick. */
    BACKING_OFF,

    /** The next entries are being read from the disk. */
    READING,

    /** They could not be read, so the follower is offered a snapshot. */
    SNAPSHOT,

    CLOSED;

    State become(State next) {
      boolean allowed =
          switch (next) {
            case REPLICATING -> this == BACKING_OFF || this == READING || this == SNAPSHOT;
            case BACKING_OFF, READING -> this == REPLICATING;
            case SNAPSHOT -> this == READING;
            case CLOSED -> true;
          };
      return Invariant.transition(this, next, allowed);
    }
  }

  final int peer;
  final FollowerContact contact;
  private final ReplicaContext context;
  private final int term;

  /** The first entry that it was to be sent. */
  private final long termStart;

  private final RaftLog log;
  private final LogCache cache;
  private final AppendEncoder encoder;
  private final BooleanSupplier mayGather;
  private final Inflights inflights;
  private final CatchUpTimer catchUp;
  private final CopyProgress copyProgress;

  private State state = State.REPLICATING;

  /** Set exactly in the state {@link State#SNAPSHOT}. */
  private @Nullable SnapshotSender snapshot;

  /** As the follower last said. */
  private Readiness readiness = Readiness.FOLLOWING;

  /** The last round that it answered as one that would campaign. */
  private long caughtUpInRound = RaftMessage.NO_ROUND;

  /** The last round that an earlier run of its process may have answered. */
  private long restartedInRound = RaftMessage.NO_ROUND;

  /** The next entry to send. */
  private long next;

  /** See {@link #match()}. */
  private long match;

  /** Where its last refusal said to go on after, if it has taken nothing since, or else -1. */
  private long lastHint = -1;

  private Position lastSent = Position.NONE;
  private long entriesSentAt;
  private long sentAt;

  /** When it was last level, getting closer, or waiting for the leader's own store. */
  private long activeAt;

  /** How many more bytes it is owed from the disk before the next tick, whatever the pace. */
  private long readable;

  /** Whether the pace has yet to allow for its last piece. What it is owed is sent meanwhile. */
  private boolean awaitsPace;

  /** Whether the log has not grown for a tick, so that old entries may fill the window. */
  private boolean idle;

  /**
   * Begins with the last entry, which is the first of the term.
   *
   * @param mayGather whether commits need not wait for this follower
   */
  FollowerProgress(
      ReplicaContext context,
      int peer,
      int term,
      RaftLog log,
      AppendEncoder encoder,
      BooleanSupplier mayGather) {
    this.context = context;
    this.peer = peer;
    this.term = term;
    this.log = log;
    this.encoder = encoder;
    this.mayGather = mayGather;
    cache = log.cache;
    next = cache.last().index();
    termStart = next;
    entriesSentAt = activeAt = context.now();
    contact = new FollowerContact(context);
    inflights = new Inflights(context.loop);
    catchUp = new CatchUpTimer(next, context.now());
    copyProgress = new CopyProgress(context.now());
  }

  /** How far the follower has synced this leader's log. Falls if the follower loses its disk. */
  long match() {
    return match;
  }

  Latency latency() {
    return inflights.latency;
  }

  /** Whether it takes entries, and needs only those that are in memory. */
  boolean replicating() {
    return takesEntries() && cache.positionAt(next - 1) != null;
  }

  private boolean takesEntries() {
    return state == State.REPLICATING && readiness != Readiness.FULL;
  }

  boolean reluctant() {
    return readiness == Readiness.RELUCTANT;
  }

  /** Whether it is in touch, takes entries, and holds all that was committed a moment ago. */
  boolean level() {
    return readiness != Readiness.FULL
        && state != State.SNAPSHOT
        && contact.heardWithin(Timing.TRANSFER)
        && catchUp.level(context.now());
  }

  /** Whether it has been level for long enough to be as close behind as it gets. */
  boolean settled() {
    return catchUp.settled(context.now());
  }

  /** Whether it is level, and would campaign if asked. */
  boolean electable() {
    return readiness.electable() && level();
  }

  void restarted() {
    restartedInRound = inflights.lastRound();
  }

  /** Whether it has caught up since it last restarted. */
  boolean caughtUp() {
    return caughtUpInRound > restartedInRound;
  }

  /** Whether it is behind, and has just been getting closer. */
  boolean copying() {
    return !level() && copyProgress.gaining(context.now());
  }

  /** See {@link LeaderContact.Idle}. */
  long idleSince() {
    return Math.min(activeAt, contact.heardAt());
  }

  /** See {@link CopyProgress#outrun}. */
  boolean outrun() {
    return copyProgress.outrun(context.now());
  }

  /** Whether the follower needs an entry that is neither readable nor in a checkpoint. */
  boolean starved() {
    Position offered = snapshot == null ? null : snapshot.position();
    return offered != null && offered.index() < next;
  }

  void accepted(AppendAccepted reply) {
    contact.heard(reply.round());
    long index = reply.index();
    if (reply.round() == RaftMessage.NO_ROUND) {
      busy(reply.readiness());
    }
    // One that has committed more than this log holds will halt when it gets an entry of this term.
    if (inflights.stale(reply.round()) || index > cache.last().index()) {
      return;
    }
    long now = context.now();
    readiness = reply.readiness();
    if (readiness.electable()) {
      caughtUpInRound = Math.max(caughtUpInRound, reply.round());
    }
    if (index > match) {
      match = index;
      lastHint = -1;
      copyProgress.took(now);
    }
    catchUp.note(match, Math.max(termStart, log.committed()), now);
    if (catchUp.level(now)) {
      copyProgress.drewLevel();
    }
    // A full follower drops entries, and one that has installed a snapshot is past them.
    if (inflights.answered(reply.round()) > index || index >= next) {
      goOnAfter(index);
    }
    send();
  }

  /** Takes a reply that acknowledges nothing, and so may be older than the last one that did. */
  private void busy(Readiness said) {
    if (said != Readiness.FULL && readiness == Readiness.FULL) {
      readiness = said;
      send();
    } else if (said == Readiness.FULL && (state == State.SNAPSHOT || copyProgress.tookSnapshot())) {
      copyProgress.busy(context.now());
    }
  }

  void rejected(AppendRejected reply) {
    contact.heard(reply.round());
    if (inflights.stale(reply.round()) || state == State.SNAPSHOT) {
      return;
    }
    long hint = Math.min(reply.hint(), next - 1);
    if (hint == lastHint && state == State.REPLICATING) {
      state = state.become(State.BACKING_OFF);
    } else if (hint != lastHint && state == State.BACKING_OFF) {
      state = state.become(State.REPLICATING);
    }
    lastHint = hint;
    if (hint < match) {
      match = hint;
      catchUp.fellBack(context.now());
    }
    readiness = Readiness.FOLLOWING;
    goOnAfter(hint);
    send();
  }

  void pulled(Pull pull) {
    if (snapshot != null) {
      if (!snapshot.pulled()) {
        copyProgress.beganSnapshot();
      }
      snapshot.serve(pull);
      copyProgress.took(context.now());
    }
  }

  /** Takes how many bytes the leader has proposed since the last tick. */
  void tick(long proposed) {
    // A busy loop may take over a tick to get a read's result.
    readable = (state == State.READING ? Math.max(0, readable) : 0) + CATCH_UP_FACTOR * proposed;
    idle = proposed == 0;
    if (level() || copying() || awaitsLeadersStore()) {
      activeAt = context.now();
    }
    if (state == State.BACKING_OFF) {
      state = state.become(State.REPLICATING);
    } else if (snapshot != null && !snapshot.tick()) {
      goOnAfter(next - 1);
    }
    sendEntries();
    if (context.now() - sentAt >= RECENT_MILLIS) {
      heartbeat();
    }
  }

  private boolean awaitsLeadersStore() {
    return context.exports.failing() || !context.mayOffer();
  }

  void heartbeat() {
    AppendEncoder.Frame frame = encoder.heartbeat(expected());
    inflights.sentHeartbeat(frame.round());
    transmit(frame);
  }

  /** Makes sure that it has been sent something in {@code round} or later. */
  void askSince(long round) {
    if (inflights.lastRound() < round) {
      heartbeat();
    }
  }

  /** Sends the entries that it lacks, unless more are being gathered. */
  void send() {
    if (next <= cache.last().index() && !(mayGather.getAsBoolean() && worthWaiting())) {
      sendEntries();
    }
  }

  void close() {
    endSnapshot();
    state = state.become(State.CLOSED);
  }

  private boolean worthWaiting() {
    long last = cache.last().index();
    if (last - next + 1 >= GATHER_ENTRIES || context.now() - entriesSentAt >= GATHER_MILLIS) {
      return false;
    }
    long bytes = 0;
    for (long index = next; index <= last; index++) {
      bytes += cache.holds(index) ? cache.get(index).payload().length : GATHER_BYTES;
    }
    return bytes < GATHER_BYTES;
  }

  /**
   * A member that is left out is sent only committed entries. It does not campaign, so if its log
   * became the best, a restarted peer could wait for ever to catch up with it.
   */
  private long lastToSend() {
    return log.inSync.counts(peer) ? log.last().index() : log.committed();
  }

  /** Sends as much as the window allows. */
  private void sendEntries() {
    long last = lastToSend();
    while (next <= last && inflights.hasRoom() && takesEntries()) {
      if (cache.holds(next)) {
        append(encoder.fromCache(next, last, inflights.lastRound()));
      } else if ((readable > 0 || (!awaitsPace && (idle || inflights.hasNoAppends())))
          && contact.heardWithin(Timing.LEADER_TIMEOUT)) {
        read(next);
      } else {
        return;
      }
    }
  }

  private void read(long from) {
    state = state.become(State.READING);
    boolean owed = readable > 0;
    long wanted = owed ? readable : idle ? AppendEncoder.MAX_BYTES : PIECE_BYTES;
    int bytes = (int) Math.min(wanted, AppendEncoder.MAX_BYTES);
    context.read(
        from,
        bytes,
        entries -> {
          if (owed) {
            // A remainder that short reads never use up would keep every later read that small.
            readable -= Math.max(bytes, sizeOf(entries));
          } else {
            bookPiece(entries);
          }
          sendRead(from, entries);
        });
  }

  /** The piece goes at once, and the next one waits. If this did, nothing could pass it. */
  private void bookPiece(List<Log.Entry> entries) {
    awaitsPace = true;
    context.whenPaced(
        ENTRY_WEIGHT * sizeOf(entries),
        () -> {
          awaitsPace = false;
          sendEntries();
        });
  }

  private static int sizeOf(List<Log.Entry> entries) {
    return entries.stream().mapToInt(entry -> entry.payload().length).sum();
  }

  /** Replies during the read may have changed what the follower needs. */
  private void sendRead(long from, List<Log.Entry> entries) {
    if (state == State.CLOSED) {
      return;
    }
    if (from == next && entries.isEmpty()) {
      state = state.become(State.SNAPSHOT);
      snapshot = new SnapshotSender(context, peer, term, encoder.nextRound());
      snapshot.start();
      return;
    }
    state = state.become(State.REPLICATING);
    long last = lastToSend();
    if (from == next && from <= last) {
      append(encoder.fromDisk(entries, last));
    }
    send();
  }

  /** The entry that the follower has if all went well, or else one that every log has. */
  private Position expected() {
    Position known = snapshot != null ? snapshot.position() : cache.positionAt(next - 1);
    if (known != null) {
      return known;
    }
    return lastSent.index() == next - 1 ? lastSent : Position.NONE;
  }

  private void goOnAfter(long index) {
    next = index + 1;
    inflights.abandon();
    endSnapshot();
  }

  private void endSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
      state = state.become(State.REPLICATING);
    }
  }

  private void append(AppendEncoder.Frame frame) {
    lastSent = frame.last();
    next = lastSent.index() + 1;
    inflights.sentAppend(frame.round(), lastSent.index());
    transmit(frame);
    entriesSentAt = sentAt;
  }

  private void transmit(AppendEncoder.Frame frame) {
    sentAt = context.now();
    contact.sent(frame.round());
    context.loop.send(peer, frame.bytes());
  }
}
