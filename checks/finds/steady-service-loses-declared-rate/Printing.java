import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A saga whose one step calls a service with a limit of 100 calls a second. */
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
  }

  public record Order() {}

  static App app(URI host) {
    Printer printer = new Printer(host.resolve("/print"));
    Saga<Order, String> order =
        Saga.of("order", Order.class, plan -> plan.step("print", (in, done) -> new Printer.Print(done.id())));
    return App.named("printing")
        .saga(order)
        .service(Service.of("printer", Printer.class, printer).withKeyLifetime(Duration.ofHours(3)).withLimits(100, 0));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
