package dev.skald.node.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http2.Http2FrameCodecBuilder;
import io.netty.handler.codec.http2.Http2MultiplexHandler;
import io.netty.handler.codec.http2.Http2StreamChannelBootstrap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class AnswerBudgetTest {
  private static final int LIMIT = 30_000_000;
  private static final int READ = 64 << 10;
  private static final int AT_ONCE = 1_000_000_000;
  private static final byte[] BYTES = new byte[READ];

  private long millis;
  private long peak;
  private boolean declared = true;
  private final AnswerBudget budget = new AnswerBudget(LIMIT, () -> millis * 1_000_000);
  private final List<Answer> open = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void slowAnswersStayWithinTheBudgetAndAllEnd(boolean declared) {
    this.declared = declared;
    begin(200, "files", 3_900_000, 100_000);

    run(120);

    assertThat(peak).isLessThan(LIMIT + 3 * 3_900_000 + 200 * READ);
    assertThat(open).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void quickAnswersPassManySlowOnes(boolean declared) {
    this.declared = declared;
    begin(80, "files", 2_000_000, 40_000);
    run(11);

    List<Answer> small = begin(20, "files", 200_000, AT_ONCE);
    run(1);
    assertThat(open).doesNotContainAnyElementsOf(small);

    List<Answer> large = begin(30, "files", 2_000_000, AT_ONCE);
    run(5);
    assertThat(open).doesNotContainAnyElementsOf(large);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void answersThatFillTheBudgetDoNotWaitForAFewSlowerOnes(boolean declared) {
    this.declared = declared;
    List<Answer> slow = begin(5, "files", 2_000_000, 20_000);
    run(2);

    begin(30, "files", 2_000_000, 1_000_000);
    run(8);

    assertThat(open).isEqualTo(slow);
  }

  /** The first answers are a little ahead, so the passes go to them. */
  @ParameterizedTest
  @CsvSource({
    "true, 60, 1, 0.9, 0",
    "false, 60, 1, 0.9, 0",
    "true, 60, 2, 0.9, 0",
    "true, 400, 1, 0.9, 0",
    "true, 400, 2, 0.5, 0",
    "true, 60, 2, 0.9, 20000",
    "true, 60, 1, 0.3, 200000",
    "false, 400, 1, 0.3, 200000"
  })
  void quickAnswersDoNotWaitForOnesThatStallOrSlowDown(
      boolean declared, int count, int troubled, double share, int laterBytesASecond) {
    this.declared = declared;
    List<Answer> slowed = begin(troubled, "files", 3_900_000, 8_000_000);
    slowed.forEach(answer -> answer.changePace(share, laterBytesASecond));
    run(0.1);
    begin(count, "files", 3_900_000, 8_000_000);

    run(5);

    assertThat(open).isEqualTo(slowed);
    assertThat(peak).isLessThan(LIMIT + 3 * 3_900_000 + count * READ);
  }

  @Test
  @ExpectedToFail("A service has three passes, and each is kept until its answer ends")
  void quickAnswersDoNotWaitForThreeThatStallTogether() {
    quickAnswersDoNotWaitForOnesThatStallOrSlowDown(true, 60, 3, 0.9, 0);
  }

  @Test
  void answersThatAllStallStayWithinTheBudget() {
    begin(200, "files", 3_900_000, 8_000_000).forEach(answer -> answer.changePace(0.9, 0));

    run(60);

    assertThat(peak).isLessThan(LIMIT + 3 * 3_900_000 + 200 * READ);
  }

  @Test
  void shortAnswersAndOtherServicesPassWhenSlowOnesHoldEverything() {
    List<Answer> slow = begin(600, "files", 3_900_000, 100_000);
    run(5);

    begin(5, "files", 1000, AT_ONCE);
    begin(5, "files", 200_000, AT_ONCE);
    begin(2, "pay", 3_900_000, AT_ONCE);
    run(3);

    assertThat(open).isEqualTo(slow);
  }

  @Test
  void http2AnswersDoNotFailForWhatOthersHold() {
    begin(600, "files", 3_900_000, 100_000);
    run(5);
    assertThat(peak).isGreaterThan(LIMIT);
    var connection =
        new EmbeddedChannel(
            Http2FrameCodecBuilder.forClient().build(),
            new Http2MultiplexHandler(new ChannelInboundHandlerAdapter()));
    List<Throwable> failures = new ArrayList<>();

    for (int i = 0; i < 10; i++) {
      var opening = new Http2StreamChannelBootstrap(connection).open();
      connection.runPendingTasks();
      Channel stream = opening.getNow();
      stream
          .pipeline()
          .addLast(
              budget.meter(stream, "pay"),
              new ChannelInboundHandlerAdapter() {
                @Override
                public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                  failures.add(cause);
                }
              })
          .fireChannelRead(new DefaultHttpContent(Unpooled.wrappedBuffer(BYTES)));
    }

    assertThat(failures).isEmpty();
  }

  @Test
  void aClosedConnectionGivesBackWhatItHeld() {
    List<Answer> timedOut = begin(20, "files", 3_900_000, 100_000);
    Answer waiting = begin(1, "files", 3_900_000, 100_000).getFirst();
    run(3);
    assertThat(waiting.channel.config().isAutoRead()).isFalse();

    timedOut.forEach(answer -> answer.channel.close());

    assertThat(waiting.channel.config().isAutoRead()).isTrue();
  }

  private List<Answer> begin(int count, String service, int length, int bytesASecond) {
    List<Answer> begun =
        Stream.generate(() -> new Answer(service, length, bytesASecond)).limit(count).toList();
    open.addAll(begun);
    return begun;
  }

  private void run(double seconds) {
    for (int step = 0; step < seconds * 10; step++) {
      millis += 100;
      for (Answer answer : open) {
        answer.channel.advanceTimeBy(100, TimeUnit.MILLISECONDS);
        answer.channel.runScheduledPendingTasks();
      }
      for (boolean more = true; more; ) {
        more = false;
        for (Answer answer : List.copyOf(open)) {
          more |= answer.read();
        }
        peak = Math.max(peak, open.stream().mapToLong(answer -> answer.received).sum());
      }
    }
  }

  /** What is not read piles up in its socket. */
  private final class Answer {
    final EmbeddedChannel channel = new EmbeddedChannel();
    final long beganAt = millis;
    final int length;
    final int bytesASecond;
    int received;
    long changeAfterMillis = Long.MAX_VALUE;
    int laterBytesASecond;

    Answer(String service, int length, int bytesASecond) {
      this.length = length;
      this.bytesASecond = bytesASecond;
      channel.freezeTime();
      channel.pipeline().addLast(budget.meter(channel, service));
      var head = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
      if (declared) {
        HttpUtil.setContentLength(head, length);
      }
      channel.writeInbound(head);
    }

    void changePace(double afterShare, int laterBytesASecond) {
      changeAfterMillis = (long) (afterShare * length * 1000 / bytesASecond);
      this.laterBytesASecond = laterBytesASecond;
    }

    boolean read() {
      long early = Math.min(millis - beganAt, changeAfterMillis);
      long late = millis - beganAt - early;
      long sent = Math.min(length, (early * bytesASecond + late * laterBytesASecond) / 1000);
      int bytes = (int) Math.min(READ, sent - received);
      if (bytes == 0 || !channel.config().isAutoRead()) {
        return false;
      }
      received += bytes;
      channel.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(BYTES, 0, bytes)));
      if (received == length) {
        channel.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT);
        open.remove(this);
      }
      return true;
    }
  }
}
