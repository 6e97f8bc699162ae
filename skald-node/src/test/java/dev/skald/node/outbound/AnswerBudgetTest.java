package dev.skald.node.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class AnswerBudgetTest {
  private final AnswerBudget budget = new AnswerBudget(1_000_000);

  @Test
  void onceItIsFullOnlySmallAnswersAndEachServicesOldestAreRead() {
    EmbeddedChannel oldest = receiving("files", 600_000);
    EmbeddedChannel second = receiving("files", 600_000);
    EmbeddedChannel third = receiving("files", 20_000);

    assertThat(reads(oldest)).isTrue();
    assertThat(reads(second)).isFalse();
    assertThat(reads(receiving("files", 1000))).isTrue();
    assertThat(reads(receiving("pay", 20_000))).isTrue();

    oldest.writeInbound(LastHttpContent.EMPTY_LAST_CONTENT);
    assertThat(reads(second)).isTrue();
    assertThat(reads(third)).isFalse();
  }

  @Test
  void aClosedConnectionGivesBackWhatItHeld() {
    receiving("files", 20_000);
    EmbeddedChannel timedOut = receiving("files", 600_000);
    EmbeddedChannel waiting = receiving("files", 20_000);
    assertThat(reads(waiting)).isFalse();

    timedOut.close();

    assertThat(reads(waiting)).isTrue();
  }

  @Test
  void anAnswerKeepsItsTurnOnlyWhileItArrivesQuickly() {
    EmbeddedChannel oldest = receiving("files", 20_000);
    EmbeddedChannel second = receiving("files", 600_000);
    EmbeddedChannel third = receiving("files", 20_000);

    oldest.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[100_000])));
    passATurn(second);
    assertThat(reads(second)).isFalse();

    oldest.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[4000])));
    passATurn(second);
    assertThat(reads(second)).isTrue();
    assertThat(reads(third)).isFalse();
  }

  private static void passATurn(EmbeddedChannel firstToWait) {
    firstToWait.advanceTimeBy(200, TimeUnit.MILLISECONDS);
    firstToWait.runScheduledPendingTasks();
  }

  private EmbeddedChannel receiving(String service, int bytes) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.freezeTime();
    channel.pipeline().addLast(budget.meter(channel, service));
    channel.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[bytes])));
    return channel;
  }

  private static boolean reads(EmbeddedChannel channel) {
    return channel.config().isAutoRead();
  }
}
