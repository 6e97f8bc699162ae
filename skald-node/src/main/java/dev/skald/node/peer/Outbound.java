package dev.skald.node.peer;

import dev.skald.node.config.Endpoint;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.loop.Sockets;
import dev.skald.node.security.NodeName;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** One connection that a {@link Link} has dialed. Any bytes that come back mean "I hear you". */
final class Outbound extends ChannelInboundHandlerAdapter implements HandshakeLimit.Waiter {
  /** In ticks, while it is being dialed. */
  int age;

  private final Link link;
  private final Transport transport;
  private @Nullable Channel channel;
  private boolean begun;
  private boolean verified;
  private boolean closed;

  private Outbound(Link link) {
    this.link = link;
    transport = link.port.transport;
  }

  /** The link hears the outcome later, never inside this call. */
  static Outbound dial(Link link) {
    Outbound outbound = new Outbound(link);
    link.port.dials.offer(outbound);
    return outbound;
  }

  @Override
  public boolean begin() {
    if (closed) {
      return false;
    }
    begun = true;
    Endpoint endpoint = transport.member(link.node).peer();
    OffLoop.THREADS.execute(
        () -> {
          try {
            InetSocketAddress address = endpoint.resolve();
            link.port.loop.execute(() -> connect(address));
          } catch (UnknownHostException e) {
            link.port.loop.execute(() -> fail("its name is unknown"));
          }
        });
    return true;
  }

  /** Whether the peer's machine has not answered. Otherwise another dial would only add work. */
  boolean mayBeLost() {
    return begun && (channel == null || !channel.isActive());
  }

  ChannelFuture write(List<ByteBuf> chunks) {
    Channel open = Objects.requireNonNull(channel);
    for (int i = 0; i < chunks.size() - 1; i++) {
      open.write(chunks.get(i));
    }
    return open.writeAndFlush(chunks.getLast());
  }

  /** Closes at once, and discards what the kernel has not sent. */
  void close() {
    closed = true;
    link.port.dials.ended(this);
    if (channel != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.unsafe().close(channel.voidPromise()); // TLS would wait to say goodbye.
    }
  }

  private void connect(InetSocketAddress address) {
    if (closed || link.port.loop.isShuttingDown()) {
      return;
    }
    ChannelFuture connecting = Sockets.connect(link.port.loop, address, this);
    if (connecting.channel().isRegistered()) {
      channel = connecting.channel();
    }
    connecting.addListener(
        done -> {
          if (!done.isSuccess()) {
            link.port.loop.execute(() -> fail(describe(done.cause())));
          }
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(PeerAcceptor.preface(link.port.loop.index()));
    SslHandler tls = transport.tls.dialing().newHandler(context.alloc());
    tls.setHandshakeTimeoutMillis(0);
    context.pipeline().addFirst(tls);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      NodeName far =
          NodeName.ofPeer(context.pipeline().get(SslHandler.class).engine().getSession());
      verified = far.cluster().equals(transport.tls.self().cluster()) && far.number() == link.node;
      link.port.dials.ended(this);
      if (!verified) {
        fail("that address belongs to " + far);
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ReferenceCountUtil.release(message);
    if (verified && !closed) {
      link.heard(this);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(verified ? "it closed the connection" : "it closed a new connection; see its log");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(describe(cause));
  }

  /** Without the name of the system call that Netty puts first. */
  private static String describe(Throwable cause) {
    return String.valueOf(cause.getMessage()).replaceFirst("^\\w+\\(\\.\\.\\)[^:]*: ", "");
  }

  private void fail(String reason) {
    if (!closed) {
      close();
      link.broke(this, reason);
    }
  }
}
