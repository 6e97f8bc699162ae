import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** The application whose steps the workers under test run. Each sale calls both languages. */
public class Points {
  public record Taken(long amount) {}

  public record TypeScript(URI endpoint, String secret) implements RemoteService {
    public record Take(String id, long amount, String padding) implements RemoteStep<Taken> {}
  }

  public record Python(URI endpoint, String secret) implements RemoteService {
    public record Take(String id, long amount, String padding) implements RemoteStep<Taken> {}
  }

  public record Sale(String first, String second, long amount, String padding, boolean waits) {
    Work<Taken> take(String language, String id) {
      return language.equals("python")
          ? new Python.Take(id, amount, padding)
          : new TypeScript.Take(id, amount, padding);
    }
  }

  static final Saga<Sale, Taken> SALE =
      Saga.of(
          "sale",
          Sale.class,
          plan -> {
            plan.deadline(Duration.ofMinutes(10));
            plan.step("first", (sale, done) -> sale.take(sale.first(), done.id() + ".1"));
            var taken = plan.step("second", (sale, done) -> sale.take(sale.second(), done.id() + ".2"));
            plan.awaitSignalIf("go", (sale, done) -> sale.waits(), String.class, Duration.ofHours(1));
            return taken;
          });

  public static void main(String[] args) {
    Skald.run(
        args,
        config -> {
          var typescript = new TypeScript(URI.create(config.app("typescript")), config.app("secret"));
          var python = new Python(URI.create(config.app("python")), config.app("secret"));
          return App.named("points")
              .service(RemoteService.of("typescript", TypeScript.class, typescript))
              .service(RemoteService.of("python", Python.class, python))
              .saga(SALE);
        });
  }
}
