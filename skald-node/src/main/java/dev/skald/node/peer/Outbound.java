package dev.skald.node.peer;

import dev.skald.node.config.Endpoint;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.loop.Sockets;
import dev.skald.node.security.NodeName;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import javax.net.ssl.SSLPeerUnverifiedException;

/** A connection that a {@link Link} has dialed. */
final class Outbound extends Connection implements HandshakeLimit.Waiter {
  /** In ticks, while it is being dialed. */
  int age;

  private final int node;
  private boolean begun;

  private Outbound(Link link) {
    super(link.port);
    this.link = link;
    node = link.node;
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
    Endpoint endpoint = transport.member(node).peer();
    OffLoop.THREADS.execute(
        () -> {
          try {
            InetSocketAddress address = endpoint.resolve();
            port.loop.execute(() -> connect(address));
          } catch (UnknownHostException e) {
            port.loop.execute(() -> fail("its name is unknown"));
          }
        });
    return true;
  }

  /** Whether the peer's machine has not answered. Otherwise another dial would only add work. */
  boolean mayBeLost() {
    return begun && (channel == null || !channel.isActive());
  }

  @Override
  void close() {
    super.close();
    port.dials.ended(this);
  }

  private void connect(InetSocketAddress address) {
    if (closed || port.loop.isShuttingDown()) {
      return;
    }
    ChannelFuture connecting = Sockets.connect(port.loop, address, this);
    if (connecting.channel().isRegistered()) {
      channel = connecting.channel();
    }
    connecting.addListener(
        done -> {
          if (!done.isSuccess()) {
            port.loop.execute(() -> fail(describe(done.cause())));
          }
        });
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    context.writeAndFlush(PeerAcceptor.preface(port.transport.oldestFormat(), port.laneTo(node)));
    SslHandler tls = transport.tls().dialing().newHandler(context.alloc());
    tls.setHandshakeTimeoutMillis(0);
    context.pipeline().addFirst(tls);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event)
      throws SSLPeerUnverifiedException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      NodeName far =
          NodeName.ofPeer(context.pipeline().get(SslHandler.class).engine().getSession());
      port.dials.ended(this);
      if (!far.cluster().equals(transport.tls().self().cluster()) || far.number() != node) {
        fail("that address belongs to " + far);
      } else if (!closed) {
        authenticated(node);
      }
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail(peer() >= 0 ? "it closed the connection" : "it closed a new connection; see its log");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(describe(cause));
  }
}
