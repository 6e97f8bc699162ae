package dev.skald.client;

import static java.util.Objects.requireNonNull;

import dev.skald.model.catalog.TraceContext;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link SagaStream} open to each node that is in use. */
final class SagaStreams {
  /** A node that refused a stream is asked again after this long, since it may be upgraded. */
  private static final long ASK_AGAIN_NANOS = Duration.ofSeconds(10).toNanos();

  private record Slot(SagaStream stream, long openedAt) {}

  private final Transport transport;
  private final ClientOptions options;
  private final AtomicReferenceArray<@Nullable Slot> current;

  /** Those that are current, and older ones that still await answers. */
  private final Set<SagaStream> open = ConcurrentHashMap.newKeySet();

  private volatile boolean closed;

  SagaStreams(Transport transport, ClientOptions options) {
    this.transport = transport;
    this.options = options;
    current = new AtomicReferenceArray<>(options.nodes().size());
  }

  /** Returns false if this request must go as plain HTTP, which reports any error in the token. */
  boolean send(
      int node,
      String type,
      String id,
      byte @Nullable [] input,
      TraceContext trace,
      StartKey key,
      int waitMillis,
      SagaStream.Receiver receiver) {
    String token;
    try {
      token = requireNonNull(options.token().get());
    } catch (RuntimeException noToken) {
      return false;
    }
    while (!closed && (input == null || input.length <= SagaStream.MAX_BODY)) {
      Slot slot = current.get(node);
      if (slot != null && slot.stream.token.equals(token)) {
        if (slot.stream.send(type, id, input, trace, key, waitMillis, receiver)) {
          return true;
        }
        if (slot.stream.unsupported() && System.nanoTime() - slot.openedAt < ASK_AGAIN_NANOS) {
          return false;
        }
      }
      SagaStream next = new SagaStream(transport, node, token);
      if (current.compareAndSet(node, slot, new Slot(next, System.nanoTime()))) {
        if (slot != null) {
          slot.stream.retire();
        }
        open.add(next);
        boolean taken = next.send(type, id, input, trace, key, waitMillis, receiver);
        next.connect();
        return taken;
      }
    }
    return false;
  }

  void tick() {
    open.removeIf(stream -> !stream.tick(options.attemptTimeout()));
  }

  void close() {
    closed = true;
    open.forEach(SagaStream::abandon);
  }
}
