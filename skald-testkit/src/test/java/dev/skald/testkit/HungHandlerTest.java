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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The watchdog acts before the other replicas elect a leader, which would hang too. */
class HungHandlerTest {
  private static final AtomicInteger RUNS = new AtomicInteger();
  private static Runnable beforeTheHang = () -> {};

  public record Report() {
    @Exposed
    public record Order(long delayMillis) implements Event<Report> {
      @Override
      public Report apply(Report report, Turn<Report> turn) {
        turn.schedule("build", turn.now().plus(Duration.ofMillis(delayMillis)), new Build());
        return report;
      }
    }

    public record Build() implements Event<Report> {
      @Override
      public Report apply(Report report, Turn<Report> turn) {
        RUNS.incrementAndGet();
        beforeTheHang.run();
        Hang.thisTurn();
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

  /** The hangs begin at different moments between two heartbeats. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 1020, 1040, 1060, 1080})
  void storedWorkThatHangsIsQuarantinedWhereItFirstRuns(int delayMillis) {
    beforeTheHang = () -> {};

    assertQuarantinedAfterOneRun(delayMillis);
  }

  /** {@code System.exit} never returns, and its shutdown hook has the node retire. */
  @ParameterizedTest
  @ValueSource(ints = {1000, 1020, 1040, 1060, 1080})
  void aNodeThatStopsMeanwhileSavesTheQuarantineBeforeItHandsOver(int delayMillis) {
    List<Node> retired = new ArrayList<>();
    beforeTheHang =
        () -> {
          cluster.nodes().stream().filter(node -> node.host().leading() > 0).forEach(retired::add);
          retired.getLast().host().retire();
        };

    assertQuarantinedAfterOneRun(delayMillis);
    assertThat(retired.getFirst().host().leading()).isZero();
  }

  private void assertQuarantinedAfterOneRun(int delayMillis) {
    RUNS.set(0);
    cluster.time().runUntil(cluster::healthy, 60_000);
    byte[] order = Json.write(new Report.Order(delayMillis));
    cluster.ask(cluster.node(0), Request.invoke("report", "r", "order", order, ""));
    cluster.time().runFor(20_000);

    assertThat(RUNS).hasValue(1);
    Response stalled = cluster.ask(cluster.node(0), new Request.ListStalled(0, "", 10));
    assertThat(Json.tree(stalled.body()).findValuesAsString("what")).contains("handler");
  }
}
