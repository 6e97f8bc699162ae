package dev.skald.system;

import static dev.skald.tidewell.Checkout.SAGA;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.client.SagaStatus.Phase;
import dev.skald.dist.Launcher;
import dev.skald.model.json.Json;
import dev.skald.tidewell.Order;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** An operator's day on a real cluster. */
@Timeout(300)
class OperatorCommandsTest {
  private static final Duration WAIT = Duration.ofMinutes(2);

  @TempDir static Path dir;
  private static Shop shop;

  @BeforeAll
  static void up() throws IOException {
    shop = Shop.up(dir);
    succeed("call", "stock/oar", "restock", "{\"quantity\": 10}");
  }

  @AfterAll
  static void down() {
    shop.close();
  }

  private static Cli run(Object... args) {
    return Cli.run(Stream.concat(Stream.of(args), Stream.of("--dir", dir)).toArray());
  }

  private static String succeed(Object... args) {
    Cli run = run(args);
    assertThat(run.exit()).as(run.out() + run.err()).isZero();
    return run.out();
  }

  /** Starts a checkout while the provider fails, and gives the key of its stalled charge. */
  private static String stall(String id) throws Exception {
    shop.setProviderFailing(true);
    shop.client().start(SAGA, id, Shop.cart("oar", "GB"));
    while (true) {
      for (JsonNode row :
          Json.tree(run("stalled", "--json").out().getBytes(UTF_8)).path("stalled")) {
        if (row.path("key").asString().equals(id)) {
          return row.path("call").asString();
        }
      }
      Thread.sleep(100);
    }
  }

  @Test
  void callsAndReadsAnObject() {
    succeed("call", "wallet/bob", "deposit", "{\"amount\": 5}");
    succeed("call", "wallet/bob", "deposit", "{\"amount\": 7}");
    assertThat(succeed("get", "wallet/bob", "--json"))
        .isEqualTo("{\"state\":{\"balance\":12,\"spent\":0}}\n");
    String first = succeed("journal", "wallet/bob", "--limit", 1);
    assertThat(first).contains("deposit", "applied", "{\"amount\":7}");
    String cursor = first.substring(first.indexOf("--cursor=")).strip();
    assertThat(succeed("journal", "wallet/bob", cursor))
        .contains("{\"amount\":5}")
        .doesNotContain("\"amount\":7");
    assertThat(run("call", "wallet/bob", "deposit", "{\"amout\": 1}").err()).contains("amout");
  }

  @Test
  void aNamedTokenDoesOnlyWhatItsScopesAllowAndIsJournaled(@TempDir Path other) throws Exception {
    Path file = other.resolve("token");
    Files.writeString(file, succeed("token", "add", "till", "call:wallet/deposit"));
    assertThat(succeed("token", "list")).isEqualTo("[till] call:wallet/deposit\n");
    assertThat(run("token", "add", "till", "call:wallet").err()).contains("call:TYPE/HANDLER");
    String url = shop.cluster().description().at("/nodes/1/http").asString();
    Object[] read = {"get", "wallet/ann", "--token-file", file, "--url", url};
    while (!run(read).err().contains("The token till lacks the scope read:wallet")) {
      Thread.sleep(100);
    }

    succeed("call", "wallet/ann", "deposit", "{\"amount\": 5}", "--token-file", file, "--url", url);
    assertThat(succeed("journal", "wallet/ann")).containsPattern("client:till +deposit");

    succeed("token", "revoke", "till");
    while (!run(read).err().contains("not one of the cluster's tokens")) {
      Thread.sleep(100);
    }
  }

  @Test
  void anExportAndThenTheFeedMissNothing(@TempDir Path other) throws Exception {
    Object[] follow = {"follow", "customer", "--cursor-file", other.resolve("cursors")};
    succeed("call", "customer/eu-1", "remind", "{\"id\": \"r\", \"at\": 4000000000000}");
    assertThat(succeed(follow)).isEmpty();
    succeed("call", "customer/us-\u00e9", "track", "{\"seq\": 1}");

    assertThat(succeed("export", "customer").lines())
        .hasSize(2)
        .anyMatch(
            line ->
                line.startsWith("{\"key\":\"us-\\u00E9\",\"number\":1,\"state\":{\"events\":1"));
    assertThat(succeed("objects", "customer", "--prefix", "eu-"))
        .contains("eu-1")
        .doesNotContain("us-");
    assertThat(succeed("schedules", "customer/eu-1")).contains("2096-10-02");
    assertThat(run("get", "customer/eu-1 ").err()).contains("never been written");
    assertThat(run("sagas", "checkout", "--status", "done").err()).contains("must be one of");
    assertThat(run("follow", "wallet", follow[2], follow[3]).err())
        .contains("does not hold cursors");

    // Output that is lost must not move the cursors on.
    PrintWriter broken = new PrintWriter(Writer.nullWriter());
    broken.close();
    String[] args =
        Stream.concat(Stream.of(follow), Stream.of("--dir", dir))
            .map(String::valueOf)
            .toArray(String[]::new);
    assertThat(Launcher.commandLine().setOut(broken).execute(args)).isEqualTo(1);
    assertThat(succeed(follow).lines())
        .singleElement()
        .asString()
        .contains("\"message\":\"track\"");
    assertThat(succeed(follow)).isEmpty();

    String minuteAgo = Instant.now().minusSeconds(60).toString();
    assertThat(succeed("follow", "customer", "--from", minuteAgo)).contains("remind", "track");
    assertThat(run("follow", "customer", "--from", "2001-01-01T00:00:00Z").err())
        .contains("may have expired");
  }

  @Test
  void aPaymentFoundToHaveBeenMadeLetsItsCheckoutFinish() throws Exception {
    String call = stall("paid");
    assertThat(succeed("running")).contains("checkout/paid", "charge");
    assertThat(succeed("stalled")).contains(call, "500");
    succeed("resolve", "checkout/paid", call, "--applied", "--result", "\"ch_found\"");
    assertThat(shop.client().await(SAGA, "paid", WAIT).phase()).isEqualTo(Phase.COMPLETED);
    assertThat(shop.client().state(Order.class, "paid").shipment().chargeId())
        .isEqualTo("ch_found");
    assertThat(succeed("sagas", "checkout", "--status", "completed"))
        .containsPattern("paid +completed +20");
  }

  @Test
  void aCancelledCheckoutEndsOnceItsPaymentIsSettled() throws Exception {
    stall("unwanted");
    assertThat(succeed("cancel", "checkout/unwanted")).contains("compensating");
    shop.setProviderFailing(false);
    succeed("retry", "checkout/unwanted");
    assertThat(shop.client().await(SAGA, "unwanted", WAIT).phase()).isEqualTo(Phase.COMPENSATED);
    assertThat(succeed("saga", "checkout/unwanted"))
        .containsPattern("reserve +stock/oar +applied")
        .containsPattern("reserve +stock/oar +undone");
  }

  @Test
  void setsListsAndClearsARoute() {
    succeed("route", "checkout", "--plan", 1);
    assertThat(succeed("route")).contains("New sagas of checkout get plan 1.");
    assertThat(run("route", "checkout", "--plan", 7).err()).contains("lacks plan 7 of checkout");
    assertThat(run("route", "checkout").exit()).isEqualTo(2);
    assertThat(succeed("route", "checkout", "--clear")).contains("the latest version");
  }

  @Test
  void aNodeCanBeToldToLeadNothingAndThenToLeadAgain() throws InterruptedException {
    assertThat(succeed("lead-nothing", "n2")).containsPattern("n2 .*barred");
    while (!succeed("nodes").contains(" 0 (barred)")) {
      Thread.sleep(200);
    }
    assertThat(succeed("lead-nothing", "n2", "--undo")).doesNotContain("barred");
    assertThat(run("lead-nothing", "n9").exit()).isEqualTo(1);
  }

  @Test
  void aDeadNodeShowsAndOnlyADeadNodeCanBeAssumedLost(@TempDir Path other) throws IOException {
    try (RealCluster cluster = RealCluster.up(other)) {
      assertThat(Cli.succeed("status", "--dir", other).out()).contains("3 of 3 nodes healthy");
      assertThat(Cli.run("assume-lost", "n1", "--confirm", "n1", "--dir", other).exit())
          .isEqualTo(1);
      cluster.kill("n1");
      Cli status = Cli.run("status", "--dir", other);
      assertThat(status.exit()).isEqualTo(1);
      assertThat(status.out()).containsPattern("n1 .* unreachable");
      assertThat(Cli.succeed("assume-lost", "n1", "--confirm", "n1", "--dir", other).out())
          .contains("n2, n3");
      assertThat(other.resolve("n1/node.toml")).content().contains("knownHistory = 2");
    }
  }
}
