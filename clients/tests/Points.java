import dev.skald.api.*;
import dev.skald.node.Skald;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.*;
import java.util.*;

/** The application whose steps the workers under test run. Each sale calls both languages. */
public class Points {
  public record Taken(long amount) {}

  public record Values(
      boolean flag,
      int count,
      long cents,
      float ratio,
      double rate,
      BigDecimal price,
      BigInteger huge,
      String text,
      byte[] bytes,
      UUID id,
      URI link,
      Currency currency,
      DayOfWeek day,
      Instant instant,
      OffsetDateTime offset,
      LocalDateTime local,
      LocalDate date,
      LocalTime time,
      Duration duration,
      Optional<String> note,
      List<Double> rates,
      Map<String, Taken> taken) {}

  public record TypeScript(URI endpoint, String secret) implements RemoteService {
    public record Take(String id, long amount, String padding) implements RemoteStep<Taken> {}

    public record Echo(Values values) implements RemoteStep<Values> {}
  }

  public record Python(URI endpoint, String secret) implements RemoteService {
    public record Take(String id, long amount, String padding) implements RemoteStep<Taken> {}

    public record Echo(Values values) implements RemoteStep<Values> {}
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

  static final Saga<Values, Values> ECHO =
      Saga.of(
          "echo",
          Values.class,
          plan -> {
            var first = plan.step("typescript", (values, done) -> new TypeScript.Echo(values));
            return plan.step("python", (values, done) -> new Python.Echo(done.get(first)));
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
              .saga(SALE)
              .saga(ECHO);
        });
  }
}
