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
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

class DefaultKeyTest {
  record Mail(URI uri) {
    /** Makes two requests, and forgets its key. */
    record Greet() implements Action<Mail, Integer> {
      @Override
      public CompletionStage<Integer> run(Mail mail, Attempt attempt) {
        return attempt
            .http(Http.post(mail.uri(), "ada"))
            .thenCompose(
                first -> attempt.http(Http.post(mail.uri(), "bob"), Http.Response::status));
      }
    }
  }

  record Host(int parties) {
    @Exposed
    record Invite() implements Event<Host> {
      @Override
      public Host apply(Host host, Turn<Host> turn) {
        turn.call(new Mail.Greet());
        return new Host(host.parties + 1);
      }
    }
  }

  @Test
  void eachRequestOfEachCallKeepsAKeyOfItsOwn() throws Refusal {
    Mail mail = new Mail(URI.create("https://mail.example/send"));
    Sim sim =
        Sim.of(
            App.named("party")
                .object("host", new Host(0))
                .service(Service.of("mail", Mail.class, mail)));
    List<String> keys = new ArrayList<>();
    sim.serve(
        "mail.example",
        request -> {
          keys.add(request.header("Idempotency-Key").orElse("none"));
          if (keys.size() == 2) {
            throw new IOException("the answer is lost");
          }
          return FakeResponse.status(200);
        });
    for (int call = 0; call < 2; call++) {
      sim.send(new Host.Invite(), "h");
      sim.settle();
    }

    assertThat(keys).hasSize(6);
    assertThat(keys.subList(0, 2)).isEqualTo(keys.subList(2, 4));
    assertThat(keys.subList(2, 6)).doesNotHaveDuplicates();
  }
}
