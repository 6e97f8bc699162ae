package dev.skald.node.http;

import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_KEY;
import static io.netty.handler.codec.http.HttpHeaderNames.SEC_WEBSOCKET_VERSION;
import static io.netty.handler.codec.http.HttpHeaderNames.UPGRADE;
import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.node.loop.ConnectionErrors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.websocketx.BinaryWebSocketFrame;
import io.netty.handler.codec.http.websocketx.CloseWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PingWebSocketFrame;
import io.netty.handler.codec.http.websocketx.PongWebSocketFrame;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameDecoder;
import io.netty.handler.codec.http.websocketx.WebSocket13FrameEncoder;
import io.netty.handler.codec.http.websocketx.WebSocketCloseStatus;
import io.netty.handler.codec.http.websocketx.WebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketFrameAggregator;
import io.netty.handler.ssl.SslHandler;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A connection that carries many requests at once, in binary messages. The answers of one round of
 * the loop leave as one message. Its requests count against the same limits as any others.
 */
public final class WebSocket implements Connection.Handler {
  /** The most bytes in a client's message. */
  public static final int MAX_MESSAGE = 64 << 10;

  /** While requests are open, the client gets a message at least this often. It may be empty. */
  private static final int HEARTBEAT_MILLIS = 100;

  /** What a request costs besides its body. */
  private static final int OVERHEAD = 512;

  private static final String KEY_SUFFIX = "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";

  /** Reads one connection's messages. */
  public interface Listener {
    /** Takes a message, which is valid only during the call. To throw is to end the connection. */
    void onMessage(ByteBuf message) throws Rejection;
  }

  /** The action of a route that turns its connection into a WebSocket. */
  public record Upgrade(String key, Function<WebSocket, Listener> open) implements Router.Action {
    /** Accepts the opening handshake of RFC 6455, and no other request. */
    public static Upgrade of(RequestHead head, Function<WebSocket, Listener> open)
        throws Rejection {
      String key = head.headers().first(SEC_WEBSOCKET_KEY);
      if (key == null
          || !head.headers().lists(UPGRADE, "websocket")
          || !head.headers().all(SEC_WEBSOCKET_VERSION).contains("13")) {
        throw notAHandshake();
      }
      return new Upgrade(key, open);
    }

    /** Only a connection that can't be upgraded, which is one of HTTP/2, gets here. */
    @Override
    public void run(byte[] body, Consumer<Answer> done) throws Rejection {
      throw notAHandshake();
    }

    private static Rejection notAHandshake() {
      return new Rejection(400, "This route is a WebSocket, of version 13, over HTTP/1.1");
    }
  }

  private final Connections connections;
  private final Connection client;
  private final Channel channel;
  private final Runnable flush = this::flush;
  private @Nullable ByteBuf answers;

  /** The requests that the core has yet to answer. */
  private int running;

  /** The requests whose answers are in {@link #answers}. */
  private int answered;

  /** The bytes that have been accounted for {@link #answers}. */
  private long answerBytes;

  private long writableAt;
  private boolean wrote;
  private boolean heartbeatDue;

  private WebSocket(Connections connections, Connection client) {
    this.connections = connections;
    this.client = client;
    channel = client.channel;
    writableAt = connections.seconds;
  }

  /** Answers the handshake, and takes the connection over from the HTTP handlers. */
  static void accept(Connections connections, Connection client, Upgrade upgrade) {
    ChannelPipeline pipeline = client.channel.pipeline();
    while (pipeline.last() != null && !(pipeline.last() instanceof SslHandler)) {
      pipeline.removeLast();
    }
    client.channel.config().setAllocator(ByteBufAllocator.DEFAULT); // Frames may queue up.
    String head =
        "HTTP/1.1 101 Switching Protocols\r\nupgrade: websocket\r\nconnection: upgrade\r\n"
            + "sec-websocket-accept: "
            + acceptKey(upgrade.key)
            + "\r\n\r\n";
    pipeline.writeAndFlush(Unpooled.copiedBuffer(head, US_ASCII));
    WebSocket socket = new WebSocket(connections, client);
    client.handlers.clear();
    client.handlers.add(socket);
    pipeline.addLast(
        new WebSocket13FrameEncoder(false),
        new WebSocket13FrameDecoder(true, false, MAX_MESSAGE),
        new WebSocketFrameAggregator(MAX_MESSAGE),
        socket.new Reader(upgrade.open.apply(socket)));
    if (connections.draining) {
      socket.drain();
    }
  }

  private static String acceptKey(String key) {
    try {
      byte[] hash =
          MessageDigest.getInstance("SHA-1").digest((key + KEY_SUFFIX).getBytes(US_ASCII));
      return Base64.getEncoder().encodeToString(hash);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-1", e);
    }
  }

  /** Whether there is memory for a request with a body of this size. */
  public boolean hasRoomFor(int bodyBytes) {
    return connections.hasRoom(OVERHEAD + bodyBytes, 0);
  }

  /** Whether there is memory for an answer of this size. */
  public boolean hasRoomForAnswer(int bytes) {
    return connections.hasRoomForAnswer(client, bytes, 0);
  }

  /** Whether its requests should wait no longer, since the client has gone or the node stops. */
  public boolean hurried() {
    return !channel.isActive() || connections.draining;
  }

  /** Counts a request as open, until its {@link #answer} has been written. */
  public void begin(int bodyBytes) {
    connections.account(OVERHEAD + bodyBytes);
    connections.countOpen(client, 1);
    running++;
    scheduleHeartbeat();
  }

  /** Ends a request, and gives the buffer to which its answer of that size must be added. */
  public ByteBuf answer(int bodyBytes, int size) {
    connections.account(size - OVERHEAD - bodyBytes);
    answerBytes += size;
    client.unwrittenBytes += size;
    running--;
    answered++;
    if (answers == null) {
      answers = channel.alloc().ioBuffer(Math.max(size, 1000));
      connections.loop.atEndOfRound(flush);
    }
    return answers;
  }

  private void flush() {
    int count = answered;
    long bytes = answerBytes;
    ByteBuf message = answers;
    answers = null;
    answered = 0;
    answerBytes = 0;
    wrote = true;
    channel
        .writeAndFlush(new BinaryWebSocketFrame(message))
        .addListener(
            done -> {
              connections.account(-bytes);
              client.unwrittenBytes -= bytes;
              connections.countOpen(client, -count);
              client.activeAt = writableAt = connections.seconds;
            });
  }

  private void scheduleHeartbeat() {
    if (!heartbeatDue) {
      heartbeatDue = true;
      wrote = false;
      connections.loop.after(HEARTBEAT_MILLIS, this::heartbeat);
    }
  }

  private void heartbeat() {
    heartbeatDue = false;
    if (running > 0 && channel.isActive()) {
      if (!wrote && channel.isWritable()) {
        channel.writeAndFlush(new BinaryWebSocketFrame());
      }
      scheduleHeartbeat();
    }
  }

  @Override
  public void checkTime() {
    if (channel.isWritable()) {
      writableAt = connections.seconds;
    } else if (connections.seconds - writableAt > connections.limits.transferSeconds()) {
      channel.close();
    }
  }

  /** The client closes it once it has its answers. */
  @Override
  public void drain() {
    connections.awaitClose(client);
    channel.writeAndFlush(new TextWebSocketFrame("stopping"));
  }

  private void close(WebSocketCloseStatus status, String reason) {
    channel
        .writeAndFlush(new CloseWebSocketFrame(status, reason))
        .addListener(ChannelFutureListener.CLOSE);
  }

  private final class Reader extends SimpleChannelInboundHandler<WebSocketFrame> {
    private final Listener listener;
    private boolean closed;

    Reader(Listener listener) {
      this.listener = listener;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, WebSocketFrame frame) {
      if (closed || frame instanceof PongWebSocketFrame) {
        return;
      }
      if (frame instanceof PingWebSocketFrame) {
        channel.writeAndFlush(new PongWebSocketFrame(frame.content().retain()));
      } else if (frame instanceof BinaryWebSocketFrame) {
        take(frame.content());
      } else {
        closed = true;
        boolean asked = frame instanceof CloseWebSocketFrame;
        close(
            asked ? WebSocketCloseStatus.NORMAL_CLOSURE : WebSocketCloseStatus.INVALID_MESSAGE_TYPE,
            asked ? "" : "Messages must be binary");
      }
    }

    private void take(ByteBuf message) {
      try {
        listener.onMessage(message);
      } catch (Rejection malformed) {
        closed = true;
        connections.router.rejected(malformed.answer().status());
        close(
            WebSocketCloseStatus.INVALID_PAYLOAD_DATA,
            "A message was malformed, and none of it was run");
      }
    }

    /** A client that does not read its answers gets no more work done. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      channel.config().setAutoRead(channel.isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (cause instanceof TooLongFrameException && !closed) {
        closed = true;
        close(
            WebSocketCloseStatus.MESSAGE_TOO_BIG,
            "A message was too large, and none of it was run");
      } else {
        ConnectionErrors.close(context, cause);
      }
    }
  }
}
