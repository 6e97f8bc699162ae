package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.replication.RaftMessage.AppendAccepted;
import dev.skald.core.replication.RaftMessage.AppendRejected;
import dev.skald.core.replication.RaftMessage.Pull;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of one follower. It sends the leader's log: from memory, from the disk if it
 * lags, or as a snapshot if the entries are gone.
 *
 * <p>Nothing is resent on a timer, so nothing piles up for a paused peer. A heartbeat names the
 * last entry sent, and a follower that missed it says where to go back to.
 */
final class FollowerProgress {
  /** The most appends that may be unanswered. */
  private static final int WINDOW = 4;

  /** A follower that was sent something this recently needs no heartbeat. */
  private static final long RECENT_MILLIS = 10;

  /** A follower that commits need not wait for is sent entries once it lacks this many, */
  static final int GATHER_ENTRIES = 8;

  /** or this much, */
  private static final int GATHER_BYTES = 128 << 10;

  /** or has been sent none for this long. */
  private static final long GATHER_MILLIS = 20;

  /** Longer than between two of the node's reports to the directory. */
  private static final long COPYING_MILLIS = 2500;

  /** A follower that fetches more snapshots than this in a row is getting nowhere. */
  private static final int MOST_SNAPSHOTS = 3;

  /** Time enough to install a snapshot. A follower that takes nothing for longer is stuck. */
  private static final long STUCK_MILLIS = 60_000;

  /** A message that awaits its answer. A heartbeat's {@code lastIndex} is 0. */
  private record Sent(long round, long lastIndex, long nanos) {}

  final int peer;
  final Latency latency;
  private final ReplicaContext context;
  private final int term;

  /** The first entry that it was to be sent. */
  private final long termStart;

  private final RaftLog log;
  private final LogCache cache;
  private final AppendEncoder encoder;
  private final ArrayDeque<Sent> unanswered = new ArrayDeque<>();
  private final Pursuit pursuit;
  private @Nullable SnapshotSender snapshot;
  private long next;
  private long match;
  private Position lastSent = Position.NONE;
  private long lastRound = RaftMessage.NO_ROUND;

  /** Replies up to this round predate a rewind, and may come from the peer's earlier run. */
  private long staleRound = RaftMessage.NO_ROUND;

  private long answeredRound = RaftMessage.NO_ROUND;

  /** A round that is yet to be answered, if any, and when it was sent. */
  private long timedRound = RaftMessage.NO_ROUND;

  private long timedRoundSentAt;
  private long confirmedAt;
  private long gainedAt;
  private long tookAt;
  private long foundAt;
  private int snapshotsFetched;
  private int appendsInFlight;
  private long entriesSentAt;
  private boolean gathering;
  private boolean heard;
  private boolean suspected;
  private long lastHint = -1;
  private long sentAt;
  private long heardAt;
  private boolean full;
  private boolean electable;
  private boolean reluctant;
  private boolean reading;
  private boolean resting;
  private boolean closed;

  /** Begins with the last entry, which is the first of the term. */
  FollowerProgress(ReplicaContext context, int peer, int term, RaftLog log, AppendEncoder encoder) {
    this.context = context;
    this.peer = peer;
    this.term = term;
    this.log = log;
    this.encoder = encoder;
    cache = log.cache;
    latency = new Latency(context.loop);
    next = cache.last().index();
    heardAt = context.now();
    entriesSentAt = heardAt;
    confirmedAt = Long.MIN_VALUE;
    gainedAt = heardAt - COPYING_MILLIS;
    foundAt = heardAt - Timing.EXCLUSION;
    pursuit = new Pursuit(next, heardAt);
    termStart = next;
  }

  /** How far the follower has synced this leader's log. Falls if the follower loses its disk. */
  long match() {
    return match;
  }

  boolean heardWithin(long millis) {
    return context.now() - heardAt < millis;
  }

  /** Whether it has really been heard from lately, and not just given the benefit of the doubt. */
  boolean answering() {
    return heard && heardWithin(Timing.MISSED_BEATS);
  }

  long heardAt() {
    return heardAt;
  }

  /** When a message was sent that it has answered in this term. */
  long confirmedAt() {
    return confirmedAt;
  }

  /** Its connection has broken. */
  void suspect() {
    suspected = true;
  }

  /** It has answered the other follower. */
  void found() {
    foundAt = context.now();
  }

  /** Whether the two followers are in touch, and so could go on without the leader. */
  boolean answersTheOther() {
    return context.now() - foundAt < Timing.EXCLUSION;
  }

  /** Whether it has been silent for long enough to be left out. */
  boolean gone() {
    return !heardWithin(suspected ? Timing.MISSED_BEATS : Timing.EXCLUSION) && !answersTheOther();
  }

  /** The latest round that it has answered in this term. */
  long answeredRound() {
    return answeredRound;
  }

  /** Whether it takes entries, and needs only those that are in memory. */
  boolean replicating() {
    return !full && !resting && snapshot == null && cache.positionAt(next - 1) != null;
  }

  void setGathering(boolean gathering) {
    this.gathering = gathering;
  }

  boolean full() {
    return full;
  }

  boolean reluctant() {
    return reluctant;
  }

  /** Whether it is in touch, takes entries, and holds all that was committed a moment ago. */
  boolean level() {
    return !full
        && snapshot == null
        && heardWithin(Timing.TRANSFER)
        && pursuit.level(context.now());
  }

  /** Whether it has been level for long enough to be as close behind as it gets. */
  boolean settled() {
    return pursuit.settled(context.now());
  }

  /** Whether it is level, and would campaign if asked. */
  boolean electable() {
    return electable && level();
  }

  /** Whether it is behind, and has just been getting closer. */
  boolean copying() {
    return !level() && context.now() - gainedAt < COPYING_MILLIS;
  }

  /** Whether one snapshot has not been enough to make it level, though it takes what it is sent. */
  boolean outrun() {
    return snapshotsFetched > 1 && context.now() - tookAt < STUCK_MILLIS;
  }

  private void gained() {
    if (snapshotsFetched <= MOST_SNAPSHOTS) {
      gainedAt = context.now();
    }
  }

  /** Whether the follower needs an entry that is neither readable nor in a checkpoint. */
  boolean starved() {
    Position offered = snapshot == null ? null : snapshot.position();
    return offered != null && offered.index() < next;
  }

  void accepted(AppendAccepted reply) {
    heard(reply.round());
    long index = reply.index();
    if (reply.round() == RaftMessage.NO_ROUND && full && !reply.full()) {
      full = false;
      send();
    }
    if (reply.round() == RaftMessage.NO_ROUND
        && reply.full()
        && (snapshot != null || snapshotsFetched > 0)) {
      gained(); // It is installing a snapshot, or waits while its node fetches another shard's.
    }
    if (reply.round() <= staleRound || index > cache.last().index()) {
      return;
    }
    full = reply.full();
    electable = reply.electable();
    reluctant = reply.reluctant();
    if (index > match) {
      match = index;
      tookAt = context.now();
      lastHint = -1;
      gained();
    }
    pursuit.note(match, Math.max(termStart, log.committed()), context.now());
    if (pursuit.level(context.now())) {
      snapshotsFetched = 0;
    }
    boolean partly = false;
    while (!unanswered.isEmpty() && unanswered.element().round() <= reply.round()) {
      long lastIndex = unanswered.remove().lastIndex();
      appendsInFlight -= lastIndex > 0 ? 1 : 0;
      partly |= lastIndex > index;
      latency.answered();
    }
    if (!unanswered.isEmpty()) {
      latency.waitingSince(unanswered.element().nanos());
    }
    // A full follower drops entries, and one that has installed a snapshot is past them.
    if (partly || index >= next) {
      goOnAfter(index);
    }
    send();
  }

  void rejected(AppendRejected reply) {
    heard(reply.round());
    if (reply.round() <= staleRound || snapshot != null) {
      return;
    }
    long hint = Math.min(reply.hint(), next - 1);
    resting = hint == lastHint;
    lastHint = hint;
    if (hint < match) {
      match = hint;
      pursuit.fellBack(context.now());
    }
    full = false;
    electable = false;
    goOnAfter(hint);
    send();
  }

  private void heard(long round) {
    heard = true;
    suspected = false;
    heardAt = context.now();
    answeredRound = Math.max(answeredRound, round);
    if (timedRound != RaftMessage.NO_ROUND && round >= timedRound) {
      confirmedAt = timedRoundSentAt;
      timedRound = RaftMessage.NO_ROUND;
    }
  }

  void pulled(Pull pull) {
    if (snapshot != null) {
      snapshotsFetched += snapshot.pulled() ? 0 : 1;
      snapshot.serve(pull);
      tookAt = context.now();
      gained();
    }
  }

  void tick() {
    resting = false;
    if (snapshot != null && !snapshot.tick()) {
      goOnAfter(next - 1);
    }
    sendEntries();
    if (context.now() - sentAt >= RECENT_MILLIS) {
      heartbeat();
    }
  }

  void heartbeat() {
    AppendEncoder.Frame frame = encoder.heartbeat(expected());
    if (unanswered.isEmpty()) {
      await(frame.round(), 0);
    }
    transmit(frame);
  }

  /** Makes sure that it has been sent something in {@code round} or later. */
  void askSince(long round) {
    if (lastRound < round) {
      heartbeat();
    }
  }

  /** Sends the entries that it lacks, unless more are being gathered. */
  void send() {
    if (next <= cache.last().index() && !(gathering && worthWaiting())) {
      sendEntries();
    }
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
    return log.inSync.counts(peer) ? cache.last().index() : log.committed();
  }

  /** Sends as much as the window allows. */
  private void sendEntries() {
    while (next <= lastToSend()
        && appendsInFlight < WINDOW
        && !(full || resting || reading)
        && snapshot == null) {
      if (cache.holds(next)) {
        append(encoder.fromCache(next, lastToSend(), lastRound));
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
    Position known = snapshot != null ? snapshot.position() : cache.positionAt(next - 1);
    if (known != null) {
      return known;
    }
    return lastSent.index() == next - 1 ? lastSent : Position.NONE;
  }

  private void readDisk() {
    long from = next;
    reading = true;
    context.log.read(
        from,
        AppendEncoder.MAX_BYTES,
        entries -> {
          reading = false;
          if (closed) {
            return;
          }
          if (from == next && entries.isEmpty()) {
            snapshot = new SnapshotSender(context, peer, term, encoder.nextRound());
            snapshot.start();
          } else if (from == next && from <= lastToSend()) {
            append(encoder.fromDisk(entries, lastToSend()));
          }
          send();
        });
  }

  private void goOnAfter(long index) {
    next = index + 1;
    staleRound = lastRound;
    unanswered.clear();
    appendsInFlight = 0;
    latency.answered();
    endSnapshot();
  }

  private void endSnapshot() {
    if (snapshot != null) {
      snapshot.close();
      snapshot = null;
    }
  }

  private void append(AppendEncoder.Frame frame) {
    lastSent = frame.last();
    next = lastSent.index() + 1;
    appendsInFlight++;
    await(frame.round(), lastSent.index());
    transmit(frame);
    entriesSentAt = sentAt;
  }

  private void await(long round, long lastIndex) {
    unanswered.add(new Sent(round, lastIndex, context.loop.nanos()));
    latency.waitingSince(unanswered.element().nanos());
  }

  private void transmit(AppendEncoder.Frame frame) {
    lastRound = frame.round();
    sentAt = context.now();
    if (timedRound == RaftMessage.NO_ROUND) {
      timedRound = lastRound;
      timedRoundSentAt = sentAt;
    }
    context.loop.send(peer, frame.bytes());
  }
}
