package dev.skald.node.peer;

import dev.skald.model.wire.Format;
import dev.skald.node.loop.ConnectionErrors;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.ssl.SslHandler;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Takes new peer connections. Each opens with eight plain bytes: "SKLD", the oldest and the newest
 * format version that the dialer can send, and the dialing loop's number. It moves to the loop of
 * that number before TLS starts. A router's link names its {@linkplain FrameSink#laneTo lane}
 * instead, since its two ends differ in their loops.
 */
final class PeerAcceptor {
  /** Marks a lane. */
  static final int SOLE_LINK = 0x8000;

  private static final int MAGIC = 0x534B4C44;
  private static final int PREFACE_BYTES = 8;
  private static final int MAX_UNAUTHENTICATED = 1024;
  private static final int AUTHENTICATION_TIMEOUT_MILLIS = 10_000;

  private final Transport transport;

  /** Connections that have yet to show a certificate. */
  private final AtomicInteger unauthenticated = new AtomicInteger();

  PeerAcceptor(Transport transport) {
    this.transport = transport;
  }

  static ByteBuf preface(int oldestFormat, int loop) {
    return Unpooled.buffer(PREFACE_BYTES)
        .writeInt(MAGIC)
        .writeByte(oldestFormat)
        .writeByte(Format.newest())
        .writeShort(loop);
  }

  void accept(Channel channel) {
    if (unauthenticated.get() >= MAX_UNAUTHENTICATED) {
      transport.turnAway(channel.remoteAddress(), "too many are waiting to authenticate");
      channel.unsafe().closeForcibly();
      return;
    }
    unauthenticated.incrementAndGet();
    LoopTransport first = transport.port(0);
    var known = first.loop.<Void>newPromise();
    var deadline = first.loop.after(AUTHENTICATION_TIMEOUT_MILLIS, channel::close);
    known.addListener(
        done -> {
          unauthenticated.decrementAndGet();
          deadline.cancel(false);
        });
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    channel.pipeline().addLast(new PrefaceReader(() -> known.trySuccess(null)));
    first.loop.register(channel);
    channel.closeFuture().addListener(done -> known.trySuccess(null));
  }

  private String otherRelease(int oldest, int newest) {
    if (oldest > Format.newest()) {
      return "it runs a newer release of Skald (format %d), which can't run beside this one (format %d). Upgrade this node"
          .formatted(oldest, Format.newest());
    } else if (newest >= Format.oldestWritten() && !transport.isConverting()) {
      return "it runs an older release of Skald (format %d), and the cluster has moved to format %d. Upgrade that node"
          .formatted(newest, transport.oldestFormat());
    }
    return "it runs an older release of Skald (format %d), and its cluster had not moved to format %d, so it can't run beside this one. %s"
        .formatted(newest, Format.oldestWritten(), Format.routeFromOlder());
  }

  private final class Handshake implements HandshakeLimit.Waiter {
    private final LoopTransport port;
    private final Channel channel;
    private final PrefaceReader preface;

    Handshake(LoopTransport port, Channel channel, PrefaceReader preface) {
      this.port = port;
      this.channel = channel;
      this.preface = preface;
    }

    @Override
    public boolean begin() {
      if (!channel.isActive()) {
        return false;
      }
      SslHandler tls = transport.tls().accepting().newHandler(channel.alloc());
      channel
          .pipeline()
          .remove(preface)
          .addLast(tls, new Inbound(port, preface.loop, preface.authenticated));
      tls.handshakeFuture().addListener(done -> port.loop.execute(() -> port.accepts.ended(this)));
      channel.pipeline().fireChannelRead(preface.received).fireChannelReadComplete();
      channel.config().setAutoRead(true);
      return true;
    }
  }

  private final class PrefaceReader extends ChannelInboundHandlerAdapter {
    private final ByteBuf received = Unpooled.buffer();
    private final Runnable authenticated;
    private boolean decided;
    private int loop;

    PrefaceReader(Runnable authenticated) {
      this.authenticated = authenticated;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      received.writeBytes((ByteBuf) message);
      ((ByteBuf) message).release();
      if (decided || received.readableBytes() < PREFACE_BYTES) {
        return;
      }
      decided = true;
      Channel channel = context.channel();
      int magic = received.readInt();
      int oldest = received.readUnsignedByte();
      int newest = received.readUnsignedByte();
      if (magic != MAGIC || newest < transport.oldestFormat() || oldest > Format.newest()) {
        transport.turnAway(
            channel.remoteAddress(),
            magic != MAGIC
                ? "it is not a Skald node (clients use the HTTP port)"
                : otherRelease(oldest, newest));
        channel.close();
        return;
      }
      loop = received.readUnsignedShort();
      LoopTransport port = transport.port(loop % SOLE_LINK % transport.ports.size());
      channel.config().setAutoRead(false);
      channel
          .deregister()
          .addListener(
              gone -> {
                if (channel.isOpen()) {
                  port.loop.execute(() -> adopt(port, channel));
                }
              });
    }

    private void adopt(LoopTransport port, Channel channel) {
      if (port.loop.register(channel).isSuccess()) {
        port.accepts.offer(new Handshake(port, channel, this));
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      ConnectionErrors.close(context, cause);
    }
  }
}
