package dev.skald.core.lease;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.core.routing.LeaderClient;
import dev.skald.core.routing.Leaders;
import dev.skald.model.wire.Output;

/** Takes a lease's reports to whichever node has its service's permit server. */
final class ServerLink {
  private final String service;
  private final int hash;
  private final ClusterMap clusterMap;
  private final Leaders leaders;
  private final LeaderClient leader;
  private int shard;
  private boolean unanswered;
  private long polledAt;

  ServerLink(String service, ClusterMap clusterMap, Leaders leaders) {
    this.service = service;
    this.clusterMap = clusterMap;
    this.leaders = leaders;
    hash = Lease.hashOfServer(service);
    leader = new LeaderClient(leaders);
  }

  /** The answer will come to the loop of the shard {@code from}. */
  void send(PermitReport report, Loop loop, int from) {
    int holding = clusterMap.topology().shardOf(hash).id();
    if (!unanswered || holding != shard) {
      unanswered = true;
      shard = holding;
      polledAt = report.sentAt();
      leader.begin(shard, polledAt);
    }
    Output frame = Frames.start(Frames.Kind.PERMIT_REQUEST, shard, 192).i32(from).string(service);
    loop.send(leader.node(), report.writeTo(frame).toBytes());
  }

  void movedTo(int node) {
    int holding = clusterMap.topology().shardOf(hash).id();
    leaders.doubt(holding, leaders.of(holding), node);
    answered();
  }

  void answered() {
    unanswered = false;
  }

  /** Whether the last report went to the wrong node. Following each redirect at once would spin. */
  boolean hasMoved(long now) {
    if (!unanswered || now - polledAt < Leaders.TICK_MILLIS) {
      return false;
    }
    polledAt = now;
    return leader.poll(now) == LeaderClient.Advice.START_OVER;
  }
}
