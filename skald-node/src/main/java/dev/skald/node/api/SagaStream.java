package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.TraceContext;
import dev.skald.model.wire.Bytes;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.http.WebSocket;
import dev.skald.node.monitor.RequestMeters;
import dev.skald.node.monitor.RequestMeters.Kind;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope;
import dev.skald.node.security.Scope.Verb;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Serves {@code /v1/stream}, on which a client starts and awaits many sagas at once. Each is
 * answered when it is ready, whatever the others do. clients/protocols.md gives the format.
 */
final class SagaStream implements WebSocket.Listener {
  private static final int START = 1;
  private static final int INSPECT = 2;
  private static final int TRACED_START = 3;
  private static final int KEYED_START = 4;
  private static final int START_REFUSING_INVALID = 5;

  /** An id, an operation and a wait. */
  private static final int REQUEST_HEAD = 4 + 1 + 4;

  /** An id, a status and the body's length. */
  private static final int ANSWER_HEAD = 4 + 2 + 4;

  private record Item(
      int id,
      boolean starts,
      int waitMillis,
      Address saga,
      byte[] body,
      String trace,
      String key,
      boolean refuseInvalid) {}

  /** A condition of the handshake that must still hold at each message. */
  interface Check {
    void require() throws Rejection;
  }

  private final WebSocket socket;
  private final BooleanSupplier hurried;
  private final RequestHead handshake;
  private final Guard guard;
  private final Check history;
  private final Core core;
  private final RequestMeters meters;

  SagaStream(
      WebSocket socket,
      RequestHead handshake,
      Guard guard,
      Check history,
      Core core,
      RequestMeters meters) {
    this.socket = socket;
    hurried = socket::hurried;
    this.handshake = handshake;
    this.guard = guard;
    this.history = history;
    this.core = core;
    this.meters = meters;
  }

  @Override
  public void onMessage(ByteBuf message) throws Rejection {
    List<Item> items = new ArrayList<>();
    while (message.isReadable()) {
      items.add(read(message));
    }
    long now = System.nanoTime();
    items.forEach(item -> socket.begin(item.body.length));
    Caller caller;
    try {
      // The token may have been withdrawn since the connection opened.
      caller = guard.authenticate(handshake);
      history.require();
    } catch (Rejection refused) {
      items.forEach(item -> reject(item, refused.answer(), now));
      return;
    }
    items.forEach(item -> run(item, caller, now));
  }

  private void run(Item item, Caller caller, long began) {
    String type = item.saga.type();
    if (!caller.may(Verb.START, type) && (item.starts || !caller.may(Verb.READ, type))) {
      Scope needed = new Scope(item.starts ? Verb.START : Verb.READ, type, "");
      reject(item, Answer.problem(403, Access.lacking(caller, needed)), began);
    } else if (!socket.hasRoomFor(item.body.length)) {
      reject(item, Answer.problem(429, "This node has too many requests under way"), began);
    } else {
      Request request =
          item.starts
              ? new Request.Start(
                  item.saga,
                  item.body,
                  item.waitMillis,
                  item.trace,
                  caller.name(),
                  item.key,
                  item.refuseInvalid)
              : new Request.Inspect(item.saga, item.waitMillis, caller.name());
      core.submit(
          List.of(request),
          hurried,
          responses ->
              answer(item, responses.getFirst().status(), responses.getFirst().body(), began));
    }
  }

  private void reject(Item item, Answer problem, long began) {
    answer(item, problem.status(), problem.body(), began);
  }

  private void answer(Item item, int status, byte[] body, long began) {
    if (!socket.hasRoomForAnswer(body.length)) {
      reject(item, Answer.problem(503, "This node has no room for the answer"), began);
      return;
    }
    meters.served(item.starts ? Kind.START : Kind.READ, status, body, System.nanoTime() - began);
    socket
        .answer(item.body.length, ANSWER_HEAD + body.length)
        .writeInt(item.id)
        .writeShort(status)
        .writeInt(body.length)
        .writeBytes(body);
  }

  private static Item read(ByteBuf in) throws Rejection {
    require(in.readableBytes() >= REQUEST_HEAD);
    int id = in.readInt();
    int operation = in.readUnsignedByte();
    int waitMillis = (int) Math.min(in.readUnsignedInt(), Incoming.MAX_WAIT_SECONDS * 1000);
    Address saga = new Address(text(in), text(in));
    int length = length(in);
    boolean keyed = operation == KEYED_START || operation == START_REFUSING_INVALID;
    boolean starts = keyed || operation == START || operation == TRACED_START;
    require(starts || (operation == INSPECT && length == 0));
    byte[] body = length == 0 ? Bytes.EMPTY : new byte[length];
    in.readBytes(body);
    String trace = operation == TRACED_START ? TraceContext.of(text(in), text(in)).text() : "";
    String key = keyed ? text(in) : "";
    require(keyed != key.isEmpty());
    return new Item(
        id, starts, waitMillis, saga, body, trace, key, operation == START_REFUSING_INVALID);
  }

  /** Lenient decoding would make two ids one. */
  private static String text(ByteBuf in) throws Rejection {
    int length = length(in);
    require(ByteBufUtil.isText(in, in.readerIndex(), length, UTF_8));
    return in.readString(length, UTF_8);
  }

  private static int length(ByteBuf in) throws Rejection {
    require(in.readableBytes() >= Short.BYTES);
    int length = in.readUnsignedShort();
    require(in.readableBytes() >= length);
    return length;
  }

  private static void require(boolean wellFormed) throws Rejection {
    if (!wellFormed) {
      throw new Rejection(400, "A message on the stream is malformed");
    }
  }
}
