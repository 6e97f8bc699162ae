package dev.skald.system;

import static dev.skald.tidewell.Checkout.SAGA;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Refusal;
import dev.skald.client.JournalPage;
import dev.skald.client.SagaStatus;
import dev.skald.client.SagaStatus.Phase;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import dev.skald.dist.Launcher;
import dev.skald.tidewell.Customer;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The Java client on a real cluster. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ClientTest {
  private static final Duration WAIT = Duration.ofMinutes(2);

  @TempDir static Path dir;
  private static Shop shop;
  private static SkaldClient client;
  private static SkaldClient admin;

  @BeforeAll
  static void up() throws IOException {
    shop = Shop.up(dir);
    client = shop.client();
    admin = shop.asAdmin();
  }

  @AfterAll
  static void down() {
    admin.close();
    shop.close();
  }

  @Test
  void callsReadsAndJournalsAgreeOnAnyKey() throws Refusal {
    String key = "a/b +%é?#\"";
    for (int amount = 1; amount <= 5; amount++) {
      client.send(new Wallet.Deposit(amount), key, "pay-" + amount);
    }
    client.send(new Wallet.Deposit(5), key, "pay-5");
    assertThatThrownBy(() -> client.send(new Wallet.Deposit(6), key, "pay-5"))
        .isInstanceOfSatisfying(SkaldException.class, e -> assertThat(e.status()).isEqualTo(409));
    assertThat(client.state(Wallet.class, key)).isEqualTo(new Wallet(15, 0));

    assertThatThrownBy(() -> client.journal(Wallet.class, key, JournalPage.NEWEST, 3))
        .hasMessageContaining("journal:wallet");
    JournalPage newest = admin.journal(Wallet.class, key, JournalPage.NEWEST, 3);
    JournalPage oldest = admin.journal(Wallet.class, key, newest.next().orElseThrow(), 3);
    assertThat(newest.entries())
        .extracting(JournalPage.Entry::key)
        .containsExactly("pay-5", "pay-4", "pay-3");
    assertThat(oldest.entries()).extracting(JournalPage.Entry::number).containsExactly(2L, 1L);
    assertThat(oldest.next()).isEmpty();

    assertThatThrownBy(() -> client.send(new Wallet.Deposit(Long.MAX_VALUE), key))
        .isInstanceOf(Refusal.class)
        .hasMessage("the balance would overflow");
  }

  @Test
  @Order(1) // Another test kills a node.
  void checkoutsThroughTheStreamAndHttp2PassTheVerifiersAudit(@TempDir Path history)
      throws Exception {
    JsonNode cluster = shop.cluster().description();
    String remote =
        " --nodes "
            + cluster.at("/nodes/0/http").asString()
            + " --token "
            + cluster.path("token").asString();
    String load = " --checkouts-only --customers 50 --items 20 --rate 100 --warm-up 1 --seconds 1";
    String provider = " --provider " + cluster.at("/provider/http").asString();
    shop.setProvider("{\"http2\": true}");
    try {
      assertThat(
              verify(
                  "drive --java-client --run r --client c" + load + remote + " --history", history))
          .isZero();
      assertThat(verify("check --finished-percent 100" + remote + provider, history)).isZero();
    } finally {
      shop.setProvider("{}");
    }
  }

  private static int verify(String words, Path last) {
    return Launcher.commandLine()
        .execute(
            Stream.concat(Stream.of(("verify " + words).split(" ")), Stream.of(last.toString()))
                .toArray(String[]::new));
  }

  @Test
  void sagasReportHowTheyEnded() throws Refusal {
    client.send(new Stock.Restock(5), "oar");
    assertThat(client.inspect(SAGA, "good")).isEmpty();
    client.start(SAGA, "good", Shop.cart("oar", "GB"));
    assertThat(client.await(SAGA, "good", WAIT).phase()).isEqualTo(Phase.COMPLETED);
    assertThatThrownBy(() -> client.cancel(SAGA, "good"))
        .isInstanceOfSatisfying(SkaldException.class, e -> assertThat(e.status()).isEqualTo(409));

    SagaStatus undone = client.run(SAGA, "bad", Shop.cart("oar", "ZZ"), WAIT);
    assertThat(undone.phase()).isEqualTo(Phase.COMPENSATED);
    assertThat(undone.step()).contains("ship");
    assertThat(admin.journal(SAGA, "bad", JournalPage.NEWEST, 100).entries())
        .extracting(JournalPage.Entry::outcome)
        .contains("applied", "refused", "undone");
  }

  @Test
  void pipelinedCallsKeepTheirOrderThroughANodeKill() throws Exception {
    int customers = 40;
    int events = 500;
    client.send(new Stock.Restock(events), "sail");
    List<CompletableFuture<Void>> sent = new ArrayList<>();
    List<CompletableFuture<SagaStatus>> sagas = new ArrayList<>();
    long digest = 0;
    for (int seq = 1; seq <= events; seq++) {
      for (int c = 0; c < customers; c++) {
        sent.add(client.async().send(new Customer.Track(seq, null), "c" + c));
      }
      digest = (digest * 31 + seq) % 1_000_000_007;
      if (seq % 5 == 0) {
        sagas.add(client.async().run(SAGA, "kill-" + seq, Shop.cart("sail", "GB"), WAIT));
      }
      if (seq == events / 2) {
        sent.get(sent.size() / 2).join();
        shop.cluster().kill("n1");
      }
    }
    sent.forEach(CompletableFuture::join);

    for (int c = 0; c < customers; c++) {
      Customer customer = client.state(Customer.class, "c" + c);
      assertThat(customer.events()).isEqualTo(events);
      assertThat(customer.digest()).isEqualTo(digest);
    }
    assertThat(sagas).allMatch(saga -> saga.join().ended());
    long completed = sagas.stream().filter(saga -> saga.join().phase() == Phase.COMPLETED).count();
    assertThat(client.state(Stock.class, "sail"))
        .isEqualTo(new Stock(events - completed, completed));
  }
}
