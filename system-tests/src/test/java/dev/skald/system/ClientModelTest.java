package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Exposed;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.api.View;
import dev.skald.client.AsyncClient;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import dev.skald.node.Skald;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The parts of the client that Tidewell has no use for, on an embedded node. */
@Timeout(120)
class ClientModelTest {
  record Tally(long total) {
    @Exposed
    record Add(long amount) implements Command<Tally, Long> {
      @Override
      public Reply<Tally, Long> apply(Tally tally, Turn<Tally> turn) {
        long total = Math.addExact(tally.total, amount);
        return turn.reply(new Tally(total), total);
      }
    }

    @Exposed
    record Peek() implements Query<Tally, Optional<Long>> {
      @Override
      public Optional<Long> read(Tally tally, View view) {
        return tally.total == 0 ? Optional.empty() : Optional.of(tally.total);
      }
    }
  }

  private static final Saga<Tally, Tally> APPROVAL =
      Saga.of(
          "approval",
          Tally.class,
          plan -> plan.awaitSignal("approve", Tally.class, Duration.ofMinutes(5)));

  private static final App APP = App.named("tallies").object("tally", new Tally(0)).saga(APPROVAL);

  private Skald node;
  private SkaldClient client;

  @BeforeEach
  void start(@TempDir Path dir) {
    node = Skald.embedded(APP, dir, 0);
    client = SkaldClient.connect(APP, List.of(node.uri()), node.token());
  }

  @AfterEach
  void stop() {
    client.close();
    node.close();
  }

  @Test
  void aPipelineStopsAtAHandlerThatThrowsAndItsQueriesSeeEarlierCalls() throws Refusal {
    assertThat(client.call(new Tally.Peek(), "a")).isEmpty();
    AsyncClient async = client.async();
    for (long round = 0; round < 20; round++) {
      var first = async.call(new Tally.Add(1), "a");
      var overflow = async.call(new Tally.Add(Long.MAX_VALUE), "a");
      var second = async.call(new Tally.Add(1), "a");
      boolean queuedBehind = !overflow.isDone();
      assertThat(statusOf(overflow)).isEqualTo(500);
      assertThat(statusOf(second)).isIn(queuedBehind ? List.of(429) : List.of(200, 429));
      if (second.isCompletedExceptionally()) {
        second = async.call(new Tally.Add(1), "a");
      }
      assertThat(async.call(new Tally.Peek(), "a").join()).contains(2 * round + 2);
      assertThat(List.of(first.join(), second.join()))
          .containsExactly(2 * round + 1, 2 * round + 2);
    }
  }

  private static int statusOf(CompletableFuture<?> call) {
    try {
      call.join();
      return 200;
    } catch (CompletionException failure) {
      return ((SkaldException) failure.getCause()).status();
    }
  }

  @Test
  void aSignalBecomesTheSagasResult() {
    assertThat(client.start(APPROVAL, "a", new Tally(0)).step()).contains("approve");
    var end = client.async().await(APPROVAL, "a", Duration.ofMinutes(1));
    client.signal(APPROVAL, "a", "approve", new Tally(7));
    assertThat(end.join().result(Tally.class)).isEqualTo(new Tally(7));
  }
}
