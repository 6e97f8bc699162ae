package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** After an outage, a signal can reach a saga before its overdue timer does. */
class OverdueSignalTest {
  /** Long ids make the timers fill more than one batch. */
  private static final String PADDING = "-".repeat(200);

  private final Cluster cluster =
      new Cluster(
          App.named("shop")
              .saga(
                  Saga.of(
                      "order",
                      Integer.class,
                      plan -> plan.awaitSignal("paid", Integer.class, Duration.ofSeconds(30)))),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  @Test
  void aSagaThatIsPastItsDeadlineTakesNone() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    for (String batch : List.of("a", "b", "c", "d", "e", "f", "g", "o")) {
      assertThat(askEach(i -> Request.start("order", batch + i + PADDING, Json.write(i), 0)))
          .containsOnly(202);
    }
    cluster.node(0).pause();
    cluster.time().runFor(120_000);
    cluster.time().afterMillis(100, cluster.node(0)::resume);

    assertThat(askEach(i -> Request.signal("order", "o" + i + PADDING, "paid", Json.write(i))))
        .containsOnly(409);
  }

  private List<Integer> askEach(IntFunction<Request> request) {
    List<Response> answers = new ArrayList<>();
    cluster.node(0).submit(IntStream.range(0, 1000).mapToObj(request).toList(), answers::addAll);
    cluster.time().runUntil(() -> !answers.isEmpty(), 60_000);
    return answers.stream().map(Response::status).distinct().toList();
  }
}
