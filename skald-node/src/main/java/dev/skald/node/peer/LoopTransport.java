package dev.skald.node.peer;

import dev.skald.core.frame.Frames;
import dev.skald.node.loop.Reactor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** One loop's end of the transport. Use it only on that loop. */
public final class LoopTransport {
  /** A link may always queue this much, however much dead peers have taken of the loop's share. */
  private static final int LINK_FLOOR = 256 << 10;

  final Transport transport;
  final Reactor loop;
  final Set<Inbound> inbound = new HashSet<>();

  // They are separate, or two nodes that were both dialing could each keep the other waiting.
  final HandshakeLimit dials = new HandshakeLimit();
  final HandshakeLimit accepts = new HandshakeLimit();

  /** The bytes that this loop's links have taken and not yet given to the kernel. */
  long queued;

  private final long share;
  private final Map<Integer, Link> links = new HashMap<>();
  private final List<Link> unflushed = new ArrayList<>();
  private final @Nullable HandOff[] handOffs;

  /** The bytes that other loops have handed to this one, and that it has yet to take. */
  private final AtomicLong backlog = new AtomicLong();

  LoopTransport(Transport transport, Reactor loop, int loops) {
    this.transport = transport;
    this.loop = loop;
    share = Math.max(16 << 20, transport.config.memory().frames() / loops);
    handOffs = new HandOff[loops];
    loop.every(Transport.TICK_MILLIS, this::tick);
  }

  /** Queues a frame for the end of the round. */
  public void send(int node, byte[] frame) {
    if (frame.length == 0 || frame.length > Frames.MAX_BYTES) {
      throw new IllegalArgumentException("A frame can't have " + frame.length + " bytes");
    }
    if (node == transport.config.node()) {
      handOff(transport.sink.loopFor(frame)).add(node, frame);
    } else {
      enqueue(node, frame);
    }
  }

  /** Ends a round, with one task for each loop and one write for each peer that has frames. */
  public void flush() {
    for (int i = 0; i < handOffs.length; i++) {
      HandOff batch = handOffs[i];
      if (batch != null) {
        handOffs[i] = null;
        batch.post();
      }
    }
    for (int i = 0; i < unflushed.size(); i++) {
      unflushed.get(i).flush();
    }
    unflushed.clear();
  }

  void received(int sender, byte[] frame) {
    handOff(transport.sink.loopFor(frame)).add(sender, frame);
  }

  /** Gives this loop its own frames in this round, rather than in the next. */
  void deliverOwn() {
    HandOff own = handOffs[loop.index()];
    if (own != null) {
      handOffs[loop.index()] = null;
      own.post();
    }
  }

  private void enqueue(int node, byte[] frame) {
    Link link = links.get(node);
    if (link == null && !transport.knows(node)) {
      transport.counters.framesDropped().increment();
      return;
    }
    if (link == null) {
      link = new Link(this, node);
      links.put(node, link);
    }
    if (link.queued() > LINK_FLOOR && (link.queued() > share / 2 || queued > share)) {
      transport.counters.framesDropped().increment();
    } else if (link.add(frame)) {
      unflushed.add(link);
    }
  }

  private HandOff handOff(int target) {
    HandOff batch = handOffs[target];
    if (batch == null) {
      batch = new HandOff(transport.port(target));
      handOffs[target] = batch;
    }
    return batch;
  }

  private void tick() {
    dials.tick();
    accepts.tick();
    links.values().removeIf(link -> !link.tick());
    List.copyOf(inbound).forEach(Inbound::tick);
  }

  /** A round's frames for one loop, with their senders. */
  private static final class HandOff implements Runnable {
    private final LoopTransport target;
    private final List<byte[]> frames = new ArrayList<>();
    private int[] nodes = new int[16];
    private long bytes;

    HandOff(LoopTransport target) {
      this.target = target;
    }

    void add(int node, byte[] frame) {
      if (frames.size() == nodes.length) {
        nodes = Arrays.copyOf(nodes, nodes.length * 2);
      }
      nodes[frames.size()] = node;
      frames.add(frame);
      bytes += frame.length + 32;
    }

    void post() {
      if (target.backlog.get() > 2 * target.share) { // That loop is stuck.
        target.transport.counters.framesDropped().add(frames.size());
      } else {
        target.backlog.addAndGet(bytes);
        target.loop.execute(this);
      }
    }

    @Override
    public void run() {
      target.backlog.addAndGet(-bytes);
      for (int i = 0; i < frames.size(); i++) {
        target.transport.sink.receive(target.loop.index(), nodes[i], frames.get(i));
      }
    }
  }
}
