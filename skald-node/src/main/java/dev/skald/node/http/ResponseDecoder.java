package dev.skald.node.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpMessage;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.util.List;

/**
 * Decodes a connection's HTTP/1.1 responses. A read that is just one response, with a common head
 * (see {@link HeadParser}), goes straight to the receiver. Netty decodes the others, and passes
 * them down the channel's pipeline.
 */
public final class ResponseDecoder extends HttpResponseDecoder {
  /** Takes the responses that bypass Netty. */
  public interface Receiver {
    /** Whether the open request is a HEAD, whose response has no body whatever it says. */
    boolean askedOnlyForHead();

    void take(WholeResponse response);

    /** All that the socket had has been read, by either path. */
    void readEnded();
  }

  private final HeadParser parser;
  private final Receiver receiver;

  /** Whether Netty has been given bytes beyond the end of its last good response. */
  private boolean nettyIsMidway;

  /** Whether a 101 has said that what follows is not HTTP. */
  private boolean switched;

  private boolean nettyHasRead;

  public ResponseDecoder(HttpDecoderConfig sizes, HeadParser parser, Receiver receiver) {
    super(sizes);
    this.parser = parser;
    this.receiver = receiver;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    ByteBuf in = (ByteBuf) message;
    WholeResponse response =
        nettyIsMidway || receiver.askedOnlyForHead() ? null : parser.response(in);
    if (response == null) {
      nettyHasRead = true;
      super.channelRead(context, in);
    } else {
      in.release();
      receiver.take(response);
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf in, List<Object> out)
      throws Exception {
    nettyIsMidway = true;
    super.decode(context, in, out);
    nettyIsMidway = switched || !HeadParser.mayFollow(in, out);
  }

  @Override
  protected boolean isSwitchingToNonHttp1Protocol(HttpResponse head) {
    switched = super.isSwitchingToNonHttp1Protocol(head);
    return switched;
  }

  @Override
  protected boolean isContentAlwaysEmpty(HttpMessage head) {
    return receiver.askedOnlyForHead() || super.isContentAlwaysEmpty(head);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) throws Exception {
    if (nettyHasRead) {
      nettyHasRead = false;
      super.channelReadComplete(context);
    }
    receiver.readEnded();
  }
}
