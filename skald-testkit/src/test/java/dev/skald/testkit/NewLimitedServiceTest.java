package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** In a roll, a call to a new service with limits is made or listed, wherever those are kept. */
class NewLimitedServiceTest {
  private static final int CUSTOMERS = 12;

  /** So many and so large that listing them takes many batches. */
  private static final int MAILS_AN_ORDER = 100;

  private static final String TEXT = "x".repeat(20_000);

  record Mail(Set<String> sent) {
    record Send(String to, String text) implements Action<Mail, Void> {
      @Override
      public CompletionStage<Void> run(Mail mail, Attempt attempt) {
        mail.sent.add(to);
        return CompletableFuture.completedFuture(null);
      }
    }
  }

  record Old(long orders) {
    @Exposed
    record Order() implements Event<Old> {
      @Override
      public Old apply(Old customer, Turn<Old> turn) {
        return customer;
      }
    }
  }

  /** It counts the orders that it has confirmed by mail. */
  record New(long orders) {
    @Exposed
    record Order() implements Event<New> {
      @Override
      public New apply(New customer, Turn<New> turn) {
        for (int i = 0; i < MAILS_AN_ORDER; i++) {
          turn.call(new Mail.Send(turn.key() + "/" + i, TEXT));
        }
        return new New(customer.orders + 1);
      }
    }
  }

  @Test
  void noneWaitsUnseen() {
    int listed = 0;
    for (int first = 0; first < 2; first++) {
      listed += listedInRoll(first);
    }
    assertThat(listed).as("one of those nodes does not keep the limits").isPositive();
  }

  private static int listedInRoll(int first) {
    Mail mail = new Mail(new HashSet<>());
    Service<Mail> service =
        Service.of("mail", Mail.class, mail)
            .withKeyLifetime(Duration.ofDays(1))
            .withLimits(1000, 100);
    App next = App.named("shop").object("customer", new New(0)).service(service);
    App old = App.named("shop").object("customer", new Old(0));
    Cluster cluster = new Cluster(old, new Layout(3, 1, 6, Settings.DEFAULT), 1, null);
    Caller caller = new Caller(cluster, new Nemesis(cluster, Set.of(), 1000));
    restart(cluster, first, next);
    int owed = 0;
    for (int i = 0; i < CUSTOMERS; i++) {
      cluster.ask(
          cluster.node(0),
          Request.invoke("customer", "c" + i, "order", Json.write(new Old.Order()), ""));
      Response state = cluster.ask(cluster.node(0), Request.read("customer", "c" + i));
      owed += MAILS_AN_ORDER * Json.tree(state.body()).findPath("orders").asInt();
    }
    cluster.time().runFor(3500);
    int listed = caller.stalled().size();

    assertThat(mail.sent.size() + listed).isEqualTo(owed).isPositive();

    restart(cluster, first + 1, next);
    restart(cluster, (first + 2) % 3, next);

    assertThat(mail.sent).hasSize(owed);
    assertThat(caller.stalled()).isEmpty();
    return listed;
  }

  /** Leaves the node time to take its shards back. */
  private static void restart(Cluster cluster, int index, App build) {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.node(index).install(build);
    cluster.node(index).crash();
    cluster.node(index).start();
    cluster.time().runFor(60_000);
  }
}
