package dev.skald.simulation;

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
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Outside;
import dev.skald.testkit.cluster.Timeline;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.UnaryOperator;

/** A cluster whose objects each make one call to a service that has several actions. */
public final class PrintShop {
  public enum Kind {
    PRINT,
    STAPLE,
    ENGRAVE,
    BIND
  }

  /** {@code binder} runs the work of each {@link Bind}. */
  public record Printer(Callable<Integer> binder) {
    public record Bind(String job) implements Action<Printer, Integer> {
      @Override
      public CompletionStage<Integer> run(Printer printer, Attempt attempt) {
        return attempt.blocking(printer.binder());
      }
    }

    public record Print(String job) implements Order {}

    public record Staple(String job) implements Order {}

    /** It has a time-out of its own. */
    public record Engrave(String job) implements Order {
      @Override
      public Retry retry(Retry usual) {
        return usual.withTimeout(Duration.ofMinutes(1));
      }
    }
  }

  /** It is posted to a path that is its action's name. */
  public interface Order extends HttpAction<Printer, Integer> {
    @Override
    default Http.Request request(Printer printer, Attempt attempt) {
      return Http.post(URI.create("http://printer/" + getClass().getSimpleName()), this);
    }

    @Override
    default Integer read(Http.Response answer) {
      if (answer.status() != 200) {
        throw answer.retryLater();
      }
      return 200;
    }
  }

  public record Job() {
    @Exposed
    public record Submit(String name, Kind kind) implements Event<Job> {
      @Override
      public Job apply(Job job, Turn<Job> turn) {
        turn.call(
            switch (kind) {
              case PRINT -> new Printer.Print(name);
              case STAPLE -> new Printer.Staple(name);
              case ENGRAVE -> new Printer.Engrave(name);
              case BIND -> new Printer.Bind(name);
            });
        return job;
      }
    }
  }

  final Cluster cluster;
  final Timeline time;
  Callable<Integer> binder = () -> 0;

  PrintShop(int shards, UnaryOperator<Service<Printer>> options) {
    this(new Layout(3, 1, shards, Settings.DEFAULT), 1, options);
  }

  PrintShop(Layout layout, long seed, UnaryOperator<Service<Printer>> options) {
    App app =
        App.named("prints")
            .object("job", new Job())
            .service(
                options.apply(
                    Service.of("printer", Printer.class, new Printer(() -> binder.call()))
                        .withKeyLifetime(Duration.ofHours(3))));
    cluster = new Cluster(app, layout, seed, null);
    time = cluster.time();
    time.runUntil(cluster::healthy, 60_000);
  }

  void serve(Outside.Server server) {
    cluster.outside().serve("printer", server);
  }

  CompletableFuture<Http.Response> answerAfter(long millis, int status) {
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    time.afterMillis(millis, () -> answer.complete(FakeResponse.status(status)));
    return answer;
  }

  void submit(String job, Kind kind) {
    cluster.ask(
        cluster.node(0),
        Request.invoke("job", job, "submit", Json.write(new Job.Submit(job, kind)), job));
  }
}
