package dev.skald.core.routing;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A node's beliefs about who leads each shard. They only guide frames. Any thread may use it. */
public final class Leaders {
  /** No leader is known. */
  public static final int NOBODY = -1;

  /** How often those who send to leaders look at their time-outs, and at these beliefs. */
  public static final int TICK_MILLIS = 20;

  private enum Source {
    /** The last leader was silent, and this is merely the next replica. */
    GUESS,
    /** Another node has said so, or has said that it does not lead. */
    HEARSAY,
    /** This node's own replica knows. */
    OWN_REPLICA
  }

  /** Hears what this node's own replicas learn, on their loops. */
  public interface Observer {
    void leads(int shard, int node);
  }

  private record Belief(int node, Source source) {}

  private final ClusterMap clusterMap;
  private final Liveness liveness = new Liveness();
  private Observer observer = (shard, node) -> {};

  /** By shard id. A shard with no entry is thought to have its preferred leader. */
  private final Map<Integer, Belief> beliefs = new ConcurrentHashMap<>();

  public Leaders(ClusterMap clusterMap) {
    this.clusterMap = clusterMap;
    clusterMap.onChange(this::forgetMoved);
  }

  public Liveness liveness() {
    return liveness;
  }

  /** The node to try. */
  public int of(int shard) {
    Belief belief = beliefs.get(shard);
    return belief != null ? belief.node() : members(shard).getFirst();
  }

  /** Whether this node's own replica of the shard knows of a leader. */
  public boolean isKnown(int shard) {
    Belief belief = beliefs.get(shard);
    return belief != null && belief.source() == Source.OWN_REPLICA;
  }

  /** What this node's own replica knows, which outranks what others say. */
  public synchronized void observe(int shard, int leader) {
    beliefs.put(
        shard,
        leader == NOBODY
            ? new Belief(of(shard), Source.HEARSAY)
            : new Belief(leader, Source.OWN_REPLICA));
    observer.leads(shard, leader);
  }

  /** Call it before the node starts. */
  public synchronized void tell(Observer observer) {
    this.observer = observer;
  }

  /** {@code node} has said that it has begun to lead. */
  public synchronized void announced(int shard, int node) {
    boolean known = shard < Topology.HASHES && clusterMap.topology().shardOf(shard).id() == shard;
    if (known && members(shard).contains(node) && mayDoubt(shard, of(shard))) {
      beliefs.put(shard, new Belief(node, Source.HEARSAY));
    }
  }

  /** {@code node} is silent, so try the next replica. It will say if the leader is unchanged. */
  synchronized void guessPast(int shard, int node) {
    if (mayDoubt(shard, node)) {
      beliefs.put(shard, new Belief(after(shard, node), Source.GUESS));
    }
  }

  /** {@code node} has answered as the leader, which settles a guess. */
  public void answered(int shard, int node) {
    Belief belief = beliefs.get(shard);
    if (belief != null && belief.source() == Source.GUESS) {
      doubt(shard, belief.node(), node);
    }
  }

  /** {@code node} does not lead. Try {@code leader} if it named one, or else the next replica. */
  public synchronized void doubt(int shard, int node, int leader) {
    if (mayDoubt(shard, node)) {
      boolean named = members(shard).contains(leader);
      if (named && liveness.isDown(leader)) {
        // Either its followers have yet to notice, or it is back. A probe will tell.
        liveness.await(leader);
        named = false;
      }
      beliefs.put(shard, new Belief(named ? leader : after(shard, node), Source.HEARSAY));
    }
  }

  /** {@code node} is down, so try another replica of each shard sent there. */
  public synchronized void suspect(int node) {
    clusterMap.topology().shardsOn(node).forEach(shard -> doubt(shard.id(), node, NOBODY));
  }

  private boolean mayDoubt(int shard, int node) {
    Belief belief = beliefs.get(shard);
    return (belief == null || belief.source() != Source.OWN_REPLICA) && of(shard) == node;
  }

  /** The next replica that is not down, or the same one if all are down. */
  private int after(int shard, int node) {
    List<Integer> members = members(shard);
    int place = members.indexOf(node);
    for (int i = 1; i <= members.size(); i++) {
      int next = members.get((place + i) % members.size());
      if (!liveness.isDown(next)) {
        return next;
      }
    }
    return members.get(Math.max(0, place));
  }

  private synchronized void forgetMoved() {
    beliefs
        .entrySet()
        .removeIf(entry -> !members(entry.getKey()).contains(entry.getValue().node()));
  }

  private List<Integer> members(int shard) {
    return clusterMap.topology().shardOf(shard).nodes();
  }
}
