import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** Three services: one limited in rate, one in flight, and one with tiny limits of both kinds. */
public class Limited {
  static String done(Http.Response answer) {
    if (answer.status() != 200) throw answer.retryLater();
    return "done";
  }

  public record Rated(URI uri) {
    public record Rate(String job) implements HttpAction<Rated, String> {
      public Http.Request request(Rated service, Attempt attempt) {
        return Http.post(service.uri, this);
      }

      public String read(Http.Response answer) {
        return done(answer);
      }
    }
  }

  public record Narrow(URI uri) {
    public record Print(String job) implements HttpAction<Narrow, String> {
      public Http.Request request(Narrow service, Attempt attempt) {
        return Http.post(service.uri, this);
      }

      public String read(Http.Response answer) {
        return done(answer);
      }
    }
  }

  public record Tiny(URI uri) {
    public record Drip(String job) implements HttpAction<Tiny, String> {
      public Http.Request request(Tiny service, Attempt attempt) {
        return Http.post(service.uri, this);
      }

      public String read(Http.Response answer) {
        return done(answer);
      }
    }
  }

  public record Job(int asked) {
    @Exposed
    public record Submit(int rated, int narrow, int tiny) implements Event<Job> {
      public Job apply(Job job, Turn<Job> turn) {
        for (int i = 0; i < rated; i++) turn.call(new Rated.Rate(turn.key() + "/" + i));
        for (int i = 0; i < narrow; i++) turn.call(new Narrow.Print(turn.key() + "/" + i));
        for (int i = 0; i < tiny; i++) turn.call(new Tiny.Drip(turn.key() + "/" + i));
        return new Job(job.asked + 1);
      }
    }
  }

  static App app(URI host) {
    return App.named("limited")
        .object("job", new Job(0))
        .service(Service.of("rated", Rated.class, new Rated(host.resolve("/rated"))).withKeyLifetime(Duration.ofHours(3)).withLimits(100, 0))
        .service(Service.of("narrow", Narrow.class, new Narrow(host.resolve("/narrow"))).withKeyLifetime(Duration.ofHours(3)).withLimits(0, 40))
        .service(Service.of("tiny", Tiny.class, new Tiny(host.resolve("/tiny"))).withKeyLifetime(Duration.ofHours(3)).withLimits(2, 1));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
