package dev.skald.core.shard;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.core.replication.Replica;
import dev.skald.core.state.CheckpointPolicy;
import dev.skald.model.wire.Format;
import java.util.Comparator;
import java.util.List;

/**
 * Moves a shard's leadership away from a node that does not want it, and back to the preferred one.
 * That replica asks for it, since only its own node knows whether it is ready for more work.
 *
 * <p>A replica that is nearer home than its leader asks too, in case the preferred one is away.
 *
 * <p>A node that keeps turning slow asks only when its stand-in can't keep up, and recalls it.
 *
 * <p>While two builds run, a shard stays away from the one that could not change what the other has
 * stored, unless its leader has nobody else to turn to.
 */
final class LeaderPlacement {
  /** How long a leader is left alone, after its election and after each claim. */
  private static final long REST_MILLIS = 2000;

  /** How long a leader remembers a claim, while the claimant's log catches up with its own. */
  private static final long CLAIM_MILLIS = 500;

  private final Environment env;
  private final Loop loop;
  private boolean hasLed;
  private boolean preparing;
  private long restUntil;
  private long claimedUntil;
  private int claimant = Replica.NOBODY;
  private boolean hadHome;
  private long nextRecall;
  private long recalledUntil = Long.MIN_VALUE;

  LeaderPlacement(Environment env, Loop loop) {
    this.env = env;
    this.loop = loop;
    leaderChanged();
  }

  void leaderChanged() {
    restUntil = loop.millis() + REST_MILLIS;
    nextRecall = restUntil;
    claimant = Replica.NOBODY;
    preparing = false;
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
  void tick(ShardSpec spec, Replica replica, CheckpointPolicy checkpoints) {
    long now = loop.millis();
    int leader = replica.leader();
    hasLed |= leader == env.node();
    if (!spec.isOn(env.node()) || leader == env.node() || leader == Replica.NOBODY) {
      return;
    }
    if (replica.behind()) {
      env.rejoinPacer().behind(now);
    } else if (env.rejoinPacer().cold()) {
      // Among cold nodes, a loop that led two shards would hold everyone up.
      if (spec.nodes().getFirst() == env.node() && !hasLed && !replica.wouldRatherFollow()) {
        claim(spec, leader);
      }
    } else if (preparing) {
      if (!checkpoints.hurrying()) {
        preparing = false;
        restUntil = now + REST_MILLIS;
        env.rejoinPacer().claimed(now);
        claim(spec, leader);
      }
    } else if (outranks(env.node(), leader, spec)
        && now >= restUntil
        && isWorthClaiming(leader, now)
        && env.rejoinPacer().mayClaim(now)) {
      // A new leader must first unpack, on its loop, every batch since its last checkpoint.
      preparing = true;
      checkpoints.hurry();
    }
  }

  private boolean isWorthClaiming(int leader, long now) {
    return !env.rejoinPacer().unreliable()
        || now < recalledUntil
        || remoteness(env.node()) < remoteness(leader);
  }

  /** On a leader that can't keep up. */
  void recallPreferred(ShardSpec spec) {
    int preferred = spec.nodes().getFirst();
    if (preferred != env.node()
        && loop.millis() >= nextRecall
        && env.clusterMap().agreement().writes(Format.V6)) {
      nextRecall = loop.millis() + REST_MILLIS / 2;
      loop.send(preferred, Frames.start(Frames.Kind.RECALL, spec.id(), 0).toBytes());
    }
  }

  void recalled() {
    recalledUntil = loop.millis() + REST_MILLIS;
  }

  private void claim(ShardSpec spec, int leader) {
    loop.send(leader, Frames.start(Frames.Kind.CLAIM, spec.id(), 0).toBytes());
  }

  /** Of two claims, it keeps that of the member that comes first. */
  void claimedBy(int node, ShardSpec spec) {
    List<Integer> order = succession(spec);
    if (claimant == Replica.NOBODY
        || loop.millis() >= claimedUntil
        || order.indexOf(node) <= order.indexOf(claimant)) {
      claimant = node;
      keepClaimOf(node);
    }
  }

  /** The leader is getting ready to hand over to that node. */
  void keepClaimOf(int node) {
    if (node == claimant) {
      claimedUntil = loop.millis() + CLAIM_MILLIS;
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
    int lastResort =
        own == Willingness.LEAVING && !able.isEmpty() ? able.getFirst() : Replica.NOBODY;
    return able.stream().filter(node -> !replica.reluctant(node)).findFirst().orElse(lastResort);
  }

  private int claimant(ShardSpec spec, Replica replica) {
    return claimant != Replica.NOBODY
            && loop.millis() < claimedUntil
            && outranks(claimant, env.node(), spec)
            && replica.canTransferTo(claimant)
            && !isStepBack(claimant)
        ? claimant
        : Replica.NOBODY;
  }

  private boolean isStepBack(int node) {
    return env.clusterMap().agreement().isStepBack(env.node(), node);
  }
}
