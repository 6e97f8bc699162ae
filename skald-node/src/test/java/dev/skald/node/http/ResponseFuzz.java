package dev.skald.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import java.util.List;

/** For {@code bin/fuzz}: {@link ResponseDecoder} finds just what Netty's decoder finds alone. */
public final class ResponseFuzz {
  private ResponseFuzz() {}

  public static void fuzzerTestOneInput(byte[] input) {
    compare(input);
  }

  /** Returns how many responses bypassed Netty. */
  static int compare(byte[] input) {
    Transcript netty = new Transcript(input);
    netty.read(new HttpResponseDecoder());
    Transcript ours = new Transcript(input);
    ours.read(new ResponseDecoder(new HttpDecoderConfig(), new HeadParser(), ours));
    assertThat(ours.text.toString()).isEqualTo(netty.text.toString());
    return ours.bypassed;
  }

  private static final class Transcript extends SimpleChannelInboundHandler<FullHttpResponse>
      implements ResponseDecoder.Receiver {
    private final StringBuilder text = new StringBuilder();
    private final byte[] input;
    private int bypassed;

    Transcript(byte[] input) {
      this.input = input;
    }

    void read(ChannelHandler decoder) {
      EmbeddedChannel channel =
          new EmbeddedChannel(decoder, new HttpObjectAggregator(1 << 20), this);
      for (ByteBuf read : Http1Samples.reads(input)) {
        if (channel.isOpen()) {
          channel.writeInbound(read);
          text.append("<read>");
        }
      }
      channel.finishAndReleaseAll();
    }

    @Override
    public boolean askedOnlyForHead() {
      return false;
    }

    @Override
    public void take(WholeResponse response) {
      bypassed++;
      note(response);
    }

    @Override
    public void readEnded() {}

    private void note(WholeResponse response) {
      text.append('\n')
          .append(List.of(response.status(), response.keepAlive()))
          .append(Http1Samples.describe(response.headers(), input))
          .append(new String(response.body(), ISO_8859_1));
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
      note(WholeResponse.of(response));
      if (response.decoderResult().isFailure()) {
        exceptionCaught(context, response.decoderResult().cause());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      text.append(cause.getClass());
    }
  }
}
