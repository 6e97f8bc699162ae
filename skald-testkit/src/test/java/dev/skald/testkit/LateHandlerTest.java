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
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A handler that returns soon after its time-out is retried, whoever leads by then. */
class LateHandlerTest {
  private static final AtomicInteger LATE_RUNS = new AtomicInteger();

  public record Report() {
    @Exposed
    public record Order(boolean returns) implements Event<Report> {
      @Override
      public Report apply(Report report, Turn<Report> turn) {
        turn.send(new Build(returns), returns ? "late" : "hung");
        return report;
      }
    }

    public record Build(boolean returns) implements Event<Report> {
      @Override
      public Report apply(Report report, Turn<Report> turn) {
        if (returns) {
          LATE_RUNS.incrementAndGet();
          Hang.returnLate();
        } else {
          Hang.thisTurn();
        }
        return report;
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("reports").object("report", new Report()),
          new Layout(3, 1, 1, Settings.DEFAULT),
          1,
          null);

  /**
   * It is quarantined after 600 ms, and returns after 1,200. Each node on which it is late grants
   * it one retry.
   */
  @ParameterizedTest
  @CsvSource({"700, 3", "1000, 3", "10000, 2"})
  void besideTheLoopAndThroughAHandOver(int handOverMillis, int runs) {
    LATE_RUNS.set(0);
    cluster.time().runUntil(cluster::healthy, 60_000);
    Node leader = cluster.node(cluster.leaders().get(0).leader());
    order(false); // A handler that has hung is kept off the loop.
    cluster.time().runFor(3000);

    order(true);
    assertThat(cluster.time().runUntil(() -> LATE_RUNS.get() == 1, 1000)).isTrue();
    cluster.time().runFor(handOverMillis);
    leader.host().retire();
    cluster.time().runFor(20_000);

    assertThat(LATE_RUNS).hasValue(runs);
    Response stalled = cluster.ask(cluster.node(0), new Request.ListStalled(0, "", 10));
    assertThat(Json.tree(stalled.body()).findValuesAsString("what"))
        .filteredOn("handler"::equals)
        .hasSize(2);
  }

  private void order(boolean returns) {
    byte[] order = Json.write(new Report.Order(returns));
    cluster.ask(cluster.node(0), Request.invoke("report", "r", "order", order, ""));
  }
}
