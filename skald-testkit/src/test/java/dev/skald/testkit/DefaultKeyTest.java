package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.Refusal;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DefaultKeyTest {
  record Mail(URI uri) {
    /** Gives its requests no key. */
    record Greet(int guests) implements Action<Mail, Integer> {
      @Override
      public CompletionStage<Integer> run(Mail mail, Attempt attempt) {
        CompletionStage<Integer> sent = CompletableFuture.completedFuture(0);
        for (int i = 0; i < guests; i++) {
          Http.Request letter = Http.post(mail.uri(), "hello");
          sent = sent.thenCompose(last -> attempt.http(letter, Http.Response::status));
        }
        return sent;
      }
    }
  }

  record Host(int parties) {
    @Exposed
    record Invite(int guests) implements Event<Host> {
      @Override
      public Host apply(Host host, Turn<Host> turn) {
        turn.call(new Mail.Greet(guests));
        return new Host(host.parties + 1);
      }
    }
  }

  private final Mail mail = new Mail(URI.create("https://mail.example/send"));
  private final Sim sim =
      Sim.of(
          App.named("party")
              .object("host", new Host(0))
              .service(Service.of("mail", Mail.class, mail).withKeyLifetime(Duration.ofHours(3))));
  private final List<String> keys = new ArrayList<>();

  @BeforeEach
  void loseTheFirstAnswer() {
    sim.serve(
        "mail.example",
        request -> {
          keys.add(request.header("Idempotency-Key").orElse("none"));
          if (keys.size() == 1) {
            throw new IOException("the answer is lost");
          }
          return FakeResponse.status(200);
        });
  }

  @Test
  void eachCallKeepsAKeyOfItsOwn() throws Refusal {
    for (int call = 0; call < 2; call++) {
      sim.send(new Host.Invite(1), "h");
      sim.settle();
    }

    assertThat(keys).hasSize(3);
    assertThat(keys.get(1)).isEqualTo(keys.get(0)).isNotEqualTo(keys.get(2));
  }

  @Test
  void aSecondRequestWithNoKeyIsNeverSent() throws Refusal {
    sim.send(new Host.Invite(2), "h");
    sim.advance(Duration.ofMinutes(1));

    assertThat(keys).isNotEmpty().containsOnly(keys.getFirst());
    assertThat(sim.stalled()).singleElement().asString().contains("has one effect");
  }
}
