package dev.skald.node.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.HttpContent;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AnswerBudgetTest {
  private static final int MEMORY = 1_000_000;
  private static final int DISK = 40_000_000;
  private static final int PART = 25_000;
  private static final int PARTS = 16;
  private static final byte[] BYTES = new byte[5_000_000];

  static {
    new SplittableRandom(1).nextBytes(BYTES);
  }

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final Path folder;
  private final AnswerBudget budget;
  private final List<Answer> whole = new ArrayList<>();
  private final List<Throwable> failures = new ArrayList<>();
  private final List<Runnable> untaken = new ArrayList<>();
  private boolean takesAtOnce = true;
  private int begun;

  AnswerBudgetTest(@TempDir Path folder) {
    this.folder = folder;
    clock.freezeTime();
    budget = new AnswerBudget(MEMORY, new SpillFile(folder, DISK), clock.eventLoop());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3, 20})
  void quickAnswersDoNotWaitForThoseThatStall(int count) {
    List<Answer> stalled = begin(count);
    deliver(stalled, PARTS - 1);

    List<Answer> quick = begin(60);
    deliver(quick, PARTS);
    end(quick);
    assertThat(whole).isEqualTo(quick);

    deliver(stalled, 1);
    end(stalled);
    assertThat(whole).hasSize(60 + count);
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void answersThatAllStallStayWithinTheBudget() {
    List<Answer> stalled = begin(60);
    deliver(stalled, PARTS);

    assertThat(stalled.stream().mapToInt(answer -> answer.start.readableBytes()).sum())
        .isLessThanOrEqualTo(MEMORY + 60 * PART);
    end(stalled);
    assertThat(whole).isEqualTo(stalled);
  }

  @Test
  void answersThatEndTogetherAreLoadedOneAtATime() {
    List<Answer> answers = begin(10);
    deliver(answers, PARTS);
    answers.forEach(Answer::end);

    for (int loaded = 0; loaded <= 10; loaded++) {
      assertThat(whole).hasSize(loaded);
      passAMillisecond();
    }
  }

  @Test
  void answersThatAnotherLoopHasYetToTakeStayWithinTheBudget() {
    takesAtOnce = false;
    List<Answer> answers = begin(10);
    deliver(answers, PARTS);
    answers.forEach(Answer::end);
    answers.forEach(each -> passAMillisecond());
    assertThat(whole).hasSize(Math.ceilDiv(MEMORY, PARTS * PART));

    takesAtOnce = true;
    untaken.forEach(Runnable::run);
    answers.forEach(each -> passAMillisecond());
    assertThat(whole).isEqualTo(answers);
  }

  @Test
  void aRoundReadsOnlyAFewOfTheAnswersThatSpill() {
    List<Answer> answers = begin(64);
    deliver(answers, 1);
    answers.forEach(Answer::receivePart);

    for (int round = 0; round <= 4; round++) {
      assertThat(answers).filteredOn(Answer::isRead).hasSize(16 * round);
      passAMillisecond();
    }
    end(answers);
  }

  @Test
  void answersThatEndOrAreCutOffGiveBackTheirMemoryAndDisk() {
    for (int round = 0; round < 4; round++) {
      List<Answer> answers = begin(80);
      deliver(answers, PARTS);
      answers.subList(0, 40).forEach(answer -> answer.channel.close());
      end(answers.subList(40, 80));
    }
    List<Answer> last = begin(1);
    deliver(last, MEMORY / PART);

    assertThat(failures).isEmpty();
    assertThat(last.getFirst().start.readableBytes())
        .isEqualTo(last.getFirst().to - last.getFirst().from);
  }

  @Test
  void beyondTheLimitOnDiskLargeAnswersFailAndSmallOnesPass() {
    List<Answer> large = begin(120);
    deliver(large, PARTS);
    List<Answer> small = begin(5);
    deliver(small, 1);
    end(small);

    assertThat(failures).isNotEmpty().hasOnlyElementsOfType(IOException.class);
    assertThat(whole).isEqualTo(small);
    large.forEach(answer -> answer.channel.close());
  }

  @Test
  void nothingFollowsAPartThatCouldNotBeWritten() throws IOException {
    List<Answer> answers = begin(1);
    Files.delete(folder);
    deliver(answers, MEMORY / PART + 1);
    Files.createDirectory(folder);
    deliver(answers, 1);

    assertThat(failures).singleElement().isInstanceOf(IOException.class);
    assertThat(answers.getFirst().partsSeen).isEqualTo(MEMORY / PART);
  }

  @Test
  void aSpilledAnswerMayBeNoLongerThanAnyOther() {
    List<Answer> answers = begin(1);
    deliver(answers, ResponseReader.MAX_RESPONSE / PART + 1);

    assertThat(failures).singleElement().isInstanceOf(TooLongFrameException.class);
    answers.getFirst().channel.close();
  }

  private List<Answer> begin(int count) {
    return Stream.generate(Answer::new).limit(count).toList();
  }

  private void deliver(List<Answer> answers, int parts) {
    for (int i = 0; i < parts; i++) {
      answers.forEach(Answer::receivePart);
      while (!answers.stream().allMatch(Answer::isRead)) {
        passAMillisecond();
      }
    }
  }

  private void end(List<Answer> answers) {
    for (Answer answer : answers) {
      answer.end();
      passAMillisecond();
    }
  }

  private void passAMillisecond() {
    clock.advanceTimeBy(1, TimeUnit.MILLISECONDS);
    clock.runScheduledPendingTasks();
  }

  /** Each has other bytes. It gathers what the meter passes on. */
  private final class Answer extends ChannelInboundHandlerAdapter {
    final AnswerBudget.Meter meter = budget.newMeter();
    final EmbeddedChannel channel = new EmbeddedChannel(meter, this);
    final ByteBuf start = Unpooled.buffer();
    final int from = begun++;
    int to = from;
    int partsSeen;

    boolean isRead() {
      return channel.config().isAutoRead();
    }

    void receivePart() {
      channel.writeInbound(new DefaultHttpContent(Unpooled.wrappedBuffer(BYTES, to, PART)));
      to += PART;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object part) {
      partsSeen++;
      start.writeBytes(((HttpContent) part).content());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      failures.add(cause);
    }

    void end() {
      meter.share.end(
          ByteBufUtil.getBytes(start),
          (body, taken) -> {
            check(body);
            untaken.add(taken);
            if (takesAtOnce) {
              untaken.removeLast().run();
            }
          },
          failures::add);
    }

    private void check(byte[] body) {
      if (Arrays.equals(body, 0, body.length, BYTES, from, to)) {
        whole.add(this);
      }
    }
  }
}
