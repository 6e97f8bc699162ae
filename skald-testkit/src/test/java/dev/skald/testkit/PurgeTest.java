package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.core.json.Json;
import dev.skald.core.model.Address;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Removing an ended saga's input and results. */
class PurgeTest {
  private static final Saga<String, String> VISA =
      Saga.of(
          "visa",
          String.class,
          plan -> plan.awaitSignal("stamp", String.class, Duration.ofMinutes(1)));

  private final Cluster cluster =
      new Cluster(App.named("visas").saga(VISA), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);

  @BeforeEach
  void finishTwoSagasInTheSameBatches() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    together(start("ann", "ann's input"), start("bob", "bob's input"));
    together(stamp("ann"), stamp("bob"));
  }

  @Test
  void itLeavesNoInputOrResultInAnyStoreAndHarmsNoOtherSaga() {
    String bobs = text(ask(Request.journal("visa", "bob", "", 100)));
    assertThat(storedText()).contains("ann's input", "ann's stamp");

    assertThat(text(ask(purge("ann")))).isEqualTo("{\"status\":\"completed\",\"purged\":true}");
    cluster.nodes().forEach(Node::losePower);
    cluster.nodes().forEach(Node::start);

    assertThat(storedText()).doesNotContain("ann's").contains("bob's input", "bob's stamp");
    assertThat(text(ask(Request.journal("visa", "bob", "", 100)))).isEqualTo(bobs);
    assertThat(text(ask(Request.journal("visa", "ann", "", 100))))
        .contains("purge", "client:root")
        .doesNotContain("start");
  }

  @Test
  void repeatsAreStillKnownAsRepeats() {
    ask(purge("ann"));
    for (Request repeat : List.of(start("ann", "ann's input"), stamp("ann"), purge("ann"))) {
      assertThat(text(ask(repeat))).isEqualTo("{\"status\":\"completed\",\"purged\":true}");
    }
    assertThat(ask(start("ann", "another input")).status()).isEqualTo(409);
  }

  @Test
  void aSagaThatIsRunningOrUnknownIsRefused() {
    ask(start("cat", "cat's input"));
    assertThat(ask(purge("cat")).status()).isEqualTo(409);
    assertThat(ask(purge("dan")).status()).isEqualTo(404);
    assertThat(text(ask(stamp("cat")))).contains("cat's stamp");
  }

  private static Request start(String id, String input) {
    return Request.start("visa", id, Json.write(input), 0);
  }

  private static Request stamp(String id) {
    return Request.signal("visa", id, "stamp", Json.write(id + "'s stamp"));
  }

  private static Request purge(String id) {
    return new Request.Purge(new Address("visa", id), "root");
  }

  private void together(Request... requests) {
    List<Response> answers = new ArrayList<>();
    cluster.node(0).submit(List.of(requests), answers::addAll);
    cluster.time().runUntil(() -> !answers.isEmpty(), 10_000);
    assertThat(answers).hasSameSizeAs(requests).allMatch(answer -> answer.code().succeeded());
  }

  private Response ask(Request request) {
    return cluster.ask(cluster.node(0), request);
  }

  private static String text(Response response) {
    return new String(response.body(), ISO_8859_1);
  }

  /** Every node's rows, once they have had time to be checkpointed. */
  private String storedText() {
    cluster.time().runFor(20_000);
    StringBuilder text = new StringBuilder();
    for (Node node : cluster.nodes()) {
      node.disk().rows(0).values().forEach(value -> text.append(new String(value, ISO_8859_1)));
    }
    return text.toString();
  }
}
