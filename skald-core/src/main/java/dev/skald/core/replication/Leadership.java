package dev.skald.core.replication;

import dev.skald.core.replication.Message.TakeOver;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term as leader: feeds the followers, counts their acknowledgements and knows when to quit.
 */
final class Leadership {
  /** A follower within this many entries can take over without a noticeable wait. */
  private static final int CLOSE_BEHIND = 8;

  /** The log is no longer kept for a follower that has been silent this long. */
  private static final long PIN_MILLIS = 10_000;

  /** A little over the tick of those who ask whether a follower has just answered. */
  private static final long JUST_NOW_MILLIS = 30;

  final int term;

  /** The index of the empty entry that opens the term. */
  final long firstIndex;

  private final Seat seat;
  private final Consensus consensus;
  private final Tail tail;
  private final SyncGate gate;
  private final List<Feed> feeds = new ArrayList<>();
  private final Appends appends;
  private @Nullable Feed learner;
  private @Nullable Feed successor;
  private boolean successorAsked;

  Leadership(Seat seat, Consensus consensus, Tail tail, SyncGate gate) {
    this.seat = seat;
    this.consensus = consensus;
    this.tail = tail;
    this.gate = gate;
    term = consensus.term();
    firstIndex = tail.last().index();
    appends = new Appends(seat, consensus, tail);
    seat.peers.forEach(peer -> feeds.add(new Feed(seat, peer, term, tail, appends)));
  }

  Feed feed(int peer) {
    return learner != null && learner.peer == peer ? learner : feeds.get(seat.peers.indexOf(peer));
  }

  boolean teaches(int node) {
    return learner != null && learner.peer == node;
  }

  void teach(int node) {
    if (!teaches(node)) {
      if (learner != null) {
        learner.close();
      }
      learner = node == Replica.NOBODY ? null : new Feed(seat, node, term, tail, appends);
    }
  }

  boolean inStep(int node) {
    Feed feed = feed(node);
    return feed.heardWithin(JUST_NOW_MILLIS)
        && (teaches(node) ? !feed.full() : feed.electable())
        && feed.match() >= Math.max(firstIndex, tail.last().index() - CLOSE_BEHIND);
  }

  /** Tells everyone at once what is committed. */
  void beat() {
    feeds.forEach(Feed::beat);
    if (learner != null) {
      learner.beat();
    }
  }

  void pump() {
    for (Feed feed : feeds) {
      feed.pump();
    }
    if (learner != null) {
      learner.pump();
    }
  }

  /**
   * Commits what this leader and a follower have both synced. Two followers are not enough: the
   * restart guard relies on a leader never losing an entry that it committed.
   */
  void count() {
    for (Feed feed : feeds) {
      long both = Math.min(feed.match(), gate.synced().index());
      if (both > consensus.committed() && both >= firstIndex) {
        consensus.acknowledge(feed.peer, both);
      }
    }
    if (successor != null && !successorAsked && successor.match() == tail.last().index()) {
      successorAsked = true;
      seat.send(successor.peer, new TakeOver(term, tail.last()));
    }
  }

  void tick() {
    successorAsked = false;
    feeds.forEach(Feed::tick);
    if (learner != null) {
      learner.tick();
    }
  }

  /** Why this replica should stop leading, or null if it should go on. */
  @Nullable String unfit() {
    long inTouch =
        1 + feeds.stream().filter(feed -> feed.heardWithin(Timing.LEADER_TIMEOUT)).count();
    if (2 * inTouch <= seat.spec.nodes().size()) {
      return "it can't hear a majority";
    }
    if (feeds.stream().anyMatch(Feed::starved)) {
      return "it can't read an entry that a follower needs";
    }
    // When every disk stalls at once, a change of leader would only add to the delay.
    boolean outrun = feeds.stream().anyMatch(feed -> feed.match() > gate.synced().index());
    if (gate.waitedMillis() >= (outrun ? Timing.SLOW_SYNC : Timing.STUCK_SYNC)) {
      return "its log is not syncing";
    }
    return seat.log.trouble();
  }

  boolean canHandOverTo(int node) {
    return seat.peers.contains(node)
        && feed(node).electable()
        && tail.last().index() - feed(node).match() <= CLOSE_BEHIND;
  }

  void handOver(int peer) {
    successor = feed(peer);
    pump();
    count();
  }

  boolean handingOver() {
    return successor != null;
  }

  /** The index after which some follower that is in touch still needs the log. */
  long wanted() {
    return Stream.concat(feeds.stream(), Stream.ofNullable(learner))
        .filter(feed -> feed.heardWithin(PIN_MILLIS))
        .mapToLong(Feed::match)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  void close() {
    feeds.forEach(Feed::close);
    teach(Replica.NOBODY);
  }
}
