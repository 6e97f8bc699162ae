import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A service that may have four calls in flight. A request's query names the node's process. */
public class Printing {
  public record Printer(URI uri) {
    public record Print(String job) implements HttpAction<Printer, String>, ExternalStep<Printer, String> {
      public Http.Request request(Printer printer, Attempt attempt) {
        return Http.post(printer.uri, this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }

      public CompletionStage<?> undo(Printer printer, String result, Attempt attempt) {
        return CompletableFuture.completedFuture(0);
      }
    }

    public record Audit(String job) implements HttpAction<Printer, String> {
      public Http.Request request(Printer printer, Attempt attempt) {
        return Http.post(printer.uri, this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return "done";
      }

      public Retry retry(Retry usual) {
        return usual.withTimeout(Duration.ofMinutes(30));
      }
    }
  }

  public record Job(int asked) {
    @Exposed
    public record Submit(boolean audit) implements Event<Job> {
      public Job apply(Job job, Turn<Job> turn) {
        if (audit) turn.call(new Printer.Audit(turn.key()));
        else turn.call(new Printer.Print(turn.key()));
        return new Job(job.asked + 1);
      }
    }
  }

  public record Order() {}

  static App app(URI host) {
    Printer printer = new Printer(host.resolve("/print?pid=" + ProcessHandle.current().pid()));
    Saga<Order, String> order =
        Saga.of("order", Order.class, plan -> plan.step("print", (in, done) -> new Printer.Print(done.id())));
    return App.named("printing")
        .object("job", new Job(0))
        .saga(order)
        .service(Service.of("printer", Printer.class, printer).withKeyLifetime(Duration.ofHours(3)).withLimits(0, 4));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
