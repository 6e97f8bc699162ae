package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Callback;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Outcome;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.junit.jupiter.api.Test;

/** The application hears the very result that an operator has recorded. */
class ResolvedResultTest {
  record Sensor() {
    record Measure() implements Action<Sensor, Double> {
      @Override
      public CompletionStage<Double> run(Sensor sensor, Attempt attempt) {
        return CompletableFuture.failedStage(new IOException("no answer"));
      }
    }
  }

  record Gauge(String heard) {
    @Exposed
    record Refresh() implements Event<Gauge> {
      @Override
      public Gauge apply(Gauge gauge, Turn<Gauge> turn) {
        turn.call(new Sensor.Measure(), new Measured());
        return gauge;
      }
    }

    record Measured() implements Callback<Gauge, Double> {
      @Override
      public Gauge apply(Gauge gauge, Outcome<Double> outcome, Turn<Gauge> turn) {
        return new Gauge(outcome.toString());
      }
    }
  }

  private final Cluster cluster =
      new Cluster(
          App.named("plant")
              .object("gauge", new Gauge(""))
              .service(
                  Service.of("sensor", Sensor.class, new Sensor())
                      .withKeyLifetime(Duration.ofHours(3))
                      .withRetry(Retry.DEFAULT.withMaxAttempts(1))),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  @Test
  void aZeroKeepsItsSign() {
    Address gauge = new Address("gauge", "g");
    cluster.time().runUntil(cluster::healthy, 60_000);
    ask(Request.invoke("gauge", "g", "refresh", Json.write(new Gauge.Refresh()), ""));
    String call = Json.tree(ask(new Request.ListStalled(0, "", 10))).findValue("call").asString();

    ask(new Request.Resolve(gauge, call, "{\"applied\":true,\"result\":-0.0}".getBytes(UTF_8)));

    assertThat(ask(new Request.Read(gauge))).asString(UTF_8).contains("-0.0");
  }

  private byte[] ask(Request request) {
    byte[] answer = cluster.ask(cluster.node(0), request).body();
    cluster.time().runFor(15_000);
    return answer;
  }
}
