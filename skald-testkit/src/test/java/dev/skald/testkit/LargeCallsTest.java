package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Small actions whose requests are large. */
class LargeCallsTest {
  private static final int CALLS = 40;

  public record Mail(byte[] brochure) {
    Http.Request to(int customer) {
      return Http.post(URI.create("http://mail/" + customer), brochure);
    }

    public record Plain(int customer) implements HttpAction<Mail, Integer> {
      @Override
      public Http.Request request(Mail mail, Attempt attempt) {
        return mail.to(customer);
      }

      @Override
      public Integer read(Http.Response answer) {
        return answer.status();
      }
    }

    /** Its request is not known until it has begun. */
    public record Free(int customer) implements Action<Mail, Integer> {
      @Override
      public CompletionStage<Integer> run(Mail mail, Attempt attempt) {
        return attempt.http(mail.to(customer), Http.Response::status);
      }

      @Override
      public Retry retry(Retry usual) {
        return usual.withMaxAttempts(1);
      }
    }
  }

  public record Mailing() {
    @Exposed
    public record Send(boolean plain) implements Event<Mailing> {
      @Override
      public Mailing apply(Mailing mailing, Turn<Mailing> turn) {
        for (int i = 0; i < CALLS; i++) {
          turn.call(plain ? new Mail.Plain(i) : new Mail.Free(i));
        }
        return mailing;
      }
    }
  }

  private final List<String> sent = new ArrayList<>();
  private int open;
  private int mostOpen;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fewAreInFlightAtOnceAndEachIsMadeOnce(boolean plain) {
    App app =
        App.named("mailing")
            .object("mailing", new Mailing())
            .service(
                Service.of("mail", Mail.class, new Mail(new byte[2 << 20]))
                    .withKeyLifetime(Duration.ofHours(3)));
    Cluster cluster =
        new Cluster(
            app, new Layout(1, 1, 1, new Settings(Duration.ofHours(1), 4 << 20, 64)), 1, null);
    cluster
        .outside()
        .serve(
            "mail",
            request -> {
              sent.add(request.uri().getPath());
              mostOpen = Math.max(mostOpen, ++open);
              CompletableFuture<Http.Response> answer = new CompletableFuture<>();
              cluster
                  .time()
                  .afterMillis(
                      3000,
                      () -> {
                        open--;
                        answer.complete(FakeResponse.status(200));
                      });
              return answer;
            });
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(15_000);

    cluster.ask(
        cluster.node(0),
        Request.invoke("mailing", "m", "send", Json.write(new Mailing.Send(plain)), "k"));
    cluster.time().runFor(120_000);

    assertThat(mostOpen).isBetween(2, 5);
    assertThat(sent).hasSize(CALLS).doesNotHaveDuplicates();
  }
}
