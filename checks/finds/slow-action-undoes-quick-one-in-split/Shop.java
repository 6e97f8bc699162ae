import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A checkout gives its charge five seconds. The same bank also makes statements. */
public class Shop {
  public record Nothing() {}

  public record Bank(URI api) {
    public record Statement(String id) implements HttpAction<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/statement"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() != 200) throw answer.retryLater();
        return id;
      }
    }

    public record Charge(String id) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() != 200) throw answer.retryLater();
        return id;
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), this), this::read);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(Saga.of("statement", Nothing.class, plan ->
            plan.pointOfNoReturn().action("make", (in, done) -> new Bank.Statement(done.id()))))
        .saga(Saga.of("checkout", Nothing.class, plan ->
            plan.step("charge", (in, done) -> new Bank.Charge(done.id())).within(Duration.ofSeconds(5)))));
  }
}
