package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** In a roll, a call to a new service with limits is made or listed, wherever those are kept. */
class NewLimitedServiceTest {
  private static final int CUSTOMERS = 12;

  record Mail(Set<String> sent) {
    record Send(String to) implements Action<Mail, Void> {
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
        turn.call(new Mail.Send(turn.key()));
        return new New(customer.orders + 1);
      }
    }
  }

  private int listed;

  @Test
  void noneWaitsUnseen() {
    Sim.explore(
        6,
        () -> App.named("shop").object("customer", new Old(0)),
        sim -> {
          Mail mail = new Mail(new HashSet<>());
          Service<Mail> service =
              Service.of("mail", Mail.class, mail)
                  .withKeyLifetime(Duration.ofDays(1))
                  .withLimits(100, 10);
          Deployment deployment =
              sim.deploy(App.named("shop").object("customer", new New(0)).service(service));
          deployment.nextNode();
          sim.advance(Duration.ofSeconds(20));
          long owed = 0;
          for (int i = 0; i < CUSTOMERS; i++) {
            sim.send(new Old.Order(), "c" + i);
            owed += sim.stateJson(Old.class, "c" + i).path("orders").asLong();
          }
          sim.advance(Duration.ofSeconds(20));

          listed += sim.stalled().size();
          assertThat(mail.sent.size() + sim.stalled().size()).isGreaterThanOrEqualTo((int) owed);

          deployment.finish();
          sim.advance(Duration.ofSeconds(20));

          assertThat(mail.sent).hasSize((int) owed);
          assertThat(sim.stalled()).isEmpty();
        });
    assertThat(listed).isPositive();
  }
}
