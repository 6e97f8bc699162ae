package dev.skald.verify.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.ScheduledFuture;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's connections to one server. Use it only on that loop. */
public final class Pool {
  /** More at once would overflow the server's accept queue, and cost a second's retransmission. */
  private static final int MAX_CONNECTING = 32;

  private static final int MAX_ANSWER = 64 << 20;

  private final EventLoop loop;
  private final Bootstrap bootstrap;
  private final String commonHeaders;

  /** The header for a call that brings no token of its own. */
  private final String authorization;

  private final int limit;
  private final ArrayDeque<Connection> idle = new ArrayDeque<>();
  private final ArrayDeque<Exchange> waiting = new ArrayDeque<>();
  private final Set<Connection> busy = new HashSet<>();
  private int open;
  private int connecting;

  public Pool(EventLoop loop, Target target, URI server, int limit) {
    this.loop = loop;
    this.limit = limit;
    authorization = "Authorization: Bearer " + target.token() + "\r\n";
    commonHeaders =
        " HTTP/1.1\r\nHost: "
            + server.getAuthority()
            + "\r\nContent-Type: application/json\r\nContent-Length: ";
    bootstrap =
        new Bootstrap()
            .group(loop)
            .channel(Loops.socket())
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 3000)
            .remoteAddress(new InetSocketAddress(server.getHost(), server.getPort()))
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    if (target.tls() != null) {
                      channel
                          .pipeline()
                          .addLast(
                              target
                                  .tls()
                                  .newHandler(channel.alloc(), server.getHost(), server.getPort()));
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpResponseDecoder(),
                            new HttpObjectAggregator(MAX_ANSWER),
                            new Connection(channel));
                  }
                });
  }

  /** Calls {@code then} exactly once. */
  public void send(Call call, Consumer<Answer> then) {
    waiting.add(new Exchange(call, then));
    dispatch();
  }

  /** Gives up every request that is open or waiting, as if its time had run out. */
  public void abandon() {
    while (!waiting.isEmpty()) {
      waiting.remove().finish(Answer.NOT_SENT);
    }
    List.copyOf(busy).forEach(connection -> connection.channel.close());
  }

  /** Whether three quarters of the connections allowed are spoken for. */
  public boolean crowded() {
    return open - idle.size() + waiting.size() > limit * 3 / 4;
  }

  private void dispatch() {
    while (!waiting.isEmpty() && (waiting.element().finished || !idle.isEmpty())) {
      Exchange next = waiting.remove();
      if (!next.finished) {
        idle.pop().write(next);
      }
    }
    if (connecting < Math.min(waiting.size(), MAX_CONNECTING) && open + connecting < limit) {
      connecting++;
      ChannelFuture attempt = bootstrap.connect();
      attempt.addListener(unused -> loop.execute(() -> connected(attempt)));
    }
  }

  private void connected(ChannelFuture attempt) {
    connecting--;
    if (attempt.isSuccess() && attempt.channel().isActive()) {
      Connection connection = attempt.channel().pipeline().get(Connection.class);
      open++;
      idle.push(connection);
      attempt.channel().closeFuture().addListener(unused -> connection.closed());
    } else {
      for (int failing = open == 0 ? waiting.size() : 1; failing > 0; failing--) {
        if (!waiting.isEmpty()) {
          waiting.remove().finish(Answer.NOT_SENT);
        }
      }
    }
    dispatch();
  }

  private final class Exchange {
    final Call call;
    final Consumer<Answer> then;
    final ScheduledFuture<?> timer;
    @Nullable Channel channel;
    boolean finished;

    Exchange(Call call, Consumer<Answer> then) {
      this.call = call;
      this.then = then;
      timer = loop.schedule(this::expire, call.timeoutMillis(), TimeUnit.MILLISECONDS);
    }

    void expire() {
      if (channel == null) {
        finish(Answer.NOT_SENT);
      } else {
        channel.close();
      }
    }

    void finish(Answer answer) {
      if (!finished && !loop.isShuttingDown()) {
        finished = true;
        timer.cancel(false);
        loop.execute(() -> then.accept(answer));
      }
    }
  }

  private final class Connection extends SimpleChannelInboundHandler<FullHttpResponse> {
    private final Channel channel;
    private @Nullable Exchange current;

    Connection(Channel channel) {
      this.channel = channel;
    }

    void write(Exchange exchange) {
      busy.add(this);
      current = exchange;
      exchange.channel = channel;
      Call call = exchange.call;
      byte[] body = call.body().getBytes(UTF_8);
      String line = call.method() + " " + call.path();
      byte[] head =
          (line
                  + commonHeaders
                  + body.length
                  + "\r\n"
                  + (call.headers().startsWith("Authorization:") ? "" : authorization)
                  + call.headers()
                  + "\r\n")
              .getBytes(UTF_8);
      ByteBuf out = channel.alloc().ioBuffer(head.length + body.length);
      channel.writeAndFlush(out.writeBytes(head).writeBytes(body), channel.voidPromise());
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      Exchange exchange = current;
      if (exchange == null || response.decoderResult().isFailure()) {
        context.close();
        return;
      }
      busy.remove(this);
      current = null;
      exchange.finish(
          new Answer(
              response.status().code(),
              ByteBufUtil.getBytes(response.content()),
              response.headers().getInt("Retry-After", 0)));
      if (HttpUtil.isKeepAlive(response)) {
        idle.push(this);
        dispatch();
      } else {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    void closed() {
      open--;
      busy.remove(this);
      if (current == null) {
        idle.remove(this);
      } else {
        current.finish(Answer.LOST);
      }
      if (!loop.isShuttingDown()) {
        loop.execute(Pool.this::dispatch);
      }
    }
  }
}
