package dev.skald.node.peer;

import java.util.List;

/** Where a node's frames end up. */
public interface FrameSink {
  /** The loop that takes this frame. It throws if the frame has no valid header. */
  int loopFor(byte[] frame);

  /** Called on that loop. */
  void receive(int loop, int sender, byte[] frame);

  /** What each new connection carries first, since a peer that lost its map can't dial back. */
  default List<byte[]> greeting() {
    return List.of();
  }

  /**
   * If one loop at each end writes to the link to that node, the number that names both, modulo
   * their counts of loops. Otherwise -1.
   */
  default int laneTo(int node) {
    return -1;
  }

  /** A connection to this node broke or was refused. Called on any loop. */
  void suspect(int node);
}
