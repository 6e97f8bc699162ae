import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** Two limited services, whose requests say when their attempts began. */
public class Stamped {
  static CompletionStage<Integer> stamp(URI uri, Attempt attempt) {
    long began = System.currentTimeMillis();
    return attempt.fetch(Http.post(uri, began)).thenApply(Http.Response::status);
  }

  public record Rated(URI uri) {
    public record Rate() implements Action<Rated, Integer> {
      public CompletionStage<Integer> run(Rated service, Attempt attempt) {
        return stamp(service.uri, attempt);
      }
    }
  }

  public record Tiny(URI uri) {
    public record Drip() implements Action<Tiny, Integer> {
      public CompletionStage<Integer> run(Tiny service, Attempt attempt) {
        return stamp(service.uri, attempt);
      }
    }
  }

  public record Job(int asked) {
    @Exposed
    public record Submit() implements Event<Job> {
      public Job apply(Job job, Turn<Job> turn) {
        for (int i = 0; i < 80; i++) turn.call(new Rated.Rate());
        for (int i = 0; i < 2; i++) turn.call(new Tiny.Drip());
        return new Job(job.asked + 1);
      }
    }
  }

  static App app(URI host) {
    return App.named("stamped")
        .object("job", new Job(0))
        .service(Service.of("rated", Rated.class, new Rated(host.resolve("/rated"))).withKeyLifetime(Duration.ofHours(3)).withLimits(100, 0))
        .service(Service.of("tiny", Tiny.class, new Tiny(host.resolve("/tiny"))).withKeyLifetime(Duration.ofHours(3)).withLimits(2, 1));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
