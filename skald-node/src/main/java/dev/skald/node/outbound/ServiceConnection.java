package dev.skald.node.outbound;

import dev.skald.api.Http;
import dev.skald.core.json.Json;
import dev.skald.core.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A connection to a service, which carries one call at a time. */
final class ServiceConnection extends ChannelInboundHandlerAdapter {
  static final int MAX_RESPONSE = 4 << 20;

  final Origin origin;
  long idleSince;

  private final Consumer<ServiceConnection> free;
  private @Nullable ChannelHandlerContext context;
  private @Nullable Call call;
  private @Nullable HttpResponse head;
  private byte[] body = Bytes.EMPTY;
  private int length;
  private boolean written;
  private boolean finished;

  ServiceConnection(Origin origin, Consumer<ServiceConnection> free) {
    this.origin = origin;
    this.free = free;
  }

  ChannelHandler newDecoder() {
    return new HttpResponseDecoder(4096, 32 << 10, 64 << 10) {
      @Override
      protected boolean isContentAlwaysEmpty(HttpMessage message) {
        return (call != null && call.head) || super.isContentAlwaysEmpty(message);
      }
    };
  }

  void send(Call next) {
    ChannelHandlerContext open = Objects.requireNonNull(context);
    call = next;
    next.channel = open.channel();
    written = false;
    open.writeAndFlush(open.alloc().directBuffer(next.bytes.length).writeBytes(next.bytes))
        .addListener(
            done -> {
              written = done.isSuccess();
              if (!written) {
                next.fail(done.cause());
              }
            });
  }

  boolean isOpen() {
    return context != null && context.channel().isActive();
  }

  void close() {
    Objects.requireNonNull(context).close();
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    this.context = context;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    try {
      if (call == null || !(message instanceof HttpObject part)) {
        context.close(); // Nothing was asked.
      } else if (part.decoderResult().isFailure()) {
        throw new IOException(origin + " sent a broken answer", part.decoderResult().cause());
      } else {
        take(call, part);
      }
    } finally {
      ReferenceCountUtil.release(message);
    }
  }

  private void take(Call asked, HttpObject part) throws IOException {
    if (part instanceof HttpResponse response) {
      head = response;
    }
    if (part instanceof HttpContent content) {
      append(content.content());
    }
    if (part instanceof LastHttpContent && head != null && head.status().code() >= 200) {
      byte[] whole = length == body.length ? body : Arrays.copyOf(body, length);
      Answer answer = new Answer(head.status().code(), head.headers(), whole);
      boolean reusable = written && HttpUtil.isKeepAlive(head) && isOpen();
      call = null;
      head = null;
      body = Bytes.EMPTY;
      length = 0;
      asked.succeed(answer);
      if (reusable) {
        finished = true;
      } else {
        close();
      }
    }
  }

  /** Reuse waits for the end of the read, so that stray bytes never answer the next call. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    if (finished && isOpen()) {
      finished = false;
      free.accept(this);
    }
  }

  private void append(ByteBuf bytes) throws IOException {
    int needed = length + bytes.readableBytes();
    if (needed > MAX_RESPONSE) {
      throw new IOException(origin + " sent an answer of over " + MAX_RESPONSE + " bytes");
    }
    if (needed > body.length) {
      body = Arrays.copyOf(body, Math.max(needed, 2 * length));
    }
    bytes.readBytes(body, length, needed - length);
    length = needed;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof SslHandshakeCompletionEvent handshake && !handshake.isSuccess()) {
      exceptionCaught(context, handshake.cause());
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (call != null) {
      exceptionCaught(context, new IOException(origin + " closed the connection before answering"));
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (call != null) {
      call.fail(cause);
      call = null;
    }
    context.close();
  }

  private record Answer(int status, HttpHeaders headers, byte[] body) implements Http.Response {
    @Override
    public Optional<String> header(String name) {
      return Optional.ofNullable(headers.get(name));
    }

    @Override
    public <T> T json(Class<T> type) {
      return Json.read(body, type);
    }
  }
}
