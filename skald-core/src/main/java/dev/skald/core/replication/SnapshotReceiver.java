package dev.skald.core.replication;

import dev.skald.core.port.Store;
import dev.skald.core.replication.RaftMessage.Chunk;
import dev.skald.core.replication.RaftMessage.Offer;
import dev.skald.core.replication.RaftMessage.Pull;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.MalformedException;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pulls one offered snapshot, a few chunks at a time, into an import. */
final class SnapshotReceiver {
  /** The most chunks that are asked for and not yet written. */
  private static final int WINDOW = 4;

  private static final long RETRY_MILLIS = 300;

  private static final class Slot {
    final Pull pull;
    final int length;
    byte @Nullable [] bytes;

    /** Whether the node's pace has let it be asked for. */
    boolean due;

    Slot(Pull pull, int length) {
      this.pull = pull;
      this.length = length;
      this.bytes = length == 0 ? Bytes.EMPTY : null;
    }
  }

  final Offer offer;
  private final ReplicaContext context;
  private final int peer;
  private final Store.Import target;
  private final Consumer<SnapshotReceiver> complete;

  /**
   * The write that tells the log of this snapshot, which must be durable before it is installed.
   */
  private final long logMark;

  private final ArrayDeque<Slot> slots = new ArrayDeque<>();
  private int part;
  private long offset;
  private int writes;
  private long received;
  private long progressAt;
  private long retriedAt;
  private long offeredAt;
  private boolean pulling = true;

  /** {@code complete} runs when all is written, and must {@link #install} or {@link #abandon}. */
  SnapshotReceiver(
      ReplicaContext context, int peer, Offer offer, Consumer<SnapshotReceiver> complete) {
    this.context = context;
    this.peer = peer;
    this.offer = offer;
    this.complete = complete;
    context.log.expectSnapshot(offer.position().index());
    logMark = context.log.written();
    target = context.store.beginImport(offer.parts());
    progressAt = context.now();
    retriedAt = progressAt;
    offeredAt = progressAt;
  }

  /** The sender has not given up, though it may be waiting for its disk. */
  void offeredAgain() {
    offeredAt = context.now();
  }

  boolean pulling() {
    return pulling;
  }

  /** Whether it is pulling, and has not stalled. */
  boolean flowing() {
    return pulling && context.now() - progressAt < Timing.LEADER_TIMEOUT;
  }

  long size() {
    return offer.parts().stream().mapToLong(Store.Part::size).sum();
  }

  long percent() {
    return 100 * received / Math.max(1, size());
  }

  void take(Chunk chunk) {
    for (Slot slot : slots) {
      if (slot.bytes == null && slot.pull.equals(chunk.pull())) {
        if (chunk.bytes().length != slot.length) {
          throw new MalformedException("a snapshot's chunk has the wrong length");
        }
        slot.bytes = chunk.bytes();
        received += slot.length;
        progressAt = context.now();
      }
    }
    advance();
  }

  void tick() {
    long now = context.now();
    if (writes == 0 && now - Math.max(progressAt, offeredAt) >= 2 * SnapshotSender.IDLE_MILLIS) {
      abandon();
    } else if (now - Math.max(progressAt, retriedAt) >= RETRY_MILLIS) {
      retriedAt = now;
      slots.forEach(this::ask);
    }
    advance();
  }

  /** Asks for more, and writes what has arrived in order. */
  void advance() {
    while (pulling && part < offer.parts().size() && slots.size() + writes < WINDOW) {
      askForNext();
    }
    while (pulling && !slots.isEmpty()) {
      byte[] bytes = slots.element().bytes;
      if (bytes == null) {
        return;
      }
      writes++;
      target.append(slots.remove().pull.part(), bytes, ok -> context.handle(() -> written(ok)));
    }
    if (pulling && writes == 0 && part == offer.parts().size() && context.log.synced() >= logMark) {
      complete.accept(this);
    }
  }

  void install(Consumer<Boolean> done) {
    pulling = false;
    target.install(ok -> context.handle(() -> done.accept(ok)));
  }

  void abandon() {
    if (pulling) {
      pulling = false;
      slots.clear();
      target.abandon();
    }
  }

  private void askForNext() {
    Store.Part current = offer.parts().get(part);
    Slot slot =
        new Slot(
            new Pull(offer.term(), offer.id(), part, offset),
            SnapshotSender.chunkLength(current, offset));
    slots.add(slot);
    offset += slot.length;
    if (offset == current.size()) {
      part++;
      offset = 0;
    }
    context.whenPaced(
        slot.length,
        () -> {
          slot.due = true;
          ask(slot);
        });
  }

  private void ask(Slot slot) {
    if (pulling && slot.due && slot.bytes == null) {
      context.send(peer, slot.pull);
    }
  }

  private void written(boolean ok) {
    writes--;
    progressAt = context.now();
    if (ok) {
      advance();
    } else {
      abandon();
    }
  }
}
