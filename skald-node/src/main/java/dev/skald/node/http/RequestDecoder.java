package dev.skald.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/**
 * Decodes a connection's HTTP/1.1 requests. One with a common head (see {@link HeadParser}) that
 * need not wait for another goes straight to the receiver. Netty decodes the others, and passes
 * them down the channel's pipeline.
 */
final class RequestDecoder extends HttpRequestDecoder {
  /** Takes the requests that bypass Netty. */
  interface Receiver {
    /** Whether a request could begin at once. */
    boolean isIdle();

    void begin(RequestHead head);

    /** Is shown the next {@code length} bytes of {@code in}, at least once for each request. */
    void body(ByteBuf in, int length, boolean last);
  }

  private final HeadParser parser;
  private final Receiver receiver;

  /** What has yet to come of the body of a request that has bypassed Netty. */
  private int bodyLeft;

  /** Whether Netty has been given bytes beyond the end of its last good request. */
  private boolean nettyIsMidway;

  private boolean nettyHasRead;

  RequestDecoder(HeadParser parser, Receiver receiver) {
    super(sizes());
    this.parser = parser;
    this.receiver = receiver;
  }

  static HttpDecoderConfig sizes() {
    return new HttpDecoderConfig()
        .setMaxInitialLineLength(ProtocolDetector.MAX_HEAD)
        .setMaxHeaderSize(ProtocolDetector.MAX_HEAD)
        .setMaxChunkSize(64 << 10);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    ByteBuf in = (ByteBuf) message;
    try {
      if (bodyLeft > 0 || (!nettyIsMidway && receiver.isIdle() && begin(in))) {
        int length = Math.min(bodyLeft, in.readableBytes());
        bodyLeft -= length;
        receiver.body(in, length, bodyLeft == 0);
        in.skipBytes(length);
      }
      if (in.isReadable()) {
        nettyHasRead = true;
        super.channelRead(context, in.retain());
      }
    } finally {
      in.release();
    }
  }

  private boolean begin(ByteBuf in) {
    RequestHead head = parser.request(in);
    if (head != null) {
      bodyLeft = (int) head.length();
      receiver.begin(head);
    }
    return head != null;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    nettyIsMidway = true;
    super.decode(context, in, out);
    nettyIsMidway = !HeadParser.mayFollow(in, out);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (nettyHasRead) {
      nettyHasRead = false;
      super.channelReadComplete(context);
    }
  }
}
