package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Delay;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JVM collects its whole heap before it refuses memory, which can outlast an election. */
class OutOfMemoryTest {
  private static final AtomicInteger RUNS = new AtomicInteger();
  private static Runnable collection = () -> {};

  public record Report() {
    @Exposed
    public record Order() implements Event<Report> {
      @Override
      public Report apply(Report report, Turn<Report> turn) {
        turn.schedule("build", turn.now().plus(Duration.ofSeconds(1)), new Build());
        return report;
      }
    }

    public record Build() implements Event<Report> {
      @Override
      public Report apply(Report report, Turn<Report> turn) {
        if (turn.key().equals("slow")) {
          Delay.thisTurn(50_000);
          return report;
        }
        RUNS.incrementAndGet();
        collection.run();
        Delay.thisTurn(2_200_000);
        throw new OutOfMemoryError("Java heap space");
      }
    }
  }

  /** A handler that has been slow on a node runs beside the loop there. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10})
  void storedWorkThatAsksForTooMuchRunsAtMostOnceOnEachReplica(int slowRuns) {
    RUNS.set(0);
    App app = App.named("reports").object("report", new Report());
    Cluster cluster = new Cluster(app, new Layout(3, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    collection =
        () ->
            cluster.nodes().stream()
                .filter(node -> node.host().leading() > 0)
                .forEach(node -> pause(cluster, node));
    for (int i = 0; i < slowRuns; i++) {
      order(cluster, "slow");
    }
    order(cluster, "huge");

    cluster.time().runFor(40_000);

    assertThat(RUNS).as("more than one shows that the leader changed").hasValueBetween(2, 3);
    Response stalled = cluster.ask(cluster.node(0), new Request.ListStalled(0, "", 10));
    assertThat(Json.tree(stalled.body()).findValuesAsString("what")).contains("handler");
  }

  private static void order(Cluster cluster, String key) {
    cluster.ask(
        cluster.node(0),
        Request.invoke("report", key, "order", Json.write(new Report.Order()), ""));
    cluster.time().runFor(1500);
  }

  private static void pause(Cluster cluster, Node node) {
    cluster.time().afterMillis(1, node::pause);
    cluster.time().afterMillis(2000, node::resume);
  }
}
