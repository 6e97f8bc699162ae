package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.catalog.TraceContext;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.net.ConnectException;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * One WebSocket to a node's {@code /v1/stream}, which carries any number of sagas' starts and
 * waits. Nothing waits for a message to fill: requests pile up only while the last message is being
 * sent.
 */
final class SagaStream implements WebSocket.Listener, FailureDetector.Pending {
  private static final int MAX_MESSAGE = 64 << 10;

  /** The largest body that surely fits in a message, beside the longest type, id and trace. */
  static final int MAX_BODY = MAX_MESSAGE - 2048;

  private static final int START = 1;
  private static final int INSPECT = 2;
  private static final int TRACED_START = 3;
  private static final int KEYED_START = 4;
  private static final int START_REFUSING_INVALID = 5;
  private static final int REQUEST_HEAD = 4 + 1 + 4 + 3 * 2;
  private static final int ANSWER_HEAD = 4 + 2 + 4;

  /** What a 429 over HTTP asks for. */
  private static final Duration RETRY_AFTER = Duration.ofSeconds(1);

  /** Hears what came of one request, once. */
  interface Receiver {
    void answered(Answer answer);

    /** The node offers no stream, so the request was not sent. */
    void unsupported();
  }

  private static final byte[] NO_FIELDS = {};

  private record Item(
      int operation,
      byte[] type,
      byte[] id,
      byte @Nullable [] input,
      byte[] moreFields,
      int waitMillis,
      Receiver receiver) {
    int size() {
      return REQUEST_HEAD
          + type.length
          + id.length
          + (input == null ? 0 : input.length)
          + moreFields.length;
    }
  }

  private record Reply(Receiver receiver, int status, byte[] body) {}

  final int node;
  final String token;

  private final Transport transport;
  private final Runnable pump = this::pump;
  private final Queue<Item> unsent = new ArrayDeque<>();
  private final Map<Integer, Receiver> sent = new HashMap<>();
  private final ByteBuffer outgoing = ByteBuffer.allocate(MAX_MESSAGE);

  /** The start of an answer whose rest has yet to arrive. Only the listener's calls use it. */
  private ByteBuffer partial = ByteBuffer.allocate(0);

  private @Nullable WebSocket socket;
  private int nextId;
  private boolean sending;
  private boolean retired;
  private boolean unsupported;
  private long silentMillis;

  SagaStream(Transport transport, int node, String token) {
    this.transport = transport;
    this.node = node;
    this.token = token;
  }

  void connect() {
    CompletableFuture<WebSocket> opening;
    try {
      opening = transport.openStream(node, token, this);
    } catch (IllegalArgumentException badToken) {
      refused(); // A plain request will say what is wrong.
      return;
    }
    opening.whenCompleteAsync(
        (opened, failure) -> {
          if (failure == null) {
            opened(opened);
          } else if (failure.getCause() instanceof ConnectException) {
            fail(transport.unanswered(node, failure));
          } else {
            refused(); // A proxy may answer the handshake, drop it, or leave it hanging.
          }
        },
        transport.executor());
  }

  /** Queues a start, or with no {@code input} a wait. Returns false if it takes no more. */
  synchronized boolean send(
      String type,
      String id,
      byte @Nullable [] input,
      TraceContext trace,
      StartKey key,
      int waitMillis,
      Receiver receiver) {
    if (retired) {
      return false;
    }
    if (isIdle()) {
      transport.detector().watch(node, this);
    }
    int operation = input == null ? INSPECT : START;
    byte[] fields = NO_FIELDS;
    if (input != null && !key.text().isEmpty()) {
      operation = key.refuseInvalid() ? START_REFUSING_INVALID : KEYED_START;
      fields = fieldsOf(key.text());
    } else if (input != null && !trace.parent().isEmpty()) {
      operation = TRACED_START;
      fields = fieldsOf(trace.parent(), trace.state());
    }
    unsent.add(
        new Item(
            operation,
            type.getBytes(UTF_8),
            id.getBytes(UTF_8),
            input,
            fields,
            waitMillis,
            receiver));
    if (socket != null && !sending) {
      sending = true;
      transport.executor().execute(pump);
    }
    return true;
  }

  /** Whether the node, or a proxy before it, did not accept the handshake. */
  synchronized boolean unsupported() {
    return unsupported;
  }

  /** Takes no more requests, and closes once the open ones are answered. */
  synchronized void retire() {
    retired = true;
    closeIfDone();
  }

  /**
   * A node sends heartbeats while requests are open, so silence means that this connection is dead,
   * even if the node answers on others. Returns false once the stream has ended.
   */
  boolean tick(Duration timeout) {
    synchronized (this) {
      silentMillis = isIdle() ? 0 : silentMillis + FailureDetector.TICK_MILLIS;
      if (silentMillis <= Math.max(timeout.toMillis(), 500)) {
        return !(retired && isIdle());
      }
    }
    abandon();
    return false;
  }

  @Override
  public void abandon() {
    fail(transport.silent(node));
  }

  private boolean isIdle() {
    return unsent.isEmpty() && sent.isEmpty();
  }

  private void opened(WebSocket opened) {
    synchronized (this) {
      socket = opened;
      sending = true;
      closeIfDone();
    }
    pump();
  }

  private void refused() {
    List<Item> items;
    synchronized (this) {
      unsupported = retired = true;
      items = List.copyOf(unsent);
      unsent.clear();
      closeIfDone();
    }
    items.forEach(item -> item.receiver.unsupported());
  }

  /** Sends messages until none is left. One thread at a time runs it. */
  private void pump() {
    for (WebSocket open; (open = fillMessage()) != null; ) {
      var written = open.sendBinary(outgoing, true);
      if (!written.isDone() || written.isCompletedExceptionally()) {
        written.whenCompleteAsync(
            (unused, failure) -> {
              if (failure == null) {
                pump();
              } else {
                fail(transport.unanswered(node, failure));
              }
            },
            transport.executor());
        return;
      }
    }
  }

  private static byte[] fieldsOf(String... texts) {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (String text : texts) {
      byte[] bytes = text.getBytes(UTF_8);
      out.write(bytes.length >> Byte.SIZE);
      out.write(bytes.length);
      out.writeBytes(bytes);
    }
    return out.toByteArray();
  }

  /** Gives the socket to send {@link #outgoing} on, or null if there is nothing to send. */
  private synchronized @Nullable WebSocket fillMessage() {
    outgoing.clear();
    while (!unsent.isEmpty() && unsent.element().size() <= outgoing.remaining()) {
      Item item = unsent.remove();
      byte[] input = item.input;
      sent.put(nextId, item.receiver);
      outgoing.putInt(nextId++).put((byte) item.operation).putInt(item.waitMillis);
      outgoing.putShort((short) item.type.length).put(item.type);
      outgoing.putShort((short) item.id.length).put(item.id);
      outgoing.putShort((short) (input == null ? 0 : input.length));
      if (input != null) {
        outgoing.put(input).put(item.moreFields);
      }
    }
    sending = outgoing.flip().hasRemaining();
    return sending ? socket : null;
  }

  @Override
  public void onOpen(WebSocket opened) {
    opened.request(Long.MAX_VALUE);
  }

  @Override
  public @Nullable CompletionStage<?> onBinary(WebSocket from, ByteBuffer data, boolean last) {
    transport.detector().heard(node);
    boolean continues = partial.position() > 0;
    ByteBuffer in = continues ? append(data).flip() : data;
    List<Reply> replies = new ArrayList<>();
    synchronized (this) {
      silentMillis = 0;
      while (in.remaining() >= ANSWER_HEAD
          && in.remaining() - ANSWER_HEAD >= in.getInt(in.position() + ANSWER_HEAD - 4)) {
        Receiver receiver = sent.remove(in.getInt());
        int status = in.getShort();
        byte[] body = new byte[in.getInt()];
        in.get(body);
        if (receiver != null) {
          replies.add(new Reply(receiver, status, body));
        }
      }
      closeIfDone();
    }
    if (!continues) {
      append(data);
    } else if (in.position() == 0) {
      in.position(in.limit()).limit(in.capacity()); // A large answer is not copied for each piece.
    } else {
      in.compact();
    }
    if (!replies.isEmpty()) {
      // The caller's continuations run here, and must not keep the next message from being read.
      transport.executor().execute(() -> replies.forEach(this::deliver));
    }
    return null;
  }

  private ByteBuffer append(ByteBuffer data) {
    if (partial.remaining() < data.remaining()) {
      partial =
          ByteBuffer.allocate(2 * (partial.position() + data.remaining())).put(partial.flip());
    }
    return partial.put(data);
  }

  private void deliver(Reply reply) {
    Duration retryAfter = reply.status == 429 ? RETRY_AFTER : Duration.ZERO;
    reply.receiver.answered(transport.read(node, reply.status, reply.body, retryAfter));
  }

  /** The node is about to stop. */
  @Override
  public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    transport.detector().avoid(node);
    retire();
    return null;
  }

  @Override
  public @Nullable CompletionStage<?> onClose(WebSocket from, int status, String reason) {
    onError(from, new EOFException("the node closed it"));
    return null;
  }

  @Override
  public void onError(WebSocket from, Throwable failure) {
    fail(transport.unanswered(node, failure));
  }

  /** Ends the stream. The requests that had left have an unknown outcome, and the rest had none. */
  private void fail(Answer why) {
    List<Runnable> failures = new ArrayList<>();
    synchronized (this) {
      retired = true;
      sent.values().forEach(each -> failures.add(() -> each.answered(why.withUnknown(true))));
      unsent.forEach(item -> failures.add(() -> item.receiver.answered(why.withUnknown(false))));
      sent.clear();
      unsent.clear();
      closeIfDone();
    }
    if (!failures.isEmpty()) {
      transport.detector().avoid(node);
      transport.executor().execute(() -> failures.forEach(Runnable::run));
    }
  }

  private void closeIfDone() {
    if (isIdle()) {
      transport.detector().unwatch(node, this);
      WebSocket open = socket;
      if (retired && open != null) {
        socket = null;
        transport.executor().execute(open::abort);
      }
    }
  }
}
