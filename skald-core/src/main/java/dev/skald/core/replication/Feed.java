package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.Message.Accepted;
import dev.skald.core.replication.Message.Pull;
import dev.skald.core.replication.Message.Rejected;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Sends a leader's log to one follower: from memory, from the disk if it lags, or as a snapshot if
 * the entries are gone.
 *
 * <p>Nothing is resent on a timer, so nothing piles up for a paused peer. A heartbeat names the
 * last entry sent, and a follower that missed it says where to go back to.
 */
final class Feed {
  /** The most appends that may be unanswered. */
  private static final int WINDOW = 4;

  /** A follower that was sent something this recently needs no heartbeat. */
  private static final long RECENT_MILLIS = 10;

  private record Sent(long round, long lastIndex) {}

  final int peer;
  private final Seat seat;
  private final int term;
  private final Tail tail;
  private final Appends appends;
  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
  private @Nullable SnapshotSender snapshot;
  private long next;
  private long match;
  private Position lastSent = Position.NONE;
  private long lastRound = Message.NO_ROUND;

  /** Replies up to this round predate a rewind, and may come from the peer's earlier run. */
  private long staleRound = Message.NO_ROUND;

  private long lastHint = -1;
  private long sentAt;
  private long heardAt;
  private boolean full;
  private boolean electable;
  private boolean reading;
  private boolean resting;
  private boolean closed;

  /** Begins with the last entry, which is the first of the term. */
  Feed(Seat seat, int peer, int term, Tail tail, Appends appends) {
    this.seat = seat;
    this.peer = peer;
    this.term = term;
    this.tail = tail;
    this.appends = appends;
    next = tail.last().index();
    heardAt = seat.now();
  }

  /** How far the follower has synced this leader's log. Falls if the follower loses its disk. */
  long match() {
    return match;
  }

  boolean heardWithin(long millis) {
    return seat.now() - heardAt < millis;
  }

  boolean full() {
    return full;
  }

  boolean electable() {
    return electable && !full && heardWithin(Timing.HAND_OVER);
  }

  /** Whether the follower needs an entry that is neither readable nor in a checkpoint. */
  boolean starved() {
    Position offered = snapshot == null ? null : snapshot.position();
    return offered != null && offered.index() < next;
  }

  void accepted(Accepted reply) {
    heardAt = seat.now();
    long index = reply.index();
    if (reply.round() == Message.NO_ROUND && full && !reply.full()) {
      full = false;
      pump();
    }
    if (reply.round() <= staleRound || index > tail.last().index()) {
      return;
    }
    full = reply.full();
    electable = reply.electable();
    if (index > match) {
      match = index;
      lastHint = -1;
    }
    boolean partly = false;
    while (!unanswered.isEmpty() && unanswered.element().round() <= reply.round()) {
      partly |= unanswered.remove().lastIndex() > index;
    }
    // MicroRaft answers an append that starts below its commit index with just that index.
    if (partly || index >= next) {
      goOnAfter(index);
    }
    pump();
  }

  void rejected(Rejected reply) {
    heardAt = seat.now();
    if (reply.round() <= staleRound || snapshot != null) {
      return;
    }
    long hint = Math.min(reply.hint(), next - 1);
    resting = hint == lastHint;
    lastHint = hint;
    match = Math.min(match, hint);
    full = false;
    electable = false;
    goOnAfter(hint);
    pump();
  }

  void pulled(Pull pull) {
    if (snapshot != null) {
      snapshot.serve(pull);
    }
  }

  void tick() {
    resting = false;
    if (snapshot != null && !snapshot.tick()) {
      goOnAfter(next - 1);
    }
    pump();
    if (seat.now() - sentAt >= RECENT_MILLIS) {
      beat();
    }
  }

  void beat() {
    send(appends.heartbeat(expected()));
  }

  /** Sends as much as the window allows. */
  void pump() {
    while (next <= tail.last().index()
        && unanswered.size() < WINDOW
        && !(full || resting || reading)
        && snapshot == null) {
      if (tail.holds(next)) {
        sendEntries(appends.fromTail(next, lastRound));
      } else if (heardWithin(Timing.LEADER_TIMEOUT)) {
        readDisk();
      } else {
        return;
      }
    }
  }

  void close() {
    closed = true;
    endSnapshot();
  }

  /** The entry that the follower has if all went well, or else one that every log has. */
  private Position expected() {
    Position known = snapshot != null ? snapshot.position() : tail.positionAt(next - 1);
    if (known != null) {
      return known;
    }
    return lastSent.index() == next - 1 ? lastSent : Position.NONE;
  }

  private void readDisk() {
    long from = next;
    reading = true;
    seat.log.read(
        from,
        Appends.MAX_BYTES,
        entries -> {
          reading = false;
          if (closed) {
            return;
          }
          if (from == next && entries.isEmpty()) {
            snapshot = new SnapshotSender(seat, peer, term, appends.nextRound());
            snapshot.start();
          } else if (from == next) {
            sendEntries(appends.fromDisk(entries));
          }
          pump();
        });
  }

  private void goOnAfter(long index) {
    next = index + 1;
    staleRound = lastRound;
    unanswered.clear();
    endSnapshot();
  }

  private void endSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  private void sendEntries(Appends.Frame frame) {
    lastSent = frame.last();
    next = lastSent.index() + 1;
    unanswered.add(new Sent(frame.round(), lastSent.index()));
    send(frame);
  }

  private void send(Appends.Frame frame) {
    lastRound = frame.round();
    sentAt = seat.now();
    seat.loop.send(peer, frame.bytes());
  }
}
