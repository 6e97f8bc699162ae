package dev.skald.node.http;

import static java.util.Objects.requireNonNull;

import dev.skald.node.loop.ConnectionErrors;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The requests of an HTTP/1.1 connection, or the one of an HTTP/2 stream. A pipelined request
 * begins once the answer before it has been written, and reading stops until then.
 */
final class RequestPipeline extends ChannelInboundHandlerAdapter
    implements Connection.Handler, RequestDecoder.Receiver {

  /** How many requests, or parts of one, may wait for a client that has shown no token. */
  private static final int UNAUTHENTICATED_LIMIT = 64;

  private final Connections connections;
  private final Connection client;
  private final boolean stream;
  private final Queue<HttpObject> pipelined = new ArrayDeque<>(0);
  private @Nullable ChannelHandlerContext ownContext;
  private @Nullable Exchange current;
  private long pipelinedBytes;
  private boolean closing;

  RequestPipeline(Connections connections, Connection client, boolean stream) {
    this.connections = connections;
    this.client = client;
    this.stream = stream;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    ownContext = context;
    client.handlers.add(this);
  }

  @Override
  public boolean isIdle() {
    return current == null && pipelinedBytes == 0 && !closing;
  }

  @Override
  public void begin(RequestHead head) {
    current = new Exchange(connections, client, requireNonNull(ownContext), head, stream, this);
    current.begin(head);
  }

  @Override
  public void body(ByteBuf in, int length, boolean last) {
    if (current != null && !closing) {
      current.take(in, length, last, null);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (closing || !(message instanceof HttpObject part)) {
      ReferenceCountUtil.release(message);
    } else if (!client.authenticated
        && pipelined.size() + client.openRequests > UNAUTHENTICATED_LIMIT) {
      ReferenceCountUtil.release(message);
      closing = true;
      client.channel.close();
    } else if (pipelined.isEmpty() && mayTake(part)) {
      take(part);
    } else {
      pipelined.add(part);
      context.channel().config().setAutoRead(false);
      account(size(part));
      if (connections.answersPiledUp(0) && pipelinedBytes > connections.limits.memory() / 64) {
        closing = true;
        context.close();
      }
    }
  }

  private boolean mayTake(HttpObject part) {
    return current == null || !(part instanceof HttpRequest);
  }

  private void take(HttpObject part) {
    try {
      if (part instanceof HttpRequest head) {
        begin(RequestHead.of(head));
      }
      if (part instanceof HttpContent content && current != null) {
        ByteBuf bytes = content.content();
        boolean last = content instanceof LastHttpContent;
        current.take(bytes, bytes.readableBytes(), last, content.decoderResult().cause());
      }
    } finally {
      ReferenceCountUtil.release(part);
    }
  }

  void ended(ChannelHandlerContext context, boolean keepAlive) {
    current = null;
    closing |= !keepAlive;
    if (pipelinedBytes > 0) {
      connections.loop.execute(() -> resume(context));
    }
  }

  private void resume(ChannelHandlerContext context) {
    while (!closing && !pipelined.isEmpty() && mayTake(pipelined.element())) {
      account(-size(pipelined.element()));
      take(pipelined.remove());
    }
    if (pipelined.isEmpty()) {
      context.channel().config().setAutoRead(true);
    }
  }

  @Override
  public void checkTime() {
    if (current != null) {
      current.checkTime();
    }
  }

  @Override
  public void giveUp() {
    if (current != null) {
      current.giveUp();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    stop();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    stop();
  }

  private void stop() {
    closing = true;
    client.handlers.remove(this);
    account(-pipelinedBytes);
    pipelined.forEach(ReferenceCountUtil::release);
    pipelined.clear();
    if (current != null) {
      current.disconnected();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionErrors.close(context, cause);
  }

  private void account(long bytes) {
    pipelinedBytes += bytes;
    connections.account(bytes);
  }

  private static int size(HttpObject part) {
    return part instanceof HttpContent content ? 128 + content.content().readableBytes() : 512;
  }
}
