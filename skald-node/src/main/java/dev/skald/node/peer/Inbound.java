package dev.skald.node.peer;

import dev.skald.node.security.NodeName;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ProtocolException;
import javax.net.ssl.SSLException;

/** A connection that a peer has dialed. */
final class Inbound extends Connection {
  private final int dialingLoop;
  private final Runnable onAuthenticated;

  Inbound(LoopTransport port, int dialingLoop, Runnable onAuthenticated) {
    super(port);
    this.dialingLoop = dialingLoop;
    this.onAuthenticated = onAuthenticated;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      NodeName far =
          NodeName.ofPeer(context.pipeline().get(SslHandler.class).engine().getSession());
      NodeName self = transport.tls().self();
      if (!far.cluster().equals(self.cluster())
          || far.number() == self.number()
          || far.number() < 0) {
        throw new ProtocolException(far + " is not a peer of " + self);
      }
      if (transport.removed(far.number())) {
        throw new ProtocolException(far + " has been removed from the cluster");
      }
      channel = context.channel();
      authenticated(far.number());
      onAuthenticated.run();
      port.calledBy(far.number());
      introduce();
    }
  }

  /** Two nodes keep the connection that the one with the lower number has dialed. */
  @Override
  void heard() {
    boolean paired = dialingLoop == port.loop.index() || dialingLoop >= PeerAcceptor.SOLE_LINK;
    if (link == null && peer() < transport.config.node() && paired) {
      port.offer(this);
    }
    super.heard();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("it closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean merelyBroken =
        cause instanceof IOException
            && !(cause instanceof ProtocolException || cause instanceof SSLException);
    if (!merelyBroken && !closed) {
      transport.turnAway(context.channel().remoteAddress(), String.valueOf(cause.getMessage()));
    }
    fail(describe(cause));
    context.close();
  }
}
