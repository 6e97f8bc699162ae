package dev.skald.system;

import static dev.skald.system.RealCluster.json;
import static dev.skald.system.WebhookShop.SECRET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.system.RealCluster.Answer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A provider that signs and repeats its events as Stripe does, against three real nodes. */
@Timeout(240)
class WebhooksTest {
  @Test
  void aWebhookCompletesAPaymentOnceThoughANodeDies(@TempDir Path dir) throws Exception {
    Path classes = Path.of("target/test-classes").toAbsolutePath();
    try (RealCluster cluster =
        RealCluster.up(
            dir.resolve("c"), "--main", WebhookShop.class.getName(), "--classpath", classes)) {
      cluster.call("stock/oar/restock", "{'quantity':5}");
      String paid = event("succeeded", "o1");
      assertThat(post(cluster, paid, SECRET, 0).status()).as("before the sale").isEqualTo(404);
      assertThat(cluster.insist("PUT", "/v1/sagas/sale/o1", "'oar'").status()).isEqualTo(202);

      String forged = paid.replace("pi_o1", "pi_forged");
      assertThat(post(cluster, forged, "whsec_other", 0).status()).isEqualTo(401);
      assertThat(post(cluster, forged, SECRET, 600).status()).isEqualTo(401);
      assertThat(post(cluster, event("payment_failed", "o1"), SECRET, 0).body())
          .isEqualTo(json("{'outcome':'ignored'}"));
      assertThat(cluster.insist("GET", "/v1/sagas/sale/o1", "").sagaStatus()).isEqualTo("running");

      cluster.insist("POST", "/v1/sagas/sale/o1/signals/approved", "true");
      deliver(cluster, paid);
      assertThat(cluster.runSaga("sale/o1", "'oar'")).isEqualTo("completed");

      cluster.insist("PUT", "/v1/sagas/sale/o2", "'oar'");
      String late = event("succeeded", "o2");
      assertThat(post(cluster, late, SECRET, 0).status()).as("before its wait").isEqualTo(429);
      cluster.insist("POST", "/v1/sagas/sale/o2/cancel", "");
      assertThat(cluster.runSaga("sale/o2", "'oar'")).isEqualTo("compensated");
      deliver(cluster, late);

      cluster.kill("n1");
      for (int repeat = 0; repeat < 3; repeat++) {
        deliver(cluster, paid);
        deliver(cluster, late);
      }
      assertThat(cluster.insist("GET", "/v1/sagas/sale/o1", "").body().path("result").asString())
          .isEqualTo("pi_o1");
      assertThat(cluster.state("stock/oar")).isEqualTo(json("{'available':4,'reserved':1}"));
      assertThat(cluster.state("wallet/zoe")).isEqualTo(json("{'balance':1500,'spent':0}"));
      assertThat(cluster.readAsAdmin("/v1/sagas/sale/o1/journal").body().toString())
          .containsOnlyOnce("client:webhook:stripe");
    }
  }

  private static String event(String type, String order) {
    return """
        {"id": "evt_%1$s_%2$s", "type": "payment_intent.%1$s", "created": %3$d, "livemode": false,
         "data": {"id": "pi_%2$s", "amount": 1500, "order": "%2$s", "customer": "zoe", "name": "Zoë"}}
        """
        .formatted(type, order, Instant.now().getEpochSecond());
  }

  private static void deliver(RealCluster cluster, String event) throws Exception {
    Answer answer = post(cluster, event, SECRET, 0);
    assertThat(answer.body()).isEqualTo(json("{'outcome':'delivered'}"));
    assertThat(answer.status()).isEqualTo(200);
  }

  /** Tries each node in turn, with no token, until one gives a definite answer. */
  private static Answer post(RealCluster cluster, String event, String secret, int ageSeconds)
      throws Exception {
    Mac mac = Mac.getInstance("HmacSHA256");
    mac.init(new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"));
    while (true) {
      long time = Instant.now().getEpochSecond() - ageSeconds;
      byte[] signature = mac.doFinal((time + "." + event).getBytes(UTF_8));
      String header = "t=" + time + ",v1=" + HexFormat.of().formatHex(signature);
      try {
        Answer answer =
            cluster.send(
                cluster.request("POST", "/v1/webhooks/stripe", event, "Stripe-Signature", header));
        boolean early = answer.body().toString().contains("not yet waiting");
        if (early || (answer.status() != 503 && answer.status() != 429)) {
          return answer;
        }
      } catch (IOException nodeIsDown) {
        // The next attempt goes to the next node.
      }
      Thread.sleep(50);
    }
  }
}
