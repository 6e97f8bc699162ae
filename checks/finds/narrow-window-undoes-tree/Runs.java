import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.stream.IntStream;

/** A run checks its items in child sagas, and then makes three slow calls. Desks keep the host busy. */
public class Runs {
  public record Desk(long done) {
    @Exposed
    public record Work(int millis) implements Event<Desk> {
      public Desk apply(Desk old, Turn<Desk> turn) {
        for (long end = System.nanoTime() + millis * 1_000_000L; System.nanoTime() < end; ) {
          Thread.onSpinWait();
        }
        return new Desk(old.done + 1);
      }
    }
  }

  public record Office(URI api) {
    public record Ask(String path) implements HttpAction<Office, String>, ExternalStep<Office, String> {
      public Http.Request request(Office office, Attempt attempt) {
        return Http.post(office.api().resolve(path), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return path;
      }

      public java.util.concurrent.CompletionStage<?> undo(Office office, String result, Attempt attempt) {
        return attempt.http(Http.post(office.api().resolve("/undo"), this), this::read);
      }
    }
  }

  public record Item(String name) {}

  public record Run(int items) {}

  static App app(URI api) {
    Saga<Item, String> item =
        Saga.of("item", Item.class, plan -> plan.step("check", (it, done) -> new Office.Ask("/check")));
    Saga<Run, String> run = Saga.of("run", Run.class, plan -> {
      plan.children(
          "items",
          item,
          (all, done) -> IntStream.range(0, all.items()).mapToObj(i -> new Item("" + i)).toList(),
          Item::name,
          String.class);
      plan.step("sum", (all, done) -> new Office.Ask("/slow"));
      plan.step("sign", (all, done) -> new Office.Ask("/slow"));
      return plan.step("file", (all, done) -> new Office.Ask("/slow"));
    });
    return App.named("runs")
        .object("desk", new Desk(0))
        .service(Service.of("office", Office.class, new Office(api)).withKeyLifetime(Duration.ofHours(3)))
        .saga(item)
        .saga(run);
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
