package dev.skald.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.List;

/** For {@code bin/fuzz}: {@link RequestDecoder} finds just what Netty's decoder finds alone. */
public final class RequestFuzz {
  private RequestFuzz() {}

  public static void fuzzerTestOneInput(byte[] input) {
    compare(input);
  }

  /** Returns how many requests bypassed Netty. */
  static int compare(byte[] input) {
    Transcript netty = new Transcript(input);
    netty.read(new HttpRequestDecoder(RequestDecoder.sizes()));
    Transcript ours = new Transcript(input);
    ours.read(new RequestDecoder(new HeadParser(), ours));
    assertThat(ours.text.toString()).isEqualTo(netty.text.toString());
    return ours.bypassed;
  }

  private static final class Transcript extends SimpleChannelInboundHandler<HttpObject>
      implements RequestDecoder.Receiver {
    private final StringBuilder text = new StringBuilder();
    private final byte[] input;
    private int bypassed;

    Transcript(byte[] input) {
      this.input = input;
    }

    void read(ChannelHandler decoder) {
      EmbeddedChannel channel = new EmbeddedChannel(decoder, this);
      List<ByteBuf> reads = Http1Samples.reads(input);
      for (ByteBuf read : reads) {
        channel.writeInbound(read);
        text.append("<read>");
      }
      channel.finishAndReleaseAll();
      assertThat(reads).allMatch(read -> read.refCnt() == 0);
    }

    @Override
    public boolean isIdle() {
      return true;
    }

    @Override
    public void begin(RequestHead head) {
      bypassed++;
      note(head);
    }

    private void note(RequestHead head) {
      text.append('\n')
          .append(List.of(head.method().name(), head.target()))
          .append(head.length())
          .append(List.of(head.keepAlive(), head.oldVersion(), head.asksFirst()))
          .append(Http1Samples.describe(head.headers(), input));
    }

    @Override
    public void body(ByteBuf in, int length, boolean last) {
      text.append(in.toString(in.readerIndex(), length, ISO_8859_1)).append(last ? "<end>" : "");
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, HttpObject part) {
      if (part instanceof HttpRequest head) {
        note(RequestHead.of(head));
      }
      if (part instanceof HttpContent content) {
        body(content.content(), content.content().readableBytes(), part instanceof LastHttpContent);
      }
      if (part.decoderResult().isFailure()) {
        text.append(part.decoderResult().cause().getClass());
      }
    }
  }
}
