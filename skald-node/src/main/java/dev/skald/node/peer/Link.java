package dev.skald.node.peer;

import dev.skald.core.frame.Frames;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One loop's way to one peer. A frame is given to one connection at most.
 *
 * <p>A connection that falls silent is not closed, since its peer may only be busy or paused. New
 * ones are dialed beside it, and whichever is heard from first is kept.
 *
 * <p>A link always begins by dialing, since only the process at the peer's address may be sent to,
 * and not a copy that has its certificate. If that very process has dialed too, they {@link #share}
 * one connection.
 */
@SuppressWarnings("ReferenceEquality") // Connections are compared by identity.
final class Link {
  private static final int CHUNK_BYTES = 32 << 10;

  /** A loop may be dialing hundreds of peers, each for a frame or two. */
  private static final int WAITING_CHUNK_BYTES = 2 << 10;

  // In ticks of Transport.TICK_MILLIS.
  /**
   * A peer acknowledges what it has read this soon. More often would double a quiet link's writes.
   */
  static final int ACKNOWLEDGE = 4;

  private static final int SILENT = 2 * ACKNOWLEDGE;
  private static final int QUICK_DIAL = 5;
  private static final int PATIENT_DIAL = 100;
  private static final int STALE = 20;
  static final int UNUSED = 600;

  final LoopTransport port;
  final int node;

  private final List<ByteBuf> pending = new ArrayList<>();
  private final Redials redials = new Redials();
  private @Nullable Connection current;

  /**
   * Waits out a slow handshake, while {@link #quick} keeps trying for a network that has healed.
   */
  private @Nullable Outbound patient;

  private @Nullable Outbound quick;
  private long queued;
  private int pendingFrames;
  private int pendingTicks;
  private int unusedTicks;
  private int silentTicks;
  private boolean awaitingAnswer;
  private boolean flushDue;

  /** Its shards stand still without it, and such links are few, so its dials are not spaced. */
  private boolean replicates;

  Link(LoopTransport port, int node) {
    this.port = port;
    this.node = node;
  }

  long queued() {
    return queued;
  }

  void add(byte[] frame) {
    replicates = replicates || Frames.open(frame).u8() == Frames.Kind.REPLICATION.ordinal();
    int size = Integer.BYTES + frame.length;
    if (pending.isEmpty() || pending.getLast().writableBytes() < size) {
      pending.add(
          ByteBufAllocator.DEFAULT.directBuffer(
              Math.max(size, current == null ? WAITING_CHUNK_BYTES : CHUNK_BYTES)));
    }
    pending.getLast().writeInt(frame.length).writeBytes(frame);
    pendingFrames++;
    account(size);
  }

  /** Returns true if the caller must now arrange a {@link #flush}. */
  boolean markFlushDue() {
    boolean first = !flushDue;
    flushDue = true;
    return first;
  }

  void flush() {
    flushDue = false;
    unusedTicks = 0;
    if (current == null) {
      if (patient == null && quick == null && redials.due()) {
        patient = Outbound.dial(this);
      }
    } else if (!pending.isEmpty()) {
      int bytes = pendingBytes();
      List<ByteBuf> chunks = new ArrayList<>(pending); // One class at any size, for the JIT.
      clearPending();
      awaitingAnswer = true;
      port.transport.counters.bytesSent().add(bytes);
      port.transport.counters.writes().increment();
      current.write(chunks).addListener(done -> account(-bytes));
    }
  }

  /** Returns false once the link is unused, and closed. */
  boolean tick() {
    redials.tick();
    if (!pending.isEmpty() && current == null && ++pendingTicks > STALE) {
      dropPending();
    }
    if (++unusedTicks > UNUSED / 2 && !flushDue && current instanceof Inbound shared) {
      shared.link = null; // Its dialer may soon close it, which must not look like a failure.
      current = null;
    }
    if (unusedTicks > UNUSED && !flushDue) {
      stopDialing();
      current = closed(current);
      dropPending();
      return false;
    }
    patient = patient != null && patient.age++ >= PATIENT_DIAL ? closed(patient) : patient;
    quick = quick != null && quick.age++ >= QUICK_DIAL ? closed(quick) : quick;
    boolean wanted =
        current == null ? !pending.isEmpty() : awaitingAnswer && ++silentTicks >= SILENT;
    wanted &= redials.due();
    if (wanted && patient == null) {
      patient = Outbound.dial(this);
    } else if (wanted
        && quick == null
        && patient != null
        && patient.age >= (patient.mayBeLost() ? QUICK_DIAL : PATIENT_DIAL / 2)) {
      quick = Outbound.dial(this);
      putOffDialing();
      if (patient.age > STALE) {
        warn("it does not answer");
      }
    }
    return true;
  }

  private void putOffDialing() {
    redials.putOff(replicates ? 1 : port.transport.nodeCount());
  }

  /** The peer has dialed this loop, so a dial to it is worth trying again. */
  void called() {
    redials.reset();
  }

  /** Moves to the peer's own connection, if that comes from the process which it has dialed. */
  void share(Inbound theirs) {
    if (current instanceof Outbound own && own.run == theirs.run) {
      current = theirs;
      theirs.link = this;
      own.end();
    }
  }

  /** Whether the peer takes nothing just now. */
  boolean stalled() {
    return current == null || silentTicks >= SILENT;
  }

  /** Frees all that it holds. */
  void shed() {
    dropPending();
    if (current != null && queued > 0) {
      current.fail("it does not read");
    }
  }

  /** The peer has accepted this connection, or has sent more on it. */
  void heard(Connection from) {
    awaitingAnswer = false;
    silentTicks = unusedTicks = 0;
    redials.reset();
    boolean recovered = patient != null || quick != null;
    if (from != current) {
      patient = from == patient ? null : patient;
      quick = from == quick ? null : quick;
      closed(current);
      current = from;
      from.introduce();
      port.transport.sink.greeting().forEach(this::add);
      flush();
    }
    if (recovered) {
      stopDialing();
      port.transport.reached(node);
    }
  }

  void broke(Connection which, String reason) {
    current = which == current ? null : current;
    patient = which == patient ? null : patient;
    quick = which == quick ? null : quick;
    if (current == null && !port.loop.isShuttingDown()) {
      putOffDialing();
      dropPending();
      warn(reason);
      port.loop.guarded(() -> port.transport.sink.suspect(node));
    }
  }

  private void warn(String reason) {
    if (port.transport.removed(node)) {
      return;
    }
    var member = port.transport.member(node);
    port.transport.warn(
        node, "Can't reach " + member.name() + " at " + member.peer() + ": " + reason);
  }

  private void stopDialing() {
    patient = closed(patient);
    quick = closed(quick);
  }

  private static <T extends Connection> @Nullable T closed(@Nullable T connection) {
    if (connection != null) {
      connection.close();
    }
    return null;
  }

  private void dropPending() {
    port.transport.counters.framesDropped().add(pendingFrames);
    account(-pendingBytes());
    pending.forEach(ByteBuf::release);
    clearPending();
  }

  private void clearPending() {
    pending.clear();
    pendingFrames = 0;
    pendingTicks = 0;
  }

  private int pendingBytes() {
    int bytes = 0;
    for (ByteBuf chunk : pending) {
      bytes += chunk.readableBytes();
    }
    return bytes;
  }

  private void account(long bytes) {
    queued += bytes;
    port.queued += bytes;
  }
}
