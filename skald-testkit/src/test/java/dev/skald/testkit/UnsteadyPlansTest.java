package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Refusal;
import dev.skald.api.Saga;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plans whose functions do not give the same each time that they run. */
class UnsteadyPlansTest {
  record Inbox(long mails) {
    record Mail() implements Event<Inbox> {
      @Override
      public Inbox apply(Inbox inbox, Turn<Inbox> turn) {
        return new Inbox(inbox.mails + 1);
      }
    }
  }

  record Dial(long setting) {
    @JsonProperty
    String nonce() {
      return UUID.randomUUID().toString();
    }
  }

  private boolean open = true;
  private int nonces;

  private static App app(Saga<?, ?> saga) {
    return App.named("shop").object("inbox", new Inbox(0)).saga(saga);
  }

  /** Throws as a language with no checked exceptions does. */
  @SuppressWarnings("unchecked")
  private static <T extends Exception> void raise(Exception thrown) throws T {
    throw (T) thrown;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepWithNoResultIsReadThoughItsFunctionWouldNowGiveNoWork(boolean throwing) {
    Saga<String, Integer> campaign =
        Saga.of(
            "campaign",
            String.class,
            plan -> {
              var mailed =
                  plan.pointOfNoReturn()
                      .finishAll(
                          "mail",
                          (customer, done) -> {
                            if (!open && throwing) {
                              throw new IllegalStateException("the offer has closed");
                            }
                            return open ? List.of(new Inbox.Mail().to(customer)) : List.of();
                          });
              plan.awaitSignalOrContinue("receipt", String.class, Duration.ofSeconds(4));
              return mailed.map(results -> Collections.frequency(results, null));
            });
    Sim sim = Sim.of(app(campaign));
    SagaRun<Integer> run = sim.start(campaign, "c", "ann");
    sim.advance(Duration.ofSeconds(1));

    open = false;
    sim.advance(Duration.ofSeconds(10));

    assertThat(run.status()).isEqualTo(SagaRun.Status.COMPLETED);
    assertThat(run.result(Integer.class)).isEqualTo(1);
  }

  @Test
  void aPublishedResultIsWorkedOutOnceAndKeptThroughRestartsAndDeploys() {
    Saga<String, ?> sale =
        Saga.of(
            "sale",
            String.class,
            plan -> {
              var mailed =
                  plan.pointOfNoReturn().finish("mail", (to, done) -> new Inbox.Mail().to(to));
              plan.publish("link", mailed.map(none -> "/pay?nonce=" + ++nonces));
              return plan.awaitSignalOrContinue("paid", String.class, Duration.ofHours(1));
            });
    Sim sim = Sim.of(app(sale));
    sim.advance(Duration.ofSeconds(5));
    SagaRun<?> run = sim.start(sale, "s", "ann");
    sim.advance(Duration.ofSeconds(1));
    String link = run.published("link", String.class).orElseThrow();

    assertThat(run.published("link", String.class)).contains(link);
    sim.restart();
    assertThat(run.published("link", String.class)).contains(link);
    sim.upgrade(app(sale).object("dial", new Dial(0)));
    assertThat(run.published("link", String.class)).contains(link);
  }

  @Test
  void aWatchOfAStateThatIsShownAnewAtEachReadWaits() {
    App app = App.named("shop").object("dial", new Dial(0));
    Cluster cluster = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 1, null);
    cluster.time().runUntil(cluster::healthy, 60_000);
    Address dial = new Address("dial", "d");
    Response first = cluster.ask(cluster.node(0), new Request.Watch(dial, false, "", 0, ""));
    String version = Json.tree(first.body()).path("version").asString();
    long began = cluster.time().micros();

    cluster.ask(cluster.node(0), new Request.Watch(dial, false, version, 5000, ""));

    assertThat(cluster.time().micros() - began).isGreaterThan(4_900_000);
  }

  @Test
  void aFinalStepsFunctionThatRefusesStallsItsSagaUntilItGivesWork() {
    Saga<String, ?> order =
        Saga.of(
            "order",
            String.class,
            plan ->
                plan.pointOfNoReturn()
                    .finish(
                        "mail",
                        (customer, done) -> {
                          if (!open) {
                            UnsteadyPlansTest.<RuntimeException>raise(new Refusal("we are closed"));
                          }
                          return new Inbox.Mail().to(customer);
                        }));
    open = false;
    Sim sim = Sim.of(app(order));
    SagaRun<?> run = sim.start(order, "o", "ann");
    sim.advance(Duration.ofSeconds(5));
    assertThat(sim.stalled()).singleElement().asString().contains("mail", "we are closed");

    open = true;

    assertThat(run.await()).isEqualTo(SagaRun.Status.COMPLETED);
  }
}
