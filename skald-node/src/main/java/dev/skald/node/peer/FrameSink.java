package dev.skald.node.peer;

/** Where a node's frames end up. */
public interface FrameSink {
  /** The loop that takes this frame. It throws if the frame has no valid header. */
  int loopFor(byte[] frame);

  /** Called on that loop. */
  void receive(int loop, int sender, byte[] frame);

  /** A connection to this node broke or was refused. Called on any loop. */
  void suspect(int node);
}
