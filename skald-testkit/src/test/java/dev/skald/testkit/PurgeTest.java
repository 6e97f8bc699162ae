package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Index;
import dev.skald.api.Saga;
import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Reshaper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Removing an ended saga's input and results. */
class PurgeTest {
  private static final Saga<String, String> VISA =
      Saga.of(
          "visa",
          String.class,
          plan -> {
            var stamp = plan.awaitSignal("stamp", String.class, Duration.ofHours(1));
            plan.awaitSignal("note", String.class, Duration.ofHours(1));
            return stamp;
          });

  private final Cluster cluster =
      new Cluster(App.named("visas").saga(VISA), new Layout(3, 1, 1, Settings.DEFAULT), 1, null);

  @BeforeEach
  void finishTwoSagasInTheSameBatches() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    together(start("ann", "ann's input"), start("bob", "bob's input"));
    together(stamp("ann"), stamp("bob"), note("ann"), note("bob"));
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
  void norOneThatASagaHasKeptForAnIndex() {
    App indexed = App.named("visas").saga(VISA).index(Index.of(VISA, "it").by("input"));
    cluster.nodes().forEach(node -> node.install(indexed));
    restartWith(Settings.DEFAULT);
    cluster.time().runFor(10_000);

    purgeAcrossSplits();
    ask(purge("ann"));

    assertThat(storedText()).doesNotContain("ann's");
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
    ask(note("cat"));
    assertThat(text(ask(stamp("cat")))).contains("cat's stamp");
  }

  @Test
  void aSagaThatRanThroughASplitLeavesNothingInEitherHalf() {
    List<String> ids = List.of("cat", "dan", "eve", "fay", "gus", "hal");
    ids.forEach(id -> ask(start(id, id + "'s secret")));
    new Reshaper(cluster).split(cluster.topology().shardOf(0));
    cluster.time().runFor(10_000);
    assertThat(cluster.leaders()).hasSize(2);
    for (String id : ids) {
      assertThat(text(ask(Request.journal("visa", id, "", 100)))).contains("secret");
      together(stamp(id), note(id));
      assertThat(ask(purge(id)).status()).isEqualTo(200);
    }
    assertThat(storedText()).doesNotContain("secret").contains("bob's input");
  }

  @Test
  void itReachesIntoABlockThatItsLeaderHasCompressed() {
    String padding = "-".repeat(8000);
    together(start("cat", "Cxqz" + padding), start("dan", "Dxqz" + padding));
    together(stamp("cat"), note("cat"));
    assertThat(storedText()).contains("Cxqz");

    assertThat(ask(purge("cat")).status()).isEqualTo(200);

    assertThat(storedText()).doesNotContain("Cxqz");
    assertThat(text(ask(Request.journal("visa", "dan", "", 100)))).contains("Dxqz" + padding);
  }

  @Test
  void norDoesOneThatEndedBeforeOrBetweenSeveralSplits() {
    purgeAcrossSplits();
  }

  private void purgeAcrossSplits() {
    List<String> ids = new ArrayList<>();
    for (int hash : List.of(0, 0, Topology.HASHES - 1)) {
      for (int i = 0; i < 6; i++) {
        String id = "cat" + ids.size();
        ids.add(id);
        ask(start(id, id + "'s input"));
        together(stamp(id), note(id));
      }
      new Reshaper(cluster).split(cluster.topology().shardOf(hash));
      cluster.time().runFor(10_000);
    }
    assertThat(cluster.leaders()).hasSize(4);

    ids.forEach(id -> assertThat(ask(purge(id)).status()).isEqualTo(200));
    cluster.nodes().forEach(Node::losePower);
    cluster.nodes().forEach(Node::start);

    assertThat(storedText()).doesNotContainPattern("cat[0-9]+'s").contains("bob's input");
  }

  @Test
  void itReachesEntriesFromBeforeTheRetentionWasLowered() {
    ask(start("cat", "cat's input"));
    restartWith(new Settings(Duration.ofSeconds(30), 16 << 20, 64));
    ask(note("cat"));
    assertThat(text(ask(Request.journal("visa", "cat", "", 100)))).contains("cat's input");
    cluster.time().runFor(120_000);
    ask(stamp("cat"));
    assertThat(ask(purge("cat")).status()).isEqualTo(200);
    assertThat(storedText()).doesNotContain("cat's").contains("bob's input");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void andTheirCopiesInTheOtherHalfOfASplit(boolean endBeforeTheSplit) {
    List<String> ids = List.of("cat", "dan", "eve", "fay", "gus", "hal");
    ids.forEach(id -> ask(start(id, id + "'s secret")));
    restartWith(new Settings(Duration.ofSeconds(30), 16 << 20, 64));
    ids.forEach(id -> ask(note(id)));
    restartWith(Settings.DEFAULT);
    cluster.time().runFor(120_000);
    if (endBeforeTheSplit) {
      ids.forEach(id -> ask(stamp(id)));
    }
    new Reshaper(cluster).split(cluster.topology().shardOf(0));
    cluster.time().runFor(10_000);
    assertThat(cluster.leaders()).hasSize(2);

    for (String id : ids) {
      assertThat(text(ask(Request.journal("visa", id, "", 100)))).contains("secret");
      ask(stamp(id));
      assertThat(ask(purge(id)).status()).isEqualTo(200);
    }

    assertThat(storedText()).doesNotContain("secret").contains("bob's input");
  }

  @Test
  void aShortBoundHurriesTheRemovalOfTheOtherHalfsRows() {
    for (int i = 0; i < 2000; i++) {
      ask(start("saga" + i, ""));
    }
    // At one page of eight rows in each tick, it would take over ten seconds.
    restartWith(
        new Settings(
            Duration.ofHours(24),
            16 << 20,
            2,
            Duration.ofSeconds(8),
            1 << 20,
            Integer.MAX_VALUE,
            Long.MAX_VALUE));
    new Reshaper(cluster).split(cluster.topology().shardOf(0));
    cluster.time().runFor(4000);
    assertThat(cluster.leaders().values())
        .hasSize(2)
        .allMatch(leader -> leader.gauges().get("sweeping") == 0);
  }

  private void restartWith(Settings settings) {
    cluster.reconfigure(new Layout(3, 1, 1, settings));
    cluster.nodes().forEach(Node::crash);
    cluster.nodes().forEach(Node::start);
    cluster.time().runUntil(cluster::healthy, 60_000);
  }

  private static Request start(String id, String input) {
    return Request.start("visa", id, Json.write(input), 0);
  }

  private static Request stamp(String id) {
    return Request.signal("visa", id, "stamp", Json.write(id + "'s stamp"));
  }

  private static Request note(String id) {
    return Request.signal("visa", id, "note", Json.write("noted"));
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
      for (int shard : cluster.leaders().keySet()) {
        node.disk().rows(shard).values().forEach(row -> text.append(new String(row, ISO_8859_1)));
      }
    }
    return text.toString();
  }
}
