package dev.skald.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.client.ClientOptions;
import dev.skald.client.SagaStatus;
import dev.skald.client.SkaldClient;
import dev.skald.core.port.Settings;
import dev.skald.node.http.HttpServer.Limits;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The Java client, through the real routes, reads a simulated node that has migrated its types. */
class TypeHashesTest extends ApiFixture {
  /** Both this and the wallet's were in euros, and are now in cents. */
  record Price(long amount) {}

  record Due(@JsonFormat(pattern = "dd.MM.uuuu") LocalDate day) {}

  record Wallet(long amount) {
    @Exposed
    record Quote() implements Command<Wallet, Price> {
      @Override
      public Reply<Wallet, Price> apply(Wallet wallet, Turn<Wallet> turn) {
        return turn.reply(wallet, PRICE);
      }
    }
  }

  private static final Price PRICE = new Price(500);
  private static final Due DUE = new Due(LocalDate.of(2030, 1, 2));

  private static final Saga<Boolean, Price> BUY =
      Saga.of(
          "buy",
          Boolean.class,
          plan -> {
            var price = plan.awaitSignal("price", Price.class, Duration.ofHours(1));
            plan.publish("due", price.map(any -> List.of(DUE)));
            plan.awaitSignal("go", Boolean.class, Duration.ofHours(1));
            return price;
          });

  private static final App IN_EUROS = App.named("shop").object("wallet", new Wallet(0)).saga(BUY);
  private static final App IN_CENTS =
      App.named("shop")
          .object(
              ObjectType.of("wallet", new Wallet(0))
                  .withMigration(new Price(0), old -> new Wallet(100 * old.amount())))
          .migration(Price.class, Wallet.class, old -> new Price(100 * old.amount()))
          .saga(BUY);

  @BeforeEach
  void serve() throws IOException {
    Cluster cluster = new Cluster(IN_CENTS, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
    core =
        request -> {
          cluster.time().runFor(1000);
          return cluster.ask(cluster.node(0), request);
        };
    start(Limits.of(100, 16 << 20), null);
  }

  private SkaldClient connect(App app) {
    return SkaldClient.connect(
        app, ClientOptions.of(List.of(URI.create("http://127.0.0.1:" + port)), CLIENT));
  }

  @Test
  void onlyAClientWithTheSameMigrationsReadsStatesAndResults() throws Refusal, IOException {
    try (SkaldClient current = connect(IN_CENTS);
        SkaldClient old = connect(IN_EUROS)) {
      assertThat(current.state(Wallet.class, "w")).isEqualTo(new Wallet(0));
      assertThat(current.call(new Wallet.Quote(), "w", "k")).isEqualTo(PRICE);
      assertThat(current.call(new Wallet.Quote(), "w", "k")).isEqualTo(PRICE);

      assertThatIllegalStateException().isThrownBy(() -> old.state(Wallet.class, "w"));
      assertThatIllegalStateException()
          .isThrownBy(() -> old.call(new Wallet.Quote(), "w", "k"))
          .withMessageContainingAll("The request succeeded", "migrations", "Price");
    }
    assertThat(
            ask("POST /v1/objects/wallet/w/quote", CLIENT, "{}").headers().get("skald-type-hash"))
        .hasSize(16);
  }

  @Test
  void soItIsWithASagasResults() {
    record Swapped(@JsonFormat(pattern = "MM.dd.uuuu") LocalDate day) {}
    try (SkaldClient current = connect(IN_CENTS);
        SkaldClient old = connect(IN_EUROS)) {
      current.start(BUY, "s", true);
      current.signal(BUY, "s", "price", PRICE);
      SagaStatus waiting = current.inspect(BUY, "s").orElseThrow();
      current.signal(BUY, "s", "go", true);
      SagaStatus ended = old.inspect(BUY, "s").orElseThrow();

      assertThat(waiting.published("due", Due[].class).orElseThrow()).containsExactly(DUE);
      assertThatIllegalStateException().isThrownBy(() -> waiting.published("due", Swapped[].class));
      assertThat(current.inspect(BUY, "s").orElseThrow().result(Price.class)).isEqualTo(PRICE);
      assertThatIllegalStateException().isThrownBy(() -> ended.result(Price.class));
    }
  }
}
