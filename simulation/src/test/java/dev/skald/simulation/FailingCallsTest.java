package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.simulation.PrintShop.Kind;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.util.HashSet;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One action's failing calls hold up no other action of the same service. */
class FailingCallsTest {
  private static final int STAPLED = 700;

  private final PrintShop shop = new PrintShop(1, UnaryOperator.identity());
  private final Set<String> stapled = new HashSet<>();
  private boolean jammed = true;
  private int prints;

  @ParameterizedTest
  @ValueSource(longs = {1, 60_000})
  void aCallThatFailsThreeTimesIsRepeatedOnTime(long millisToFail) {
    jam(millisToFail);
    shop.submit("healthy", Kind.PRINT);
    shop.time.runFor(2000);
    assertThat(prints).isEqualTo(4);
  }

  @Test
  void waitingCallsAreFoundAfterARestartAndASplit() {
    jam(1);
    shop.cluster.nodes().forEach(Node::crash);
    shop.cluster.nodes().forEach(Node::start);
    shop.time.runFor(10_000);
    new Reshaper(shop.cluster).split(shop.cluster.topology().shardOf(0));
    shop.time.runFor(10_000);
    assertThat(shop.cluster.leaders()).hasSize(2);
    jammed = false;
    shop.time.runFor(60_000);
    assertThat(stapled).hasSize(STAPLED);
  }

  @Test
  void aCallIsRepeatedOnTimeThoughOthersOfItsActionKeepFailing() {
    shop.serve(
        request -> {
          boolean sound = new String(new FakeRequest(request).body(), UTF_8).contains("healthy");
          return shop.answerAfter(1, sound && ++prints > 3 ? 200 : 500);
        });
    IntStream.range(0, STAPLED).forEach(job -> shop.submit("job" + job, Kind.PRINT));
    shop.time.runFor(100_000);

    shop.submit("healthy", Kind.PRINT);
    shop.time.runFor(2000);

    assertThat(prints).isEqualTo(4);
  }

  private void jam(long millisToFail) {
    shop.serve(
        request -> {
          if (request.uri().getPath().equals("/Print")) {
            return shop.answerAfter(1, ++prints <= 3 ? 500 : 200);
          }
          if (jammed) {
            return shop.answerAfter(millisToFail, 500);
          }
          stapled.add(request.headers().toString());
          return shop.answerAfter(1, 200);
        });
    IntStream.range(0, STAPLED).forEach(job -> shop.submit("job" + job, Kind.STAPLE));
    shop.time.runFor(100_000);
  }
}
