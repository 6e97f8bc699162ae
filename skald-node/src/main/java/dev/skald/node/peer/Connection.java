package dev.skald.node.peer;

import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.net.ProtocolException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Either end of a connection between two nodes. Each sends frames, after their length in four
 * bytes, and its first frame names the run of its process. An end that reads frames and has none to
 * send acknowledges them now and then, so any bytes at all mean "I hear you".
 */
abstract class Connection extends ChannelInboundHandlerAdapter {
  // In place of a length.
  private static final int ACKNOWLEDGEMENT = 0;
  private static final int END = -1;

  /** For this long, a removed node's heartbeats still pass, so that the reply can tell it so. */
  private static final int FAREWELL_TICKS = 3000 / Transport.TICK_MILLIS;

  /**
   * Netty's default of 64 KiB is first passed in a surge, and the JVM then discards the compiled
   * code of every socket's writes.
   */
  private static final WriteBufferWaterMark UNSENT = new WriteBufferWaterMark(1 << 20, 2 << 20);

  final LoopTransport port;
  final Transport transport;

  /** The link that writes to it or waits for it, if any. */
  @Nullable Link link;

  @Nullable Channel channel;

  /** The far end's {@link Transport#run}, or 0 until it has said. */
  long run;

  boolean closed;

  private int peer = -1;
  private boolean owesAnswer;
  private int silentTicks;
  private int unansweredTicks;
  private int removedTicks;
  private int length;
  private int filled;
  private byte @Nullable [] frame;

  Connection(LoopTransport port) {
    this.port = port;
    transport = port.transport;
  }

  /** The far end has shown that node's certificate. */
  final void authenticated(int node) {
    peer = node;
    Objects.requireNonNull(channel).config().setWriteBufferWaterMark(UNSENT);
    port.connections.add(this);
    transport.counters.connections().increment();
  }

  /** The far node, or -1 until it is {@link #authenticated}. */
  final int peer() {
    return peer;
  }

  final void introduce() {
    write(List.of(buffer().writeInt(Long.BYTES).writeLong(transport.run)));
  }

  /** Bytes have come, and {@link #run} is known. */
  void heard() {
    if (link != null) {
      link.heard(this);
    }
  }

  final ChannelFuture write(List<ByteBuf> chunks) {
    owesAnswer = false;
    unansweredTicks = 0;
    Channel open = Objects.requireNonNull(channel);
    for (int i = 0; i < chunks.size() - 1; i++) {
      open.write(chunks.get(i));
    }
    return open.writeAndFlush(chunks.getLast());
  }

  private ByteBuf buffer() {
    return Objects.requireNonNull(channel).alloc().directBuffer(Integer.BYTES + Long.BYTES);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message)
      throws ProtocolException {
    ByteBuf bytes = (ByteBuf) message;
    try {
      boolean removed = transport.removed(peer);
      while (peer >= 0 && !closed && bytes.isReadable()) {
        if (frame == null) {
          readLength(bytes);
        } else {
          readInto(frame, bytes, removed);
        }
      }
    } finally {
      bytes.release();
    }
    silentTicks = 0;
    if (run != 0 && !closed) {
      heard();
    }
  }

  private void readLength(ByteBuf bytes) throws ProtocolException {
    boolean whole = filled == 0 && bytes.isReadable(Integer.BYTES);
    length = whole ? bytes.readInt() : length << 8 | bytes.readUnsignedByte();
    if (!whole && ++filled < Integer.BYTES) {
      return;
    }
    filled = 0;
    if (length == END) {
      fail("it ended the connection");
    } else if (length < 0 || length > Frames.MAX_BYTES || (run == 0 && length != Long.BYTES)) {
      throw new ProtocolException("it sent a frame of " + length + " bytes");
    } else if (length != ACKNOWLEDGEMENT) {
      frame = new byte[length];
    }
  }

  private void readInto(byte[] partial, ByteBuf bytes, boolean removed) {
    owesAnswer = true;
    int count = Math.min(bytes.readableBytes(), length - filled);
    bytes.readBytes(partial, filled, count);
    filled += count;
    if (filled < length) {
      return;
    }
    frame = null;
    filled = 0;
    if (run == 0) {
      run = Bytes.getLong(partial, 0);
    } else if (!removed || passesFromRemoved(partial)) {
      port.received(peer, partial);
    }
  }

  /** A bundle's frames are judged one by one, where they end up. */
  static boolean passesFromRemoved(byte[] frame) {
    int kind = Frames.open(frame).u8();
    return kind == Frames.Kind.HEARTBEAT.ordinal() || kind == Frames.Kind.BUNDLE.ordinal();
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    port.deliverOwn();
  }

  final void tick() {
    if (transport.removed(peer) && ++removedTicks > FAREWELL_TICKS) {
      fail("it has been removed");
    } else if (++silentTicks > 2 * Link.UNUSED) {
      fail("it does not answer");
    } else if (owesAnswer
        && ++unansweredTicks >= Link.ACKNOWLEDGE
        && Objects.requireNonNull(channel).isWritable()) {
      write(List.of(buffer().writeInt(ACKNOWLEDGEMENT)));
    }
  }

  /** Has the far end close it, once that has read all that was written. */
  final void end() {
    link = null;
    write(List.of(buffer().writeInt(END)));
  }

  /** Closes at once, and discards what the kernel has not sent. */
  void close() {
    closed = true;
    if (port.connections.remove(this)) {
      transport.counters.connections().decrement();
    }
    if (channel != null && channel.isOpen()) {
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      channel.unsafe().close(channel.voidPromise()); // TLS would wait to say goodbye.
    }
  }

  /** Closes it, and tells its link. */
  final void fail(String reason) {
    if (!closed) {
      close();
      if (link != null) {
        link.broke(this, reason);
      }
    }
  }

  /** Without the name of the system call that Netty puts first. */
  static String describe(Throwable cause) {
    return String.valueOf(cause.getMessage()).replaceFirst("^\\w+\\(\\.\\.\\)[^:]*: ", "");
  }
}
