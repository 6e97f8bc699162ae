package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Index;
import dev.skald.client.IndexPage;
import dev.skald.client.SagaStatus;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Tidewell;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tidewell's index of checkouts on real nodes, through the commands, the Java client and HTTP. */
@Timeout(300)
class IndexesTest {
  private static final Index<Void> BY_CUSTOMER =
      Index.of(Checkout.SAGA, "byCustomer").by("input.customer");
  private static final List<String> ALICE = List.of("alice");
  private static final List<String> IDS = IntStream.range(10, 50).mapToObj(i -> "c-" + i).toList();

  @Test
  void findsOneCustomersCheckouts(@TempDir Path dir) throws Exception {
    try (Shop shop = Shop.up(dir, "--nodes", 1, "--shards", 4, "--app", "customerIndex=true");
        SkaldClient admin = adminOf(shop.cluster())) {
      for (String id : IDS) {
        shop.client().run(Checkout.SAGA, id, Shop.cart("sold-out", "NO"), Duration.ofMinutes(1));
      }
      while (!hasAll(admin)) {
        Thread.sleep(20);
      }

      List<String> paged = new ArrayList<>();
      String cursor = IndexPage.FIRST;
      for (Optional<String> next = Optional.of(cursor); next.isPresent(); ) {
        cursor = next.get();
        IndexPage<SagaStatus> page = admin.findSagas(BY_CUSTOMER, ALICE, cursor, 3);
        assertThat(page.found().values()).hasSizeLessThanOrEqualTo(3).allMatch(SagaStatus::ended);
        paged.addAll(page.found().keySet());
        next = page.next();
      }
      assertThat(paged).isEqualTo(IDS);

      Cli.succeed("purge", "checkout/c-11", "--dir", dir);
      assertThat(Cli.succeed("find", "checkout", "byCustomer", "alice", "--dir", dir).out())
          .contains("c-10", "c-49", "compensated")
          .doesNotContain("c-11");
      assertThat(Cli.succeed("find", "checkout", "byCustomer", "bob", "--dir", dir).out())
          .contains("No saga matches.");

      RealCluster cluster = shop.cluster();
      for (String bad :
          List.of(
              "",
              "value=",
              "value=a&value=b",
              "customer=a",
              "value=a&limit=0",
              "value=a&state=1",
              "value=a&cursor=*",
              "value=a&cursor=AAAA",
              "value=bob&cursor=" + cursor)) {
        assertThat(statusOf(cluster, "byCustomer?" + bad)).as(bad).isEqualTo(400);
      }
      assertThat(statusOf(cluster, "byCard?value=a")).isEqualTo(404);
    }
  }

  private static boolean hasAll(SkaldClient admin) {
    try {
      return admin.findSagas(BY_CUSTOMER, ALICE, IndexPage.FIRST, 100).found().size() == IDS.size();
    } catch (SkaldException filling) {
      assertThat(filling.status()).isEqualTo(409);
      return false;
    }
  }

  private static int statusOf(RealCluster cluster, String lookUp) throws Exception {
    String path = "/v1/indexes/checkout/" + lookUp;
    return cluster
        .send(cluster.request("GET", path, "", "Authorization", "Bearer " + tokenOf(cluster)))
        .status();
  }

  private static SkaldClient adminOf(RealCluster cluster) {
    URI node = URI.create(cluster.description().at("/nodes/0/http").asString());
    URI provider = URI.create(cluster.description().at("/provider/http").asString());
    return SkaldClient.connect(Tidewell.app(provider), List.of(node), tokenOf(cluster));
  }

  private static String tokenOf(RealCluster cluster) {
    return cluster.description().path("adminToken").asString();
  }
}
