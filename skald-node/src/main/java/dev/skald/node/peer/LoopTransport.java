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
  /** However small the node, replication needs this much room for the peers that do read. */
  private static final long LEAST_POOL = 16 << 20;

  /**
   * Frames for a loop are counted against its bound at this size, without waiting for the round.
   */
  private static final long FULL_HAND_OFF = 1 << 20;

  /** Floors are set for twice the links that there are, since more may open, and for this many. */
  private static final int FEW_LINKS = 16;

  final Transport transport;
  final Reactor loop;
  final Set<Connection> connections = new HashSet<>();

  // They are separate, or two nodes that were both dialing could each keep the other waiting.
  final HandshakeLimit dials = new HandshakeLimit();
  final HandshakeLimit accepts = new HandshakeLimit();

  /** The bytes that this loop's links have taken and not yet given to the kernel. */
  long queued;

  /**
   * This loop's part of the memory for frames. A quarter is for links' own, and the rest a pool.
   */
  private final long share;

  private final long pool;

  /** A link may always hold this much, whatever the others have taken. */
  private long linkFloor;

  private final Map<Integer, Link> links = new HashMap<>();
  private final List<Link> unflushed = new ArrayList<>();
  private final @Nullable HandOff[] handOffs;

  /** The bytes that other loops have handed to this one, and that it has yet to take. */
  private final AtomicLong backlog = new AtomicLong();

  LoopTransport(Transport transport, Reactor loop, int loops) {
    this.transport = transport;
    this.loop = loop;
    share = transport.config.memory().frames() / loops;
    pool = Math.max(LEAST_POOL, share / 4 * 3);
    handOffs = new HandOff[loops];
    loop.every(Transport.TICK_MILLIS, this::tick);
  }

  /** Queues a frame for the end of the round. */
  public void send(int node, byte[] frame) {
    if (frame.length == 0 || frame.length > Frames.MAX_BYTES) {
      throw new IllegalArgumentException("A frame can't have " + frame.length + " bytes");
    }
    if (node == transport.config.node()) {
      received(node, frame);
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
    int target = transport.sink.loopFor(frame);
    HandOff batch = handOff(target);
    batch.add(sender, frame);
    if (batch.bytes >= FULL_HAND_OFF) {
      handOffs[target] = null;
      batch.post();
    }
  }

  /** Takes a frame that came to this loop inside another. */
  public void deliver(int origin, byte[] frame) {
    if (transport.removed(origin) && !Connection.passesFromRemoved(frame)) {
      return;
    }
    if (transport.sink.loopFor(frame) == loop.index()) {
      transport.sink.receive(loop.index(), origin, frame);
    } else {
      received(origin, frame);
    }
  }

  /** What a connection that this loop dials to that node says in its preface. */
  int laneTo(int node) {
    int lane = transport.sink.laneTo(node);
    boolean own =
        lane >= 0 && lane < PeerAcceptor.SOLE_LINK && lane % handOffs.length == loop.index();
    return own ? PeerAcceptor.SOLE_LINK | lane : loop.index();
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
      setFloor();
    }
    if (link.queued() + frame.length <= linkFloor || findRoomInPool(link)) {
      link.add(frame);
    } else {
      transport.counters.framesDropped().increment();
    }
    if (link.markFlushDue()) {
      unflushed.add(link);
    }
  }

  /** No link gets over half of the pool, and peers that read take it from those that don't. */
  private boolean findRoomInPool(Link link) {
    if (link.queued() > pool / 2) {
      return false;
    }
    if (link.stalled()) {
      return queued < share / 4 * 3;
    }
    for (Link other : links.values()) {
      if (queued < pool) {
        break;
      }
      if (other.stalled() && other.queued() > linkFloor) {
        other.shed();
      }
    }
    return queued < pool;
  }

  void calledBy(int node) {
    Link link = links.get(node);
    if (link != null) {
      link.called();
    }
  }

  /** A peer is sending on a connection that this loop could answer on. */
  void offer(Inbound connection) {
    Link link = links.get(connection.peer());
    if (link != null) {
      link.share(connection);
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
    List.copyOf(connections).forEach(Connection::tick);
    setFloor();
  }

  private void setFloor() {
    linkFloor = share / 4 / Math.min(transport.nodeCount(), Math.max(FEW_LINKS, 2 * links.size()));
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
      Transport node = target.transport;
      // A loop that is stuck leaves a third of the room for the others.
      if (target.backlog.get() / 2 > 2 * node.config.memory().frames() - node.backlog.get()) {
        node.counters.framesDropped().add(frames.size());
      } else {
        target.backlog.addAndGet(bytes);
        node.backlog.addAndGet(bytes);
        target.loop.execute(this);
      }
    }

    @Override
    public void run() {
      target.backlog.addAndGet(-bytes);
      target.transport.backlog.addAndGet(-bytes);
      for (int i = 0; i < frames.size(); i++) {
        target.transport.sink.receive(target.loop.index(), nodes[i], frames.get(i));
      }
    }
  }
}
