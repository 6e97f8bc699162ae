package dev.skald.node.peer;

import dev.skald.core.frame.Frames;
import dev.skald.node.security.NodeName;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.net.ProtocolException;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Reads a peer's frames, each after its length in four bytes, and tells it that they arrive. */
final class Inbound extends ChannelInboundHandlerAdapter {
  /** For this long, a removed node's heartbeats still pass, so that the reply can tell it so. */
  private static final int FAREWELL_TICKS = 3000 / Transport.TICK_MILLIS;

  private final LoopTransport port;
  private final Runnable authenticated;
  private @Nullable Channel channel;
  private int sender = -1;
  private boolean heard;
  private int silentTicks;
  private int unacknowledgedTicks;
  private int removedTicks;
  private int length;
  private int filled;
  private byte @Nullable [] frame;

  Inbound(LoopTransport port, Runnable authenticated) {
    this.port = port;
    this.authenticated = authenticated;
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake && handshake.isSuccess()) {
      NodeName far =
          NodeName.ofPeer(context.pipeline().get(SslHandler.class).engine().getSession());
      NodeName self = port.transport.tls.self();
      if (!far.cluster().equals(self.cluster())
          || far.number() == self.number()
          || far.number() < 0) {
        throw new ProtocolException(far + " is not a peer of " + self);
      }
      if (port.transport.removed(far.number())) {
        throw new ProtocolException(far + " has been removed from the cluster");
      }
      sender = far.number();
      channel = context.channel();
      authenticated.run();
      port.inbound.add(this);
      acknowledge();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    ByteBuf bytes = (ByteBuf) message;
    try {
      heard = true;
      boolean removed = port.transport.removed(sender);
      while (sender >= 0 && bytes.isReadable()) {
        read(bytes, removed);
      }
    } finally {
      bytes.release();
    }
  }

  private void read(ByteBuf bytes, boolean removed) throws ProtocolException {
    if (frame == null) {
      boolean whole = filled == 0 && bytes.isReadable(Integer.BYTES);
      length = whole ? bytes.readInt() : length << 8 | bytes.readUnsignedByte();
      if (whole || ++filled == Integer.BYTES) {
        if (length <= 0 || length > Frames.MAX_BYTES) {
          throw new ProtocolException("it sent a frame of " + length + " bytes");
        }
        frame = new byte[length];
        filled = 0;
      }
      return;
    }
    int count = Math.min(bytes.readableBytes(), length - filled);
    bytes.readBytes(frame, filled, count);
    filled += count;
    if (filled == length) {
      if (!removed || isHeartbeat(frame)) {
        port.received(sender, frame);
      }
      frame = null;
      filled = 0;
      length = 0;
    }
  }

  private static boolean isHeartbeat(byte[] frame) {
    return Frames.open(frame).u8() == Frames.Kind.HEARTBEAT.ordinal();
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    port.deliverOwn();
  }

  void tick() {
    if (channel != null && port.transport.removed(sender) && ++removedTicks > FAREWELL_TICKS) {
      channel.close();
    } else if (heard) {
      silentTicks = 0;
      if (++unacknowledgedTicks >= Link.ACKNOWLEDGE) {
        heard = false;
        unacknowledgedTicks = 0;
        acknowledge();
      }
    } else if (++silentTicks > 2 * Link.UNUSED && channel != null) {
      channel.close();
    }
  }

  private void acknowledge() {
    if (channel != null && channel.isWritable()) {
      channel.writeAndFlush(channel.alloc().directBuffer(1).writeByte(0));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    port.inbound.remove(this);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    boolean merelyBroken =
        cause instanceof IOException
            && !(cause instanceof ProtocolException || cause instanceof SSLException);
    if (!merelyBroken) {
      port.transport.turnAway(
          context.channel().remoteAddress(), String.valueOf(cause.getMessage()));
    }
    sender = -1;
    context.close();
  }
}
