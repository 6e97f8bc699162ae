package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.core.directory.Overview;
import dev.skald.core.port.Growth;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.simulation.load.SpreadLoad;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;

/** What the directory does with routers. */
class RouterRoleTest {
  private static final int CHECKOUTS = 60;

  @Test
  void routersGetNoReplicaAsNodesComeAndDie() {
    play(
        3,
        2,
        (stage, operator) -> {
          SpreadLoad load = drive(stage);
          add(stage, operator, true);
          add(stage, operator, false);
          assertThat(settled(operator).nodes())
              .extracting(node -> node.replicas() > 0)
              .containsExactly(true, true, true, false, false, false, true);
          stage.time.runFor(10_000);
          assertThat(load.audit()).isEqualTo(CHECKOUTS);

          stage.cluster.node(1).losePower();
          stage.await(() -> stage.cluster.topology().shardsOn(1).isEmpty());

          assertThat(settled(operator).nodes())
              .allMatch(node -> node.replicas() == (node.router() || node.id() == 1 ? 0 : 6));
          assertThat(routersKnownTo(stage.cluster.node(6))).containsExactly(3, 4, 5);
        });
  }

  @Test
  void routersDoNotStandInForTheThirdNode() {
    play(
        3,
        2,
        (stage, operator) -> {
          settled(operator);
          assertThat(ask(stage, "drain", "n0", "").status()).isEqualTo(409);
          assertThat(ask(stage, "remove", "n0", "").status()).isEqualTo(409);
        });
  }

  @Test
  void everyRouterCanBeDrainedAndRemovedUnderLoad() {
    play(
        3,
        2,
        (stage, operator) -> {
          SpreadLoad load = drive(stage);
          Node host = stage.cluster.node(0);
          assertThat(ask(stage, "drain", "n3", "").status()).isEqualTo(200);
          stage.await(() -> routersKnownTo(host).equals(List.of(4)));
          assertThat(ask(stage, "activate", "n3", "").status()).isEqualTo(200);
          stage.await(() -> routersKnownTo(host).equals(List.of(3, 4)));

          assertThat(ask(stage, "remove", "n3", "").status()).isEqualTo(200);
          assertThat(ask(stage, "remove", "n4", "").status()).isEqualTo(200);

          stage.await(() -> host.host().clusterMap().isRemoved(3));
          stage.await(() -> host.host().clusterMap().isRemoved(4));
          assertThat(routersKnownTo(host)).isEmpty();
          stage.time.runFor(10_000);
          assertThat(load.audit()).isEqualTo(CHECKOUTS);
        });
  }

  @Test
  void aRouterThatIsToGoCarriesNothingByThen() {
    play(
        4,
        2,
        (stage, operator) -> {
          stage.time.runFor(10_000);
          Node router = stage.cluster.node(4);
          assertThat(ask(stage, "remove", "n4", "").status()).isEqualTo(200);

          stage.await(() -> stage.cluster.node(0).host().clusterMap().isRemoved(4));

          assertThat(router.host().tier().unused()).isTrue();
          assertThat(stage.cluster.nodes()).noneMatch(node -> node.host().tier().chosen() == 4);
        });
  }

  /** So many hosts never write to each other directly. */
  @Test
  void anEmptyDiskRejoinsThoughEveryRouterInItsFileHasBeenReplaced() {
    Layout layout = new Layout(66, 1, 22, Settings.DEFAULT).withRouters(2);
    Stage.play(
        layout,
        1,
        stage -> {
          Reshaper operator = new Reshaper(stage.cluster);
          add(stage, operator, true);
          for (int old = 66; old < 68; old++) {
            Node router = stage.cluster.node(old);
            assertThat(ask(stage, "remove", router.toString(), "").status()).isEqualTo(200);
            stage.await(() -> stage.cluster.node(0).host().clusterMap().isRemoved(router.index()));
            router.losePower();
          }
          Node host = stage.cluster.node(20);
          host.losePower();
          host.disk().wipe();
          host.start();

          stage.await(host::healthy);

          assertThat(routersKnownTo(host)).containsExactly(68);
        });
  }

  @Test
  void aRouterIsAddedOnceAndKeepsItsRole() {
    Cluster cluster = new Cluster(App.named("empty"), layout(3, 0), 1, null);
    cluster.time().runFor(5000);
    assertThat(addRouter(cluster, "\"yes\"").status()).isEqualTo(400);
    assertThat(addRouter(cluster, true).status()).isEqualTo(200);
    assertThat(addRouter(cluster, true).status()).isEqualTo(200);
    assertThat(addRouter(cluster, false).status()).isEqualTo(409);
  }

  private static Response addRouter(Cluster cluster, Object role) {
    byte[] body =
        "{\"peer\":\"r:2\",\"http\":\"http://r:1\",\"machine\":\"r\",\"router\":%s}"
            .formatted(role)
            .getBytes(UTF_8);
    return cluster.ask(cluster.node(0), Request.cluster("add", "r", body));
  }

  private static Layout layout(int nodes, int routers) {
    return new Layout(nodes, 2, 6, new Settings(Stage.RETENTION, 4 << 10, 8))
        .with(new Growth(0, Duration.ofSeconds(10)), 0)
        .withRouters(routers);
  }

  private static void play(int nodes, int routers, BiConsumer<Stage, Reshaper> script) {
    Stage.play(layout(nodes, routers), stage -> script.accept(stage, new Reshaper(stage.cluster)));
  }

  private static List<Integer> routersKnownTo(Node node) {
    return node.host().clusterMap().routers();
  }

  private static SpreadLoad drive(Stage stage) {
    SpreadLoad load = new SpreadLoad(stage.client, stage.time, stage.cluster.newRandom(), 20);
    for (int i = 0; i < CHECKOUTS; i++) {
      stage.time.afterMillis(200L * i, load::act);
    }
    return load;
  }

  private static void add(Stage stage, Reshaper operator, boolean router) {
    stage.await(() -> stage.cluster.nodes().stream().allMatch(Node::writesNewestFormat));
    int before = stage.cluster.nodes().size();
    operator.add(router);
    stage.await(() -> stage.cluster.nodes().size() > before && stage.cluster.healthy());
  }

  private static Overview settled(Reshaper operator) {
    assertThat(operator.settle(60_000)).isTrue();
    return operator.look().orElseThrow();
  }

  private static Response ask(Stage stage, String verb, String name, String body) {
    return stage.client.ask(Request.cluster(verb, name, body.getBytes(UTF_8)));
  }
}
