package dev.skald.core.relay;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Beat;
import dev.skald.core.port.Loop;
import dev.skald.core.relay.WriteBatcher.Priority;
import dev.skald.core.routing.Leaders;
import dev.skald.core.routing.Liveness;
import dev.skald.model.wire.Input;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Chooses the way for each frame that one loop sends. Replication always goes straight to its peer,
 * and other frames for that peer share its writes. For any other peer, one loop gathers the whole
 * node's frames. They go through the {@link RouterTier} if there is one, and by way of a relay if
 * their peer can't be reached otherwise. Frames may still be lost, but none is sent twice.
 */
public final class FramePaths {
  /** What it needs from its node. */
  public interface Owner {
    /** That of one of the node's loops. */
    FramePaths paths(int loop);

    /** The frame as it leaves for another node. */
    byte[] stamped(byte[] frame);
  }

  /** A peer counts as one that this loop replicates with for this long after a frame. */
  private static final int REPLICATING_TICKS = 500 / Leaders.TICK_MILLIS;

  private record Outgoing(int node, byte[] frame, Priority priority) {}

  private final Loop loop;
  private final int index;
  private final int self;
  private final FailureDetector detector;
  private final Liveness liveness;
  private final RouterTier tier;
  private final Forwarder forwarder;
  private final Owner owner;
  private final WriteBatcher batcher;

  /** Only the first loop's is used. */
  private final LinkCheck links;

  /** This round's frames for peers that other loops write to, by loop. */
  private final List<List<Outgoing>> forLoops;

  /** The tick at which each peer was last sent replication. */
  private final Map<Integer, long[]> replicatedAt = new HashMap<>();

  private long ticks;

  /** {@code loop} is number {@code index} of the {@code loops} on node {@code self}. */
  public FramePaths(
      Loop loop,
      int index,
      int loops,
      int self,
      FailureDetector detector,
      RouterTier tier,
      Owner owner) {
    this.loop = loop;
    this.index = index;
    this.self = self;
    this.detector = detector;
    this.owner = owner;
    liveness = detector.liveness();
    this.tier = tier;
    forwarder = new Forwarder(loop, index, loops, self, tier);
    batcher = new WriteBatcher(loop, owner::stamped);
    links = new LinkCheck(self, detector::ownShards, this::pingThroughOnly);
    forLoops =
        new ArrayList<>(Stream.<List<Outgoing>>generate(ArrayList::new).limit(loops).toList());
  }

  /** As {@link Loop#send}, though the frame may wait for a {@link #flush}. */
  void send(int node, byte[] frame, Priority priority) {
    if (node == self) {
      loop.send(node, frame);
      return;
    }
    Frames.Kind kind = Frames.kind(new Input(frame));
    if (kind == Frames.Kind.REPLICATION) {
      replicatedAt.computeIfAbsent(node, any -> new long[1])[0] = ticks;
    }
    if (kind == Frames.Kind.GREETING) {
      sendAsItIs(node, owner.stamped(frame));
    } else if (!kind.relayed() || frame.length > Relayed.LARGEST_FRAME) {
      loop.send(node, owner.stamped(frame));
    } else {
      sendBy(liveness.relayTo(node), node, frame, priority);
    }
  }

  /** Sends a frame that need not be one of the core's, with no stamp and through no relay. */
  public void sendAsItIs(int node, byte[] frame) {
    if (node != self && tier.carries(node) && frame.length <= Relayed.LARGEST_FRAME) {
      forwarder.send(node, frame, Priority.IN_TURN);
    } else {
      loop.send(node, frame);
    }
  }

  private void sendBy(int relay, int node, byte[] frame, Priority priority) {
    if (relay == Liveness.DIRECT) {
      write(node, frame, priority);
    } else {
      boolean urgent = priority == Priority.URGENT;
      pass(relay, new Relayed(self, node, Relayed.MOST_RELAYS, true, urgent, frame));
    }
  }

  private void pass(int node, Relayed relayed) {
    Priority priority = relayed.urgent() ? Priority.URGENT : Priority.IN_TURN;
    write(node, relayed.toFrame(writerFor(node)), priority);
  }

  private void write(int node, byte[] frame, Priority priority) {
    if (replicatedAt.containsKey(node)) {
      loop.send(node, owner.stamped(frame));
    } else if (tier.carries(node)) {
      forwarder.send(node, owner.stamped(frame), priority);
    } else if (writerFor(node) == index) {
      batcher.add(node, frame, priority);
    } else {
      forLoops.get(writerFor(node)).add(new Outgoing(node, frame, priority));
    }
  }

  /** It is the same number at both ends, where the frames arrive. */
  private int writerFor(int node) {
    return Math.floorMod(self + node, forLoops.size());
  }

  Beat beat() {
    return tier.beat();
  }

  /** Ends a round of the loop. */
  public void flush() {
    for (int other = 0; other < forLoops.size(); other++) {
      if (!forLoops.get(other).isEmpty()) {
        List<Outgoing> frames = forLoops.set(other, new ArrayList<>());
        FramePaths writer = owner.paths(other);
        writer.loop.execute(
            () -> frames.forEach(each -> writer.write(each.node, each.frame, each.priority)));
      }
    }
    batcher.flush();
    forwarder.flush();
  }

  /**
   * A router that is stopping is not {@code willing} to carry frames, and a cold one is a last
   * resort.
   */
  public void tick(boolean willing, boolean cold) {
    ticks++;
    replicatedAt.values().removeIf(at -> ticks - at[0] > REPLICATING_TICKS);
    if (index == 0) {
      tier.tick(willing, cold, loop.nanos());
      detector.tick((node, relay) -> probeBy(relay, node, Probe.PING, relay + 1L));
      links.tick();
    }
  }

  /** See {@link LinkCheck}. Any thread may ask the first loop's. */
  public CompletableFuture<Boolean> peersReachEachOther() {
    return CompletableFuture.supplyAsync(links::ask, loop).thenCompose(round -> round);
  }

  private void pingThroughOnly(int node, int relay, long number) {
    pass(
        relay,
        new Relayed(self, node, 1, true, false, Probe.PING.toFrame(writerFor(node), number)));
  }

  /** Notes a frame from {@code origin}, before it is handled. */
  public void received(int origin, Frames.Kind kind) {
    if (kind.isAnswer() && origin != self) {
      liveness.answered(origin);
    }
  }

  /** Takes the rest of a bundle. */
  public void receiveBundle(Input bundle) {
    forwarder.receive(bundle);
  }

  /** Takes the rest of a relay frame that {@code node} sent. */
  public void receiveRelayed(int node, Input frame) {
    Relayed relayed = Relayed.read(frame);
    if (relayed.destination() == self) {
      arrive(relayed, node);
      return;
    }
    int relay = liveness.relayTo(relayed.destination());
    boolean straight = relay == Liveness.DIRECT || relay == node || relayed.relaysLeft() <= 1;
    pass(straight ? relayed.destination() : relay, relayed.onward());
  }

  private void arrive(Relayed relayed, int lastRelay) {
    Input in = new Input(relayed.frame());
    Frames.Kind kind = Frames.kind(in);
    if (kind == Frames.Kind.PROBE) {
      in.i32();
      receiveProbe(relayed.origin(), lastRelay, in);
      return;
    }
    if (relayed.detour() && kind.isQuestion()) {
      detector.askedThrough(relayed.origin(), lastRelay);
    }
    loop.deliver(relayed.origin(), owner.stamped(relayed.frame()));
  }

  /** Takes the rest of a probe that came straight from {@code node}. */
  public void receiveProbe(int node, Input frame) {
    receiveProbe(node, Liveness.DIRECT, frame);
  }

  private void receiveProbe(int origin, int lastRelay, Input frame) {
    Probe probe = Probe.read(frame);
    long number = frame.varlong();
    switch (probe) {
      case PING -> probeBy(lastRelay, origin, Probe.PONG, number);
      case PONG -> {
        if (number >= LinkCheck.FIRST_NUMBER) {
          FramePaths first = owner.paths(0);
          first.loop.execute(() -> first.links.answered(number));
        } else {
          detector.ponged(origin, (int) number - 1);
        }
      }
    }
  }

  private void probeBy(int relay, int node, Probe probe, long number) {
    sendBy(relay, node, probe.toFrame(writerFor(node), number), Priority.PATIENT);
  }
}
