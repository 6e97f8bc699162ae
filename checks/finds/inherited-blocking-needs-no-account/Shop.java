import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;
import java.util.concurrent.*;

/** The bank's client has a helper for blocking code. In build 1 it inherits that, and in build 2 it declares it. */
public class Shop {
  public abstract static class SdkClient {
    <T> CompletionStage<T> call(Attempt attempt, Callable<T> work) { return attempt.blocking(work); } // build 1
  }

  public static class BankClient extends SdkClient {
    <T> CompletionStage<T> call(Attempt attempt, Callable<T> work) { return attempt.blocking(work); } // build 2
  }

  public record Bank(BankClient client) {
    public record Charge(long cents) implements Action<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return bank.client().call(attempt, () -> "ch_1");
      }
    }
  }

  public record Till(long cents) {}

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("till", new Till(0))
        .service(Service.of("bank", Bank.class, new Bank(new BankClient())).withKeyLifetime(Duration.ofDays(1))));
  }
}
