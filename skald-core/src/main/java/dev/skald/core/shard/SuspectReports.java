package dev.skald.core.shard;

import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.core.replication.Replica;
import dev.skald.core.usercode.SoundWork;
import dev.skald.core.usercode.Suspects;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.HashMap;
import java.util.Map;

/**
 * Shares a node's {@link Suspects} with one shard's other replicas. A report goes ahead of the
 * replica's answer to a peer, so a leader has it from all whose votes or acknowledgements it has.
 */
final class SuspectReports {
  private static final long REPEAT_MILLIS = 1000;

  private static final class Peer {
    boolean heardSinceElection;
    int toldVersion;
    long repeatAt = Long.MIN_VALUE;
  }

  final SoundWork soundWork = new SoundWork();

  private final Environment env;
  private final Loop loop;
  private final int shard;
  private final Suspects suspects;
  private final Map<Integer, Peer> peers = new HashMap<>();

  /** The last other leader that it has seen. While it knows none, any peer may have led. */
  private int formerLeader = Replica.NOBODY;

  SuspectReports(Environment env, Loop loop, ShardSpec spec) {
    this.env = env;
    this.loop = loop;
    shard = spec.id();
    suspects = env.slowCode().fatalWork.suspects;
    spec.nodes().stream().filter(node -> node != env.node()).forEach(this::tell);
  }

  /** Call it before the replica takes that node's frame. */
  void heard(int node) {
    Peer peer = peer(node);
    if (!peer.heardSinceElection) {
      peer.heardSinceElection = true;
      peer.repeatAt = Long.MIN_VALUE;
    }
    tell(node);
  }

  /** The shard has another leader, or none. Peers may have restarted, and are told again. */
  void leaderChanged(int leader) {
    peers.values().forEach(peer -> peer.heardSinceElection = false);
    soundWork.leaderChanged(leader == env.node());
    if (leader != Replica.NOBODY && leader != env.node()) {
      formerLeader = leader;
    }
  }

  /**
   * Whether the node that led before this one, and so may have died in its work, has yet to speak.
   */
  boolean awaitsFormerLeader(ShardSpec spec) {
    return spec.nodes().stream()
        .filter(
            node -> node == formerLeader || (formerLeader == Replica.NOBODY && node != env.node()))
        .anyMatch(node -> !peer(node).heardSinceElection);
  }

  void receive(int node, Input frame) {
    suspects.hear(node, frame, loop.millis());
    soundWork.acquitIn(suspects);
  }

  void tick(ShardSpec spec) {
    if (soundWork.isCollecting() && !awaitsFormerLeader(spec)) {
      soundWork.stopCollecting();
    }
    suspects.forgetOld(loop.millis());
  }

  private void tell(int node) {
    int version = suspects.version();
    if (version == 0 || !env.clusterMap().agreement().writes(Format.V7)) {
      return;
    }
    Peer peer = peer(node);
    long now = loop.millis();
    if (version != peer.toldVersion || now >= peer.repeatAt) {
      byte[] report = suspects.reportFor(node, now, version != peer.toldVersion);
      peer.toldVersion = version;
      peer.repeatAt = now + REPEAT_MILLIS;
      if (report != null) {
        Output frame = Frames.start(Frames.Kind.SUSPECTS, shard, report.length);
        loop.send(node, frame.raw(report).toBytes());
      }
    }
  }

  private Peer peer(int node) {
    return peers.computeIfAbsent(node, unused -> new Peer());
  }
}
