package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Refusal;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request that a node would never send must not reach a fake service either. */
class OutgoingHeadersTest {
  record Mail() {
    record Send(String name, String value) implements HttpAction<Mail, String> {
      @Override
      public Http.Request request(Mail mail, Attempt attempt) {
        return name.isEmpty()
            ? new Http.Request(
                "GET", URI.create("http://mail.test/"), Collections.singletonMap("Key", null), null)
            : Http.post(URI.create("http://mail.test/"), "hello").header(name, value);
      }

      @Override
      public String read(Http.Response answer) {
        return "sent";
      }
    }
  }

  record Desk() {
    @Exposed
    record Write(String name, String value) implements Event<Desk> {
      @Override
      public Desk apply(Desk desk, Turn<Desk> turn) {
        turn.call(new Mail.Send(name, value));
        return desk;
      }
    }
  }

  private final List<FakeRequest> received = new ArrayList<>();
  private final Sim sim =
      Sim.of(
              App.named("office")
                  .object("desk", new Desk())
                  .service(
                      Service.of("mail", Mail.class, new Mail())
                          .withKeyLifetime(Duration.ofHours(3))))
          .serve(
              "mail.test",
              request -> {
                received.add(request);
                return FakeResponse.status(200);
              });

  @ParameterizedTest
  @CsvSource({"content-length,5", "Host,other", "Two Words,a", "Key,'a\nb'", "Clé,a"})
  void aForbiddenHeaderStallsItsCall(String name, String value) throws Refusal {
    sim.send(new Desk.Write(name, value), "d");
    sim.advance(Duration.ofMinutes(1));

    assertThat(received).isEmpty();
    assertThat(sim.stalled()).singleElement().asString().contains("header");
  }

  @Test
  void aNullHeaderStallsOnlyItsCall() throws Refusal {
    sim.send(new Desk.Write("", ""), "d");
    sim.advance(Duration.ofMinutes(1));

    assertThat(received).isEmpty();
    assertThat(sim.stalled()).singleElement().asString().contains("NullPointerException");
  }

  @Test
  void aValueMayHoldAnyText() throws Refusal {
    sim.send(new Desk.Write("X-Name", "Zoë\tof 東京"), "d");
    sim.advance(Duration.ofSeconds(1));

    assertThat(received).hasSize(1);
  }
}
