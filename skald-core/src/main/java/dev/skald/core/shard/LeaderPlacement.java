package dev.skald.core.shard;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CheckpointPolicy;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves a shard's leadership away from a node that does not want it or can't carry it, and back to
 * the preferred one. A follower asks for it, since only its own node knows whether it is ready for
 * more work. A leader with too much to do invites that with an {@link HandOverOffer}.
 *
 * <p>A replica that is nearer home than its leader asks too, in case the preferred one is away.
 *
 * <p>While two builds run, a shard stays away from the one that could not change what the other has
 * stored, unless its leader has nobody else to turn to.
 */
final class LeaderPlacement {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderPlacement.class);

  /**
   * How long a leader is left alone, after its election and after each claim. One that has made no
   * offer is left twice as long.
   */
  private static final long REST_MILLIS = 1000;

  /** How long a claim or an offer stands. A claimant's log catches up with the leader's in it. */
  private static final long STANDING_MILLIS = 500;

  private static final long OFFER_MILLIS = 200;

  /** Congestion must last this long, and twice as long before a node gives up its own shard. */
  private static final long CONGESTED_MILLIS = 1000;

  /** Why a follower claims its shard. Sent by position. */
  private enum Reason {
    RANK("which should lead it"),
    EVENNESS("to share out an absent node's work"),
    RELIEF("since this node can't keep up");

    final String text;

    Reason(String text) {
      this.text = text;
    }
  }

  private static final Reason[] REASONS = Reason.values();

  private final Environment env;
  private final Loop loop;
  private boolean hasLed;
  private boolean hadHome;
  private long restUntil;

  /** On a leader, what it would offer. On a follower, what it was last offered. */
  private HandOverOffer offer = HandOverOffer.NONE;

  private long offeredAt;

  // On a follower.
  private boolean preparing;

  // On a leader.
  private int claimant = Replica.NOBODY;
  private Reason claimantsReason = Reason.RANK;
  private long claimedUntil;
  private boolean relieved;

  LeaderPlacement(Environment env, Loop loop) {
    this.env = env;
    this.loop = loop;
    leaderChanged(Replica.NOBODY);
  }

  void leaderChanged(int leader) {
    offeredAt = loop.millis();
    restUntil = offeredAt + REST_MILLIS;
    offer = HandOverOffer.NONE;
    claimant = Replica.NOBODY;
    preparing = relieved = false;
    if (leader == env.node()) {
      hasLed = true;
      env.claims().restartProof(offeredAt);
    }
  }

  /** Has the members that are nearest home campaign first. */
  void orderSuccession(ShardSpec spec, Replica replica) {
    for (int node : spec.nodes()) {
      hadHome |= remoteness(node) != Integer.MAX_VALUE;
    }
    if (hadHome) {
      replica.setSuccession(succession(spec));
    }
  }

  private List<Integer> succession(ShardSpec spec) {
    return spec.nodes().stream().sorted(Comparator.comparingInt(this::remoteness)).toList();
  }

  private int remoteness(int node) {
    NodeSpec known = env.clusterMap().node(node);
    return known == null ? Integer.MAX_VALUE : known.remoteness();
  }

  /** Whether {@code node} should lead rather than {@code leader}. */
  private boolean outranks(int node, int leader, ShardSpec spec) {
    int nearer = Integer.compare(remoteness(leader), remoteness(node));
    return nearer > 0 || (nearer == 0 && node == spec.nodes().getFirst());
  }

  /** On a replica that is fit to lead, claims the shard when its time has come. */
  void claimIfDue(ShardSpec spec, Replica replica, CheckpointPolicy checkpoints, LoopLoad own) {
    long now = loop.millis();
    int leader = replica.leader();
    if (!spec.isOn(env.node()) || leader == env.node() || leader == Replica.NOBODY) {
      return;
    }
    if (now - offeredAt > STANDING_MILLIS) {
      offer = HandOverOffer.NONE;
    }
    if (replica.behind()) {
      env.claims().behind(now);
    } else if (env.rejoinPacer().cold() && offer.need() != HandOverOffer.Need.CONGESTED) {
      // Cold code is slow, but no slower than a leader that can't keep up.
      preparing = false;
      // Among cold nodes, a loop that led two shards would hold everyone up.
      if (spec.nodes().getFirst() == env.node() && !hasLed && !replica.wouldRatherFollow()) {
        claim(spec, leader, Reason.RANK);
      }
    } else if (preparing) {
      env.claims().restartProof(now);
      if (!checkpoints.hurrying()) {
        preparing = false;
        restUntil = now + REST_MILLIS;
        claim(spec, leader, reasonToClaim(spec, leader, own));
      }
    } else if (now >= restUntil + (offer.equals(HandOverOffer.NONE) ? REST_MILLIS : 0)
        && reasonToClaim(spec, leader, own) != null
        && env.claims().mayClaim(env.load().now(), env.shares().leaders(), now)) {
      // A new leader must first unpack, on its loop, every batch since its last checkpoint.
      preparing = true;
      checkpoints.hurry();
    }
  }

  private @Nullable Reason reasonToClaim(ShardSpec spec, int leader, LoopLoad own) {
    boolean outranks = outranks(env.node(), leader, spec);
    if (!outranks && (offer.equals(HandOverOffer.NONE) || isFurther(env.node(), leader))) {
      return null;
    }
    if (isFurther(leader, env.node()) && !own.load().congested()) {
      return Reason.RANK;
    }
    boolean unreliable = env.claims().unreliable(loop.millis());
    if (unreliable && offer.need() != HandOverOffer.Need.CONGESTED) {
      return null;
    }
    // When neither has room, the work is best shared as it was planned.
    if (!own.load().hasRoom() && offer.need() == HandOverOffer.Need.NONE) {
      return null;
    }
    // Cold code congests a node with one shard, and leaders that are only busy do better than that.
    if (env.load().now().congested() && offer.need() == HandOverOffer.Need.NO_ROOM) {
      return null;
    }
    if (outranks) {
      return Reason.RANK;
    }
    if (awaitsItsOwn()) {
      return null;
    }
    if (offer.evenedBy(own, standingIn(), spec.end() - spec.id())) {
      return Reason.EVENNESS;
    }
    return !unreliable && offer.relievedBy(own) ? Reason.RELIEF : null;
  }

  /** Whether others lead a shard that prefers this node, which should then have that first. */
  private boolean awaitsItsOwn() {
    return env.topology().shardsOn(env.node()).stream()
        .filter(shard -> shard.nodes().getFirst() == env.node())
        .map(shard -> env.leaders().of(shard.id()))
        .anyMatch(leader -> leader != env.node() && leader != Replica.NOBODY);
  }

  private boolean isFurther(int node, int other) {
    return remoteness(node) > remoteness(other);
  }

  /** How many hashes this node leads in other nodes' place. */
  private long standingIn() {
    return hashes(
        shard ->
            shard.nodes().getFirst() != env.node() && env.leaders().of(shard.id()) == env.node());
  }

  private long hashes(Predicate<ShardSpec> which) {
    return env.topology().shardsOn(env.node()).stream()
        .filter(which)
        .mapToLong(shard -> shard.end() - shard.id())
        .sum();
  }

  private void claim(ShardSpec spec, int leader, @Nullable Reason reason) {
    if (reason != null) {
      Output frame = Frames.start(Frames.Kind.CLAIM, spec.id(), 1);
      loop.send(leader, (reason == Reason.RANK ? frame : frame.u8(reason.ordinal())).toBytes());
    }
  }

  /** On a leader, whose shard has run that many turns in the last second. */
  void offerIfDue(ShardSpec spec, Replica replica, LoopLoad own, long turns) {
    long now = loop.millis();
    if (now - offeredAt < OFFER_MILLIS) {
      return;
    }
    offeredAt = now;
    int preferred = spec.nodes().getFirst();
    boolean standsIn = preferred != env.node();
    // A new leader has a backlog to clear, and each shard that it gives up may have been enough.
    long settled = Math.min(now - restUntil, env.claims().millisSinceSetback(now));
    long congested = Math.min(own.congestedMillis(), settled);
    HandOverOffer.Need need =
        congested >= (standsIn ? 1 : 2) * CONGESTED_MILLIS
            ? HandOverOffer.Need.CONGESTED
            : standsIn && !own.load().hasRoom()
                ? HandOverOffer.Need.NO_ROOM
                : HandOverOffer.Need.NONE;
    boolean forLong =
        standsIn && (!replica.canTransferTo(preferred) || replica.reluctant(preferred));
    long hashes = forLong ? standingIn() : 0;
    if (need == HandOverOffer.Need.NONE && hashes <= spec.end() - spec.id()) {
      offer = HandOverOffer.NONE;
      return;
    }
    offer = new HandOverOffer(need, turns, own.turns(), hashes);
    byte[] frame = offer.toFrame(spec.id());
    spec.nodes().stream()
        .filter(node -> node != env.node())
        .forEach(node -> loop.send(node, frame));
  }

  void offered(int node, Input frame, int leader) {
    if (node == leader) {
      offer = HandOverOffer.read(frame);
      offeredAt = loop.millis();
    }
  }

  /** Of two claims, it keeps that of the member that comes first. */
  void claimedBy(int node, Input frame, ShardSpec spec) {
    Reason reason = frame.remaining() > 0 ? frame.oneOf(REASONS) : Reason.RANK;
    List<Integer> order = succession(spec);
    if (claimant == Replica.NOBODY
        || loop.millis() >= claimedUntil
        || order.indexOf(node) <= order.indexOf(claimant)) {
      claimant = node;
      claimantsReason = reason;
      relieved &= loop.millis() < claimedUntil;
      keepClaimOf(node);
    }
  }

  void handingOver(int successor, ShardSpec spec) {
    if (successor == claimant) {
      LOG.info("Shard {} goes to n{}, {}.", spec.id(), successor + 1, claimantsReason.text);
    }
  }

  /** The leader is getting ready to hand over to that node. */
  void keepClaimOf(int node) {
    if (node == claimant) {
      claimedUntil = loop.millis() + STANDING_MILLIS;
    }
  }

  /** On the leader, the node to hand over to now, or nobody. */
  int successor(ShardSpec spec, Replica replica, Willingness own) {
    return own == Willingness.WILLING ? claimant(spec, replica) : relief(spec, replica, own);
  }

  private int relief(ShardSpec spec, Replica replica, Willingness own) {
    List<Integer> able =
        succession(spec).stream()
            .filter(replica::canTransferTo)
            .sorted(Comparator.comparing(this::isStepBack))
            .toList();
    // A guest that is only busy may be reluctant too, but is far quicker than a node that rests.
    int lastResort =
        able.stream()
            .filter(node -> own == Willingness.LEAVING || (rests(env.node()) && !isBarred(node)))
            .findFirst()
            .orElse(Replica.NOBODY);
    return able.stream().filter(node -> !replica.reluctant(node)).findFirst().orElse(lastResort);
  }

  private boolean rests(int node) {
    NodeSpec known = env.clusterMap().node(node);
    return known != null && known.relief().resting();
  }

  private boolean isBarred(int node) {
    NodeSpec known = env.clusterMap().node(node);
    return known == null || known.barred();
  }

  private int claimant(ShardSpec spec, Replica replica) {
    return claimant != Replica.NOBODY
            && loop.millis() < claimedUntil
            && replica.canTransferTo(claimant)
            && !isStepBack(claimant)
            && claimHolds(spec)
        ? claimant
        : Replica.NOBODY;
  }

  private boolean claimHolds(ShardSpec spec) {
    return switch (claimantsReason) {
      case RANK -> outranks(claimant, env.node(), spec);
      case EVENNESS -> offer.standingIn() > 0;
      case RELIEF -> takesTurnAtRelief();
    };
  }

  /** A node gives up one shard at a time, however many are claimed. */
  private boolean takesTurnAtRelief() {
    relieved =
        relieved
            || (offer.need() == HandOverOffer.Need.CONGESTED
                && env.claims().setbackUnlessWithin(CONGESTED_MILLIS, loop.millis()));
    return relieved;
  }

  private boolean isStepBack(int node) {
    return env.clusterMap().agreement().isStepBack(env.node(), node);
  }
}
