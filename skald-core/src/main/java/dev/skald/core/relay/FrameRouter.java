package dev.skald.core.relay;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Loop;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Liveness;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Chooses the way for each frame that one loop sends. Replication always goes straight to its peer,
 * and other frames for that peer share its writes. For any other peer, one loop gathers the whole
 * node's frames. If the link to a peer has failed, its frames go through a relay. Frames may still
 * be lost, but none is sent twice.
 */
public final class FrameRouter {
  /** What a router needs from its node. */
  public interface Owner {
    /** The router of one of the node's loops. */
    FrameRouter router(int loop);

    /** The loop that takes a frame which has arrived. */
    int loopFor(byte[] frame);

    /** Takes a frame that is for this loop. */
    void deliver(int origin, byte[] frame);

    /** The frame as it leaves for another node. */
    byte[] stamped(byte[] frame);
  }

  /** A relay may have a relay of its own. */
  private static final int MOST_RELAYS = 3;

  /** A peer counts as one that this loop replicates with for this long after a frame. */
  private static final int REPLICATING_TICKS = 500 / Leaders.TICK_MILLIS;

  private static final int LARGEST_RELAYED = Frames.MAX_BYTES - 64;

  /** A frame on its way from {@code origin} to {@code destination}, which may visit more relays. */
  private record Relayed(int origin, int destination, int relaysLeft, int lastRelay, byte[] frame) {
    static Relayed read(Input in) {
      Relayed relayed = new Relayed(in.varint(), in.varint(), in.u8(), in.varint(), in.bytes());
      Frames.Kind kind = Frames.kind(new Input(relayed.frame));
      if (!kind.relayed() && kind != Frames.Kind.PROBE) {
        throw new MalformedException("a frame of kind " + kind + " is never relayed");
      }
      return relayed;
    }

    byte[] toFrame(int loop) {
      return Frames.start(Frames.Kind.RELAY, loop, frame.length + 16)
          .varint(origin)
          .varint(destination)
          .u8(relaysLeft)
          .varint(lastRelay)
          .bytes(frame)
          .toBytes();
    }
  }

  private record Outgoing(int node, byte[] frame) {}

  private final Loop loop;
  private final int index;
  private final int self;
  private final FailureDetector detector;
  private final Liveness liveness;
  private final Owner owner;
  private final WriteBatcher batcher;

  /** This round's frames for peers that other loops write to, by loop. */
  private final List<List<Outgoing>> forLoops;

  /** The tick at which each peer was last sent replication. */
  private final Map<Integer, long[]> replicatedAt = new HashMap<>();

  private long ticks;

  /** {@code loop} is number {@code index} of the {@code loops} on node {@code self}. */
  public FrameRouter(
      Loop loop, int index, int loops, int self, FailureDetector detector, Owner owner) {
    this.loop = loop;
    this.index = index;
    this.self = self;
    this.detector = detector;
    this.owner = owner;
    liveness = detector.liveness();
    batcher = new WriteBatcher(loop);
    forLoops =
        new ArrayList<>(Stream.<List<Outgoing>>generate(ArrayList::new).limit(loops).toList());
  }

  /** As {@link Loop#send}, though the frame may wait for a {@link #flush}. */
  public void send(int node, byte[] frame) {
    if (node == self) {
      loop.send(node, frame);
      return;
    }
    Frames.Kind kind = Frames.kind(new Input(frame));
    if (kind == Frames.Kind.REPLICATION) {
      replicatedAt.computeIfAbsent(node, any -> new long[1])[0] = ticks;
    }
    if (!kind.relayed() || frame.length > LARGEST_RELAYED) {
      loop.send(node, owner.stamped(frame));
    } else {
      sendBy(liveness.relayTo(node), node, frame);
    }
  }

  private void sendBy(int relay, int node, byte[] frame) {
    if (relay == Liveness.DIRECT) {
      write(node, frame);
    } else {
      write(relay, new Relayed(self, node, MOST_RELAYS, self, frame).toFrame(writerFor(relay)));
    }
  }

  private void write(int node, byte[] frame) {
    if (replicatedAt.containsKey(node)) {
      loop.send(node, owner.stamped(frame));
    } else if (writerFor(node) == index) {
      batcher.add(node, owner.stamped(frame));
    } else {
      forLoops.get(writerFor(node)).add(new Outgoing(node, frame));
    }
  }

  /** It is the same number at both ends, where the frames arrive. */
  private int writerFor(int node) {
    return Math.floorMod(self + node, forLoops.size());
  }

  /** Ends a round of the loop. */
  public void flush() {
    for (int other = 0; other < forLoops.size(); other++) {
      if (!forLoops.get(other).isEmpty()) {
        List<Outgoing> frames = forLoops.set(other, new ArrayList<>());
        FrameRouter writer = owner.router(other);
        writer.loop.execute(() -> frames.forEach(each -> writer.write(each.node, each.frame)));
      }
    }
    batcher.flush();
  }

  public void tick() {
    ticks++;
    replicatedAt.values().removeIf(at -> ticks - at[0] > REPLICATING_TICKS);
    if (index == 0) {
      detector.tick((node, relay) -> sendBy(relay, node, probe(node, false, relay)));
    }
  }

  /** Notes a frame from {@code origin}, before it is handled. */
  public void received(int origin, Frames.Kind kind) {
    if (kind.isAnswer() && origin != self) {
      liveness.answered(origin);
    }
  }

  /** Takes the rest of a relay frame that {@code node} sent. */
  public void receiveRelayed(int node, Input frame) {
    Relayed relayed = Relayed.read(frame);
    if (relayed.destination == self) {
      arrive(relayed);
      return;
    }
    int relay = liveness.relayTo(relayed.destination);
    boolean straight = relay == Liveness.DIRECT || relay == node || relayed.relaysLeft <= 1;
    int next = straight ? relayed.destination : relay;
    Relayed onward =
        new Relayed(
            relayed.origin,
            relayed.destination,
            Math.max(0, relayed.relaysLeft - 1),
            self,
            relayed.frame);
    write(next, onward.toFrame(writerFor(next)));
  }

  private void arrive(Relayed relayed) {
    Input in = new Input(relayed.frame);
    Frames.Kind kind = Frames.kind(in);
    if (kind == Frames.Kind.PROBE) {
      in.i32();
      receiveProbe(relayed.origin, relayed.lastRelay, in);
      return;
    }
    if (kind.isQuestion()) {
      detector.askedThrough(relayed.origin, relayed.lastRelay);
    }
    int taker = owner.loopFor(relayed.frame);
    if (taker == index) {
      owner.deliver(relayed.origin, relayed.frame);
    } else {
      loop.send(self, relayed.toFrame(taker));
    }
  }

  /** Takes the rest of a probe that came from {@code origin} by way of {@code lastRelay}. */
  public void receiveProbe(int origin, int lastRelay, Input frame) {
    boolean isPong = frame.bool();
    int firstRelay = frame.varint() - 1;
    if (isPong) {
      detector.ponged(origin, firstRelay);
    } else {
      sendBy(lastRelay, origin, probe(origin, true, firstRelay));
    }
  }

  /** A ping names the relay that it is sent by, and its pong names the same. */
  private byte[] probe(int node, boolean isPong, int firstRelay) {
    return Frames.start(Frames.Kind.PROBE, writerFor(node), 4)
        .bool(isPong)
        .varint(firstRelay + 1L)
        .toBytes();
  }
}
