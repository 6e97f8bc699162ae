package dev.skald.node.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_LENGTH;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_TYPE;
import static io.netty.handler.codec.http.HttpVersion.HTTP_1_1;

import dev.skald.model.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpHeadersFactory;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One request and its answer. A rejected request is answered at once and its body is discarded. The
 * exchange ends when the body has been read and the answer written.
 */
final class Exchange implements Streaming.Sink, Runnable {
  private static final Logger LOG = LoggerFactory.getLogger(Exchange.class);

  private static final HttpHeadersFactory HEADERS =
      DefaultHttpHeadersFactory.headersFactory().withValidation(false);

  /** What a request costs besides its body. */
  private static final int OVERHEAD = 1024;

  /** Closing with bytes unread would reset the connection, and could lose the answer. */
  private static final int LINGER_MILLIS = 1000;

  private final Connections connections;
  private final Connection client;
  private final ChannelHandlerContext context;
  private final boolean stream;
  private final RequestPipeline pipeline;
  private final boolean headOnly;
  private final boolean oldVersion;
  private final boolean mayWait;
  private Router.@Nullable Route route;
  private @Nullable Answer unwritten;
  private byte[] body = Bytes.EMPTY;
  private int length;
  private long held;

  /** The part of {@link #held} that is a long answer, or a long part of one. */
  private int longAnswerBytes;

  private long since;
  private boolean anonymous;
  private boolean read;
  private boolean keepAlive;
  private boolean received;
  private boolean running;
  private boolean answered;
  private boolean written;
  private boolean over;
  private boolean gone;

  /** Whether a first part of the answer has gone out. */
  private boolean inParts;

  private boolean writingPart;

  Exchange(
      Connections connections,
      Connection client,
      ChannelHandlerContext context,
      RequestHead head,
      boolean stream,
      RequestPipeline pipeline) {
    this.connections = connections;
    this.client = client;
    this.context = context;
    this.stream = stream;
    this.pipeline = pipeline;
    headOnly = head.method().equals(HttpMethod.HEAD);
    oldVersion = head.oldVersion();
    keepAlive = stream || head.keepAlive();
    since = connections.seconds;
    mayWait = connections.hasRoomToWait(client);
    connections.countOpen(client, 1);
  }

  void begin(RequestHead request) {
    boolean asksFirst = request.asksFirst();
    try {
      checkDecoded(request.flaw());
      Router.Route found = connections.router.route(request, this::hurried);
      client.authenticated |= found.authenticated();
      anonymous = !found.authenticated();
      read = found.read();
      checkSize(request.length(), found);
      String encoding = request.headers().first(CONTENT_ENCODING);
      if (encoding != null && !encoding.equalsIgnoreCase("identity")) {
        throw new Rejection(415, "Send the body without a Content-Encoding");
      }
      if (found.authenticated()) {
        holdHead(request, found.action());
      }
      route = found;
      if (asksFirst) {
        context.writeAndFlush(
            stream
                ? new DefaultFullHttpResponse(HTTP_1_1, HttpResponseStatus.CONTINUE)
                : Http1Answers.continuing());
      }
    } catch (Rejection rejection) {
      keepAlive &= !asksFirst; // Its body may or may not follow.
      reject(rejection);
    } catch (RuntimeException e) {
      keepAlive = false;
      reject(unexpected(e));
    }
  }

  /** Copies the next {@code count} of {@code bytes}, which are part of the body. */
  void take(ByteBuf bytes, int count, boolean last, @Nullable Throwable flaw) {
    received = last && flaw == null;
    try {
      checkDecoded(flaw);
      if (route != null) {
        append(bytes, count, route);
      }
    } catch (Rejection rejection) {
      reject(rejection);
    }
    if (received
        && route != null
        && route.bulky()
        && !connections.hasRoomForLongAnswer(client, held)) {
      reject(new Rejection(429, "Too many answers are unread; read those first"));
    } else if (received && route != null) {
      Router.Action action = route.action();
      route = null;
      perform(action);
    } else if (written && (received || !keepAlive)) {
      end();
    }
  }

  void checkTime() {
    if ((running && !writingPart)
        || connections.seconds - since <= connections.secondsToRead(longAnswerBytes)) {
      return;
    }
    if (answered || inParts) {
      context.close();
    } else {
      keepAlive = false;
      reject(
          new Rejection(408, "The body took over " + connections.limits.transferSeconds() + " s"));
    }
  }

  void giveUp() {
    keepAlive = false;
    reject(new Rejection(503, "This node is stopping, and the request's outcome is unknown"));
  }

  private boolean hurried() {
    // A client that asked again on the same connection would never leave it to another.
    keepAlive &= mayWait || stream;
    return gone || connections.draining || !mayWait;
  }

  void disconnected() {
    gone = true;
    route = null;
    keepAlive = false;
    if (!running) { // The core still holds a running request's memory.
      end();
    }
  }

  private void checkDecoded(@Nullable Throwable cause) throws Rejection {
    if (cause != null) {
      keepAlive = false;
      if (cause instanceof TooLongHttpLineException) {
        throw new Rejection(414, "A line may have " + ProtocolDetector.MAX_HEAD + " bytes");
      }
      if (cause instanceof TooLongHttpHeaderException) {
        throw new Rejection(431, "The headers may have " + ProtocolDetector.MAX_HEAD + " bytes");
      }
      throw new Rejection(400, "This is not well-formed HTTP");
    }
  }

  private static void checkSize(long size, Router.Route route) throws Rejection {
    if (size > route.maxBody()) {
      throw new Rejection(413, "The body of this request may have " + route.maxBody() + " bytes");
    }
  }

  /** Grows with what arrives, so that a slow client can't reserve what it has only announced. */
  private void append(ByteBuf bytes, int count, Router.Route route) throws Rejection {
    int needed = length + count;
    checkSize(needed, route);
    if (needed > body.length) {
      int capacity = received ? needed : Math.clamp(2L * length, needed, route.maxBody());
      hold(capacity - body.length);
      body = Arrays.copyOf(body, capacity);
    }
    bytes.getBytes(bytes.readerIndex(), body, length, count);
    length = needed;
  }

  private void holdHead(RequestHead request, Router.Action action) throws Rejection {
    try {
      hold(OVERHEAD + request.target().length());
    } catch (Rejection full) {
      throw action instanceof Streaming streaming
          ? new Rejection(streaming.refusal().apply(full.answer()))
          : full;
    }
  }

  private void hold(int bytes) throws Rejection {
    if (!connections.hasRoom(bytes, held)
        || (anonymous && !connections.hasRoomForAnonymous(held))) {
      throw new Rejection(429, "This node has too many requests under way");
    }
    account(bytes);
  }

  private void account(long bytes) {
    held += bytes;
    connections.account(bytes);
    if (anonymous) {
      connections.anonymousBytes += bytes;
    }
  }

  /** A short one counts as its request did, so a client that reads none is soon refused. */
  private void holdLongAnswer(int bytes) {
    int counted = bytes > Connections.SHORT_ANSWER ? bytes : 0;
    connections.longAnswerBytes += counted - longAnswerBytes;
    longAnswerBytes = counted;
  }

  private void perform(Router.Action action) {
    if (action instanceof WebSocket.Upgrade upgrade && !stream) {
      upgrade(upgrade);
      return;
    }
    byte[] whole = length == body.length ? body : Arrays.copyOf(body, length);
    body = Bytes.EMPTY;
    running = true;
    try {
      if (action instanceof Streaming streaming) {
        streaming.source().start(this);
      } else {
        action.run(whole, this);
      }
    } catch (Rejection rejection) {
      reject(rejection);
    } catch (RuntimeException e) {
      reject(unexpected(e));
    }
  }

  /** It waits for the decoder to finish with the request, since the upgrade removes it. */
  private void upgrade(WebSocket.Upgrade upgrade) {
    running = true;
    connections.loop.execute(
        () -> {
          running = false;
          keepAlive = true;
          end();
          if (client.channel.isActive()) {
            WebSocket.accept(connections, client, upgrade);
          }
        });
  }

  /** A bug in a route must not let one request stop the node. */
  private static Rejection unexpected(RuntimeException e) {
    LOG.error("A request met a bug in Skald; please report it", e);
    return new Rejection(500, "The node could not read this request; see its log");
  }

  private void reject(Rejection rejection) {
    route = null;
    body = Bytes.EMPTY;
    if (!answered && !over) {
      connections.router.rejected(rejection.answer().status());
      accept(rejection.answer());
    }
  }

  /** Over HTTP/1.1, such an answer ends with its connection. */
  @Override
  public void write(Answer part, Runnable next) {
    int bytes = part.body().length;
    if (answered || !connections.hasRoomForAnswer(client, bytes, held)) {
      gone = true;
      next.run();
      return;
    }
    if (!inParts) {
      inParts = true;
      keepAlive = false;
      context.write(
          stream
              ? new DefaultHttpResponse(
                  HTTP_1_1, HttpResponseStatus.valueOf(part.status()), headersOf(part))
              : Http1Answers.headOfParts(part));
    }
    writingPart = true;
    since = connections.seconds;
    account(bytes);
    holdLongAnswer(bytes);
    client.unwrittenBytes += bytes;
    ByteBuf content = Unpooled.wrappedBuffer(part.body());
    context
        .writeAndFlush(stream ? new DefaultHttpContent(content) : content)
        .addListener(
            write -> {
              writingPart = false;
              gone |= !write.isSuccess();
              if (!answered) {
                account(-bytes);
                holdLongAnswer(0);
              }
              client.unwrittenBytes -= bytes;
              next.run();
            });
  }

  /** Takes the answer, which is written at the end of the round. */
  @Override
  public void accept(Answer given) {
    if (answered) {
      return; // It came after the node gave up.
    }
    Answer answer =
        connections.hasRoomForAnswer(client, given.body().length, held)
            ? given
            : Answer.problem(503, "This node has no room for the answer");
    running = false;
    answered = true;
    since = connections.seconds;
    if (inParts && answer.status() != 200) {
      answer = new Answer(answer.status(), Bytes.EMPTY, Map.of()); // It is too late for an error.
    }
    account(answer.body().length - held);
    holdLongAnswer(answer.body().length);
    unwritten = answer;
    client.unwrittenBytes += answer.body().length;
    if (answer.status() == 429) {
      connections.loop.inSpareTime(this); // Its connection brings nothing more until then.
    } else if (read) {
      connections.readAnswers.add(this);
    } else {
      connections.loop.atEndOfRound(this);
    }
  }

  /** Writes the answer. */
  @Override
  public void run() {
    Answer answer = Objects.requireNonNull(unwritten);
    keepAlive &= !connections.draining;
    String connection = !keepAlive ? "close" : oldVersion ? "keep-alive" : "";
    ChannelFuture write =
        context.writeAndFlush(
            inParts
                ? lastPart(answer)
                : stream
                    ? forHttp2(answer)
                    : Http1Answers.encode(context.alloc(), answer, connection, headOnly));
    if (write.isDone()) {
      wrote(write.isSuccess());
    } else {
      write.addListener(done -> wrote(done.isSuccess()));
    }
  }

  private Object lastPart(Answer answer) {
    ByteBuf content = Unpooled.wrappedBuffer(answer.body());
    return stream ? new DefaultLastHttpContent(content) : content;
  }

  private static HttpHeaders headersOf(Answer answer) {
    HttpHeaders headers = HEADERS.newHeaders();
    headers.add(CONTENT_TYPE, Answer.usualType(answer.status()));
    answer.headers().forEach(headers::set);
    return headers;
  }

  private DefaultFullHttpResponse forHttp2(Answer answer) {
    HttpHeaders headers = headersOf(answer).addInt(CONTENT_LENGTH, answer.body().length);
    return new DefaultFullHttpResponse(
        HTTP_1_1,
        HttpResponseStatus.valueOf(answer.status()),
        headOnly ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(answer.body()),
        headers,
        EmptyHttpHeaders.INSTANCE);
  }

  private void wrote(boolean succeeded) {
    written = true;
    client.unwrittenBytes -= Objects.requireNonNull(unwritten).body().length;
    keepAlive &= succeeded;
    if (received || !keepAlive) {
      end();
    }
  }

  private void end() {
    if (over) {
      return;
    }
    over = true;
    account(-held);
    holdLongAnswer(0);
    connections.countOpen(client, -1);
    client.activeAt = connections.seconds;
    pipeline.ended(context, keepAlive);
    if (keepAlive || !context.channel().isActive()) {
      return;
    }
    if (received || stream) {
      context.close();
    } else {
      connections.loop.after(LINGER_MILLIS, context::close);
    }
  }
}
