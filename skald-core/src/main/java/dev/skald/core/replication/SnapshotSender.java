package dev.skald.core.replication;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.replication.RaftMessage.Chunk;
import dev.skald.core.replication.RaftMessage.Offer;
import dev.skald.core.replication.RaftMessage.Pull;
import dev.skald.model.wire.MalformedException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Offers the store's latest checkpoint to one follower, and serves the chunks that it pulls. */
final class SnapshotSender {
  static final int CHUNK_BYTES = 256 << 10;

  /** An export that nobody pulls for this long is given up. */
  static final long IDLE_MILLIS = 5000;

  /** It waits this long for its own store, which verifies a whole table before giving any of it. */
  private static final long READ_MILLIS = 600_000;

  /** Pulls beyond this many reads at once are dropped, and asked for again. */
  private static final int MAX_READS = 8;

  private final ReplicaContext context;
  private final int peer;
  private final int term;
  private final long id;

  /** The pulls that wait for the node's pace or for its disk, and so need no repeating. */
  private final Set<Pull> reads = new HashSet<>();

  private Store.@Nullable Export export;
  private long activeAt;
  private boolean pulled;
  private boolean closed;

  SnapshotSender(ReplicaContext context, int peer, int term, long id) {
    this.context = context;
    this.peer = peer;
    this.term = term;
    this.id = id;
  }

  static int chunkLength(Store.Part part, long offset) {
    return (int) Math.min(CHUNK_BYTES, part.size() - offset);
  }

  void start() {
    if (!context.mayOffer()) {
      close();
      return;
    }
    context.exports.make(
        made -> {
          export = made;
          activeAt = context.now();
          if (closed || made == null) {
            close();
          } else {
            offer(made);
          }
        });
  }

  /** Null until the export is ready. */
  @Nullable Position position() {
    return export == null ? null : export.position();
  }

  /** Repeats an offer that may have been lost. Returns false once it has given up. */
  boolean tick() {
    long idle = context.now() - activeAt;
    if (export != null && idle >= (reads.isEmpty() ? IDLE_MILLIS : READ_MILLIS)) {
      close();
    } else if (export != null && idle >= Timing.TICK) {
      offer(export);
    }
    return !closed;
  }

  /** Whether the follower has asked for any chunk. */
  boolean pulled() {
    return pulled;
  }

  void serve(Pull pull) {
    pulled = true;
    if (export == null || pull.id() != id || reads.size() == MAX_READS) {
      return;
    }
    List<Store.Part> parts = export.parts();
    if (pull.part() >= parts.size() || pull.offset() >= parts.get(pull.part()).size()) {
      throw new MalformedException("a pull is outside the snapshot");
    }
    activeAt = context.now();
    if (reads.add(pull)) {
      int length = chunkLength(parts.get(pull.part()), pull.offset());
      context.whenPaced(length, () -> read(pull, length));
    }
  }

  private void read(Pull pull, int length) {
    if (export == null) {
      return;
    }
    export.read(
        pull.part(),
        pull.offset(),
        length,
        bytes -> {
          reads.remove(pull);
          activeAt = context.now();
          if (bytes == null) {
            close();
          } else if (!closed) {
            context.send(peer, new Chunk(pull, bytes));
          }
        });
  }

  void close() {
    closed = true;
    if (export != null) {
      export.close();
      export = null;
    }
  }

  private void offer(Store.Export offered) {
    context.send(peer, new Offer(term, id, offered.position(), offered.parts()));
  }
}
