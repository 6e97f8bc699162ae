package dev.skald.core.routing;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Whether each peer answers this node, and by which way. Everything that sends to a shard's leader
 * shares this one view, which the failure detector keeps. It covers only the peers that are in use,
 * so an idle node pays nothing for the size of its cluster. Any thread may use it.
 */
public final class Liveness {
  /** In place of a relay: frames go straight to the peer. */
  public static final int DIRECT = -1;

  /** What is known of one peer. Senders raise its flags, and the failure detector lowers them. */
  public static final class Peer {
    public final int node;

    /** Something has waited for an answer from it since the detector last looked. */
    public volatile boolean awaited;

    /** It has answered since then, which shows that frames get there and back. */
    public volatile boolean answered;

    /** A frame has been sent to it by a relay since then. */
    public volatile boolean relayUsed;

    private volatile boolean down;
    private volatile int relay = DIRECT;
    private volatile int losses;

    private Peer(int node) {
      this.node = node;
    }

    public boolean down() {
      return down;
    }

    public int relay() {
      return relay;
    }

    public void setRelay(int node) {
      relay = node;
    }

    /** What was lately sent to it is probably lost, and its senders should send it again. */
    public synchronized void noteLoss() {
      losses = losses + 1;
    }

    /** Returns false if it was down already. */
    public synchronized boolean markDown() {
      if (down) {
        return false;
      }
      down = true;
      noteLoss();
      return true;
    }
  }

  private final Map<Integer, Peer> peers = new ConcurrentHashMap<>();
  private final Queue<Peer> added = new ConcurrentLinkedQueue<>();

  /** Says that something waits for an answer from {@code node}. Repeat it at every tick. */
  public void await(int node) {
    Peer peer = watch(node);
    if (!peer.awaited) { // Reading first spares the loops from sharing a cache line that changes.
      peer.awaited = true;
    }
  }

  /** A frame has come from {@code node} that answers one of this node's. */
  public void answered(int node) {
    Peer peer = peers.get(node);
    if (peer != null && (!peer.answered || peer.down)) {
      peer.answered = true;
      peer.down = false;
    }
  }

  /** Whether it has failed to answer by every way that was tried. */
  public boolean isDown(int node) {
    Peer peer = peers.get(node);
    return peer != null && peer.down;
  }

  /** Changes whenever frames that were sent to {@code node} have probably been lost. */
  int losses(int node) {
    Peer peer = peers.get(node);
    return peer == null ? 0 : peer.losses;
  }

  /** The node through which to send to {@code node} now, or {@link #DIRECT}. */
  public int relayTo(int node) {
    Peer peer = peers.get(node);
    int relay = peer == null ? DIRECT : peer.relay;
    if (peer != null && relay != DIRECT) {
      peer.relayUsed = true;
    }
    return relay;
  }

  /** Gives what is known of a peer, and has the failure detector keep it current. */
  public Peer watch(int node) {
    Peer peer = peers.get(node);
    if (peer == null) {
      Peer fresh = new Peer(node);
      peer = peers.putIfAbsent(node, fresh);
      if (peer == null) {
        added.add(fresh);
        return fresh;
      }
    }
    return peer;
  }

  /** For the failure detector: the next peer that it has yet to take on, if any. */
  public @Nullable Peer nextAdded() {
    return added.poll();
  }

  /** For the failure detector: nothing has used this peer for a while. */
  public void forget(Peer peer) {
    peers.remove(peer.node, peer);
  }
}
