package dev.skald.core.time;

import static dev.skald.core.time.PeerClock.KEEP_MILLIS;
import static dev.skald.core.time.PeerClock.NO_STAMP;
import static dev.skald.core.time.PeerClock.UNKNOWN;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.port.Loop;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The time by a shard's replicas, such that neither one wrong clock nor any delay can make anything
 * happen early. A peer's reading is a floor under its clock. The round trip that brought it gives a
 * ceiling. Waits start at a ceiling and end at a floor: see journal/clocks.md.
 *
 * <p>Three clocks outvote a wrong one, so in a larger group estimates go by the two freshest peers.
 */
public final class ShardClock {
  /** A peer's reading counts for this long. It is longer than a leader lasts without its peers. */
  private static final long FRESH_MILLIS = 1500;

  /** Clocks that are certainly further apart than this are in dispute. */
  static final long DISPUTE_MILLIS = 1000;

  /** The most that a certain time is ahead of the true one: by a dispute and a round trip. */
  static final long MOST_LEAD_MILLIS = 2 * DISPUTE_MILLIS;

  /**
   * The longest suspension that a batch can hide once a follower has taken it. Followers refuse a
   * leader that may have had a longer one, and it steps down when it learns of that.
   */
  static final long HIDDEN_MILLIS = 250;

  /** How long after it was asked for a ceiling counts. */
  private static final long CEILING_MILLIS = KEEP_MILLIS + FRESH_MILLIS;

  /** A stamp is not echoed for longer than this, since monotonic clocks drift apart. */
  private static final long ECHO_MILLIS = 10_000;

  /** A clock that is no further than this from the ceiling counts as right. */
  static final long TOLERANCE_MILLIS = 10;

  /** What counting in whole milliseconds can take off a round trip. */
  private static final int ROUNDING_MILLIS = 2;

  /**
   * Bounds on the true time.
   *
   * @param certain false if {@code now} may be the time of a fast clock
   */
  record Estimate(long earliest, long now, boolean certain) {}

  /** It goes on from one group's clock to the next. */
  public final SteadyTime steady;

  final int shard;
  private final int self;
  private final Loop loop;
  private final List<Integer> others;
  private final PeerClock[] peers;
  private final int quorum;

  /** This node's place in each peer's list of others. */
  private final int[] places;

  private final long startedAt;

  /** Random, so that the echo of an earlier run's stamp means nothing. */
  private final int firstStamp;

  private final Stopwatch stopwatch;

  // The last that now() gave while the clocks agreed, and the monotonic time then.
  private long agreed;
  private long agreedAt = UNKNOWN;

  // How far ahead of the monotonic clock the wall clock was last seen, and the true time at least.
  private long ownAhead;
  private long leastAhead = UNKNOWN;

  /** {@link #ownAhead} at the last round trip. A clock that is set later hides no suspension. */
  private long ownAheadWhenAsked;

  /** Whether two peers had ceilings then. One of those is right, and our own clock may be fast. */
  private boolean knewBothPeers;

  /** When the monotonic clock was last found to have stood still, or may have. */
  private long wokeAt = UNKNOWN;

  /** The same, but only if a peer showed it to a leader, whose wall clock may have stood too. */
  private long stoodStillAt = UNKNOWN;

  // How long frames from before a proven suspension may seem fresh, and what its witness read.
  private long staleUntil = UNKNOWN;
  private long aheadOnWaking;

  /** The last date of the batch that this replica sealed last, if it has led ever since, or 0. */
  long lastOwnDate;

  /** The last date of the batch that the group began with, if this process saw that, or 0. */
  long foundingDate;

  /** When a peer's clock was last newly found ahead of this one, as it is after a suspension. */
  private long overtakenAt = UNKNOWN;

  /** When this clock was last seen to step, or a peer's to step past it. */
  private long steppedAt = UNKNOWN;

  public ShardClock(Loop loop, ShardSpec spec, int node) {
    this(loop, spec, node, new SteadyTime());
  }

  public ShardClock(Loop loop, ShardSpec spec, int node, SteadyTime steady) {
    this.steady = steady;
    this.loop = loop;
    shard = spec.id();
    self = node;
    // A learner never leads. Members may differ on the order of the nodes, so they are sorted.
    others =
        spec.nodes().contains(node)
            ? spec.nodes().stream().filter(other -> other != node).sorted().toList()
            : List.of();
    quorum = spec.quorum();
    peers = new PeerClock[Math.max(2, spec.nodes().size() - 1)];
    Arrays.setAll(peers, peer -> new PeerClock());
    int rank = (int) others.stream().filter(other -> other < node).count();
    places = others.stream().mapToInt(other -> other < node ? rank - 1 : rank).toArray();
    startedAt = loop.millis();
    ownAheadWhenAsked = ownAhead = loop.wallMillis() - startedAt;
    firstStamp = loop.random().nextInt();
    stopwatch = new Stopwatch(loop, peers.length, CEILING_MILLIS);
  }

  public void foundedAfter(long date) {
    foundingDate = date;
  }

  /** The room that {@link #writeTo} needs. */
  public int bytes() {
    return 10 + Integer.BYTES * peers.length;
  }

  /** Writes this clock's reading, a stamp, and each peer's last stamp plus the time it was held. */
  public Output writeTo(Output frame) {
    long at = loop.millis();
    frame.varint(own(at)).i32(stamp(at));
    for (PeerClock peer : peers) {
      long held = at - peer.heardAt;
      boolean known = peer.stamp != NO_STAMP && held <= ECHO_MILLIS;
      frame.i32(known ? peer.stamp + (int) held - ROUNDING_MILLIS : NO_STAMP);
    }
    return frame;
  }

  /**
   * Takes what a peer's {@link #writeTo} wrote. Returns whether that newly shows this machine's
   * monotonic clock to have stood still for over {@link #HIDDEN_MILLIS}. A peer that restarts with
   * a later clock looks the same.
   *
   * @param leads whether this replica may have dated anything meanwhile
   */
  public boolean read(int node, Input frame, boolean leads) {
    long reading = frame.varlong();
    int stamp = frame.i32();
    int index = others.indexOf(node);
    int echo = NO_STAMP;
    for (int place = 0; place < peers.length; place++) {
      int each = frame.i32();
      echo = index >= 0 && place == places[index] ? each : echo;
    }
    if (index < 0) {
      return false;
    }
    PeerClock peer = peers[index];
    long at = loop.millis();
    long own = own(at);
    // Half the margin, so that a peer whose error is right at it does not overtake over and over.
    boolean wasAhead =
        freshReading(peer, at) != UNKNOWN && peer.floor(at) > own + DISPUTE_MILLIS / 2;
    if (!wasAhead && reading > own + DISPUTE_MILLIS) {
      overtakenAt = at;
    }
    lastOwnDate = leads ? lastOwnDate : 0;
    long lostBefore = peer.leap;
    long lost = peer.hear(reading, stamp, at, latestKnown(at));
    if (lost > 0) {
      stoodStillAt = leads ? at : stoodStillAt;
      if (peer.provesSuspension()) {
        leastAhead += leastAhead != UNKNOWN && peer.bounded() ? lost : 0;
        staleUntil = at + Math.min(lost, FRESH_MILLIS);
        aheadOnWaking = reading - at;
      }
      woke(at); // A dead peer's last reading stood still too, and would outvote this one.
    }
    int roundTrip = stamp(at) - echo;
    boolean echoed =
        echo != NO_STAMP && roundTrip >= 0 && roundTrip <= at - startedAt + 2 * ROUNDING_MILLIS;
    peer.echoed(echoed ? roundTrip - ROUNDING_MILLIS : UNKNOWN);
    stopwatch.heard(index, reading, stamp, echoed ? at - roundTrip : UNKNOWN);
    peer.doubtIfSetBack(echoed ? at - roundTrip : at);
    if (echoed && isCurrent(reading, at - roundTrip)) {
      if (reading > own + TOLERANCE_MILLIS && peer.hasStepped(TOLERANCE_MILLIS, FRESH_MILLIS)) {
        stepped(at);
      } else if (reading + roundTrip < own - TOLERANCE_MILLIS
          && peer.hasSteppedBack(roundTrip + TOLERANCE_MILLIS, FRESH_MILLIS)) {
        steppedBack(at);
      }
      peer.bound(at - roundTrip);
      ownAheadWhenAsked = ownAhead;
      knewBothPeers = lastAsked(lastAsked(null)).bounded();
      if (roundTrip <= FRESH_MILLIS && agreedAt < at - KEEP_MILLIS) {
        noteAgreement(at);
      }
    }
    return lost > HIDDEN_MILLIS && lostBefore <= HIDDEN_MILLIS;
  }

  /**
   * Whether a reading that was asked for then is from after the last step or suspension. A frame
   * that lay in its socket during a suspension seems as fresh as any, but is behind.
   */
  private boolean isCurrent(long reading, long asked) {
    return asked + ROUNDING_MILLIS >= Math.max(wokeAt, steppedAt)
        && (asked >= staleUntil || reading - asked >= aheadOnWaking - 2 * TOLERANCE_MILLIS);
  }

  /** The latest that the time can be, as round trips have shown it. */
  private long latestKnown(long at) {
    long latest = knewBothPeers ? UNKNOWN : at + ownAheadWhenAsked;
    for (PeerClock peer : peers) {
      latest = Math.max(latest, peer.ceiling(at));
    }
    return latest;
  }

  /**
   * Whether a peer had lately read this replica's clocks when it sent its last frame, and so would
   * have noticed any suspension of its own. A learner counts for nothing, and need not ask.
   */
  public boolean hasHeardUs(int node) {
    int index = others.indexOf(node);
    return index < 0 || peers[index].heardUs;
  }

  /** The shortest round trip of late to any peer that passes the test, or 0 if none is known. */
  public long leastRoundTrip(IntPredicate among) {
    long least = Long.MAX_VALUE;
    for (int i = 0; i < others.size(); i++) {
      least = among.test(others.get(i)) ? Math.min(least, peers[i].leastRoundTrip()) : least;
    }
    return least == Long.MAX_VALUE ? 0 : Math.max(0, least);
  }

  /**
   * The longest suspension that a follower could overlook in a batch that is sent now, if a slow
   * link makes that more than {@link #HIDDEN_MILLIS}, and otherwise 0.
   */
  long hiddenBySlowLink() {
    long slowest = 0;
    for (PeerClock peer : peers) {
      slowest = Math.max(slowest, peer.slowestSince(loop.millis() - FRESH_MILLIS));
    }
    return slowest == 0 ? 0 : slowest + HIDDEN_MILLIS;
  }

  /** It waits out a doubt, since a ceiling from before a sleep would still seem fresh. */
  private void noteAgreement(long at) {
    Estimate time = estimate(0);
    if (at - Math.max(stopwatch.doubtedAt(), overtakenAt) > CEILING_MILLIS
        && time.certain()
        && agree(passed(), time.now())) {
      agreed = time.now();
      agreedAt = at;
      for (PeerClock peer : peers) {
        peer.mark(at - CEILING_MILLIS);
      }
    }
  }

  /** Reads the wall clock. It leaps ahead of the monotonic one when the machine has slept. */
  private long own(long at) {
    long own = loop.wallMillis();
    if (own - at - ownAhead > DISPUTE_MILLIS) {
      woke(at);
    } else if (own - at - ownAhead > TOLERANCE_MILLIS) {
      stepped(at);
    } else if (own - at - ownAhead < -TOLERANCE_MILLIS) {
      steppedBack(at);
    }
    ownAhead = own - at;
    return own;
  }

  /**
   * Only readings that held together may agree. A peer that was ahead of this clock may have been
   * set since, so it can't side with a clock that has just stepped until it has been asked again.
   */
  private void stepped(long at) {
    steppedAt = at;
    for (PeerClock peer : peers) {
      peer.outdated |= peer.floor(at) > at + ownAhead + TOLERANCE_MILLIS;
    }
  }

  /** The same for a peer that was behind, which would date the start of a wait too early. */
  private void steppedBack(long at) {
    steppedAt = at;
    for (PeerClock peer : peers) {
      peer.outdated |= peer.bounded() && peer.ceiling(at) < at + ownAhead - TOLERANCE_MILLIS;
    }
  }

  /** Whether the machine is known to have slept, and no round trip has shown the time since. */
  boolean hasJustWoken() {
    own(loop.millis());
    return wokeAt != UNKNOWN && !lastAsked(null).bounded();
  }

  long stoodStillAt() {
    return stoodStillAt;
  }

  private void woke(long at) {
    wokeAt = at;
    for (PeerClock peer : peers) {
      peer.outdated = true;
    }
  }

  /** Whether a peer that is being heard has a clock in dispute with this one. */
  public boolean disputed() {
    long at = loop.millis();
    long own = own(at);
    for (PeerClock peer : peers) {
      if (freshReading(peer, at) != UNKNOWN
          && (peer.floor(at) > own + DISPUTE_MILLIS
              || (peer.bounded() && peer.ceiling(at) < own - DISPUTE_MILLIS))) {
        return true;
      }
    }
    return false;
  }

  /** What a node's clock reads now, at least and at most. */
  public record Reading(int node, long floor, long ceiling) {}

  /** The clocks that estimates go by: this one, and those of up to two peers. */
  List<Reading> readings() {
    long at = loop.millis();
    PeerClock newer = lastAsked(null);
    PeerClock older = lastAsked(newer);
    List<Reading> all = new ArrayList<>(List.of(new Reading(self, at + ownAhead, at + ownAhead)));
    for (int i = 0; i < others.size(); i++) {
      PeerClock peer = peers[i];
      boolean counts =
          peer.equals(newer) || (peer.equals(older) && peer.askedAt >= at - CEILING_MILLIS);
      if (counts && peer.bounded()) {
        all.add(new Reading(others.get(i), peer.floor(at), peer.ceiling(at)));
      }
    }
    return all;
  }

  /** How far apart two clocks certainly are that no third settles, or 0. */
  long disagreement() {
    long at = loop.millis();
    PeerClock newer = lastAsked(null);
    PeerClock older = lastAsked(newer);
    if (!newer.bounded() || (older.bounded() && older.askedAt >= at - CEILING_MILLIS)) {
      return 0;
    }
    long own = at + ownAhead;
    return Math.max(0, Math.max(newer.floor(at) - own, own - newer.ceiling(at)));
  }

  /**
   * Whether so many peers are silent that no other leader could be elected while this one slept.
   */
  boolean missesPeer() {
    long at = loop.millis();
    int heard = 0;
    for (PeerClock peer : peers) {
      heard += freshReading(peer, at) == UNKNOWN ? 0 : 1;
    }
    return !others.isEmpty() && heard < quorum;
  }

  /** The latest time that a peer which is being heard has reported. */
  long latestReading() {
    long at = loop.millis();
    long latest = 0;
    for (PeerClock peer : peers) {
      latest = Math.max(latest, freshReading(peer, at));
    }
    return latest;
  }

  /** The peer with the newest ceilings, but for {@code except}. It has none if no other has. */
  private PeerClock lastAsked(@Nullable PeerClock except) {
    PeerClock best = peers[peers[0].equals(except) ? 1 : 0];
    for (PeerClock peer : peers) {
      if (!peer.equals(except)
          && (!best.bounded() || (peer.bounded() && peer.askedAt >= best.askedAt))) {
        best = peer;
      }
    }
    return best;
  }

  /** Whether a floor and a ceiling are so close that a stopwatch could do no better. */
  static boolean agree(long passed, long now) {
    return now - passed <= Stopwatch.SLACK_MILLIS;
  }

  private int stamp(long at) {
    return firstStamp + (int) (at - startedAt);
  }

  /**
   * The latest time that most of the replicas that are heard, and two at least, have passed, or 0.
   */
  public long passed() {
    if (others.isEmpty()) {
      return loop.wallMillis();
    }
    long at = loop.millis();
    long latest = own(at);
    long second = 0;
    long third = 0;
    int heard = 0;
    for (PeerClock peer : peers) {
      long reading = peer.bounded() && at - peer.answeredAt <= FRESH_MILLIS ? peer.answer : UNKNOWN;
      heard += reading == UNKNOWN ? 0 : 1;
      third = Math.max(third, Math.min(second, reading));
      second = Math.max(second, Math.min(latest, reading));
      latest = Math.max(latest, reading);
    }
    return heard > 2 ? third : second;
  }

  /** A time that no majority's clocks have passed: the median of three, or one of two. */
  public long now() {
    return estimate(0).now();
  }

  /** {@code passed} is a time that is known to have passed, such as that of the last commit. */
  Estimate estimate(long passed) {
    long at = loop.millis();
    long own = own(at);
    Estimate time = others.isEmpty() ? new Estimate(own, own, true) : withPeers(own, at, passed);
    if (time.now() - time.earliest() > MOST_LEAD_MILLIS) {
      time = new Estimate(time.earliest(), time.now(), false);
    }
    if (time.certain()) {
      leastAhead = time.earliest() - at;
    }
    return Math.abs(time.now() - own) <= TOLERANCE_MILLIS
        ? new Estimate(Math.min(own, time.earliest()), own, time.certain())
        : time;
  }

  private Estimate withPeers(long own, long at, long passed) {
    PeerClock newer = lastAsked(null);
    PeerClock older = lastAsked(newer);
    if (!newer.bounded()) {
      long latest = own;
      for (PeerClock peer : peers) {
        latest = Math.max(latest, Math.max(peer.floor(at), peer.ceiling(at)));
      }
      return new Estimate(passed, latest, false);
    }
    if (older.bounded() && older.askedAt >= at - CEILING_MILLIS) {
      long now = median(own, newer.ceiling(at), older.ceiling(at));
      return new Estimate(
          median(own, newer.floor(at), older.floor(at)), now, mayOutvote(newer, older, now, at));
    }
    Estimate ours = new Estimate(own, own, true);
    Estimate theirs = new Estimate(newer.floor(at), newer.ceiling(at), true);
    long floor = leastAhead == UNKNOWN ? passed : Math.max(passed, at + leastAhead);
    return own > theirs.now()
        ? ofTwo(theirs, ours, floor, mostPossible(newer, at))
        : ofTwo(ours, theirs, floor, mostPossible(newer, at));
  }

  /**
   * Whether two peers' readings settle that it is {@code now}, against any peer that is far ahead.
   * One from before that peer overtook us may have stood still with us.
   */
  private boolean mayOutvote(PeerClock newer, PeerClock older, long now, long at) {
    PeerClock ahead = newer.floor(at) < older.floor(at) ? older : newer;
    for (PeerClock peer : peers) {
      ahead = freshReading(peer, at) != UNKNOWN && peer.floor(at) > ahead.floor(at) ? peer : ahead;
    }
    return ahead.floor(at) <= now + DISPUTE_MILLIS
        || ((newer.equals(ahead) || newer.lastAskedAt >= overtakenAt)
            && (older.equals(ahead) || older.lastAskedAt >= overtakenAt));
  }

  /**
   * Of two clocks in dispute, the wrong one is that which is outside what the time can be. If
   * neither is, a fast clock looks just like a slow one, and only the later makes nothing early.
   */
  private static Estimate ofTwo(Estimate earlier, Estimate later, long floor, long ceiling) {
    if (later.earliest() - earlier.now() <= DISPUTE_MILLIS) {
      return new Estimate(Math.min(earlier.earliest(), later.earliest()), later.now(), true);
    } else if (earlier.now() < floor - DISPUTE_MILLIS / 2) {
      return later;
    } else if (later.earliest() > ceiling + DISPUTE_MILLIS / 2
        && earlier.now() <= ceiling + DISPUTE_MILLIS / 2) {
      return earlier;
    }
    return new Estimate(earlier.earliest(), later.now(), false);
  }

  /** The time that the clocks last agreed on, plus the most that can have passed since. */
  private long mostPossible(PeerClock witness, long at) {
    long longest = longestSince(agreedAt);
    return longest != Stopwatch.UNBOUNDED && witness.keptPace(DISPUTE_MILLIS / 4)
        ? agreed + at - agreedAt
        : agreed + longest;
  }

  /**
   * As {@link #now}, but a fast clock that is one of only two does not count if the clocks have
   * agreed before. It may be a minute late, so delays don't start from it.
   */
  long latest() {
    return Math.min(now(), agreed + longestSince(agreedAt));
  }

  /** As {@link Stopwatch#longestSince}. */
  long longestSince(long start) {
    return stopwatch.longestSince(start);
  }

  private static long freshReading(PeerClock peer, long at) {
    return at - peer.heardAt <= FRESH_MILLIS ? peer.reading : UNKNOWN;
  }

  private static long median(long a, long b, long c) {
    return Math.max(Math.min(a, b), Math.min(Math.max(a, b), c));
  }
}
