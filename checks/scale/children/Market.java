import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionStage;

/** Pays each seller with a child saga, which has a step, an outside call and a final step. */
public final class Market {
  public record Payroll(List<String> sellers, boolean kept) {}

  public record Seller(int debits, int paid) {
    public record Debit() implements Step<Seller> {
      public Seller apply(Seller seller, Turn<Seller> turn) {
        return new Seller(seller.debits + 1, seller.paid);
      }

      public Seller undo(Seller seller, Turn<Seller> turn) {
        return new Seller(seller.debits - 1, seller.paid);
      }
    }

    public record Paid() implements Event<Seller> {
      public Seller apply(Seller seller, Turn<Seller> turn) {
        return new Seller(seller.debits, seller.paid + 1);
      }
    }
  }

  public record Bank(URI uri) {
    public record Transfer(String payout) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        return attempt.http(Http.post(bank.uri.resolve("/transfers"), this), Transfer::read);
      }

      public CompletionStage<?> undo(Bank bank, String transfer, Attempt attempt) {
        return attempt.http(Http.post(bank.uri.resolve("/reversals"), transfer), Transfer::read);
      }

      private static String read(Http.Response answer) {
        return answer.json(String.class);
      }
    }
  }

  private static final Saga<String, String> PAYOUT =
      Saga.of(
          "payout",
          String.class,
          plan -> {
            plan.step("debit", (seller, done) -> new Seller.Debit().to(seller));
            var transfer = plan.step("transfer", (seller, done) -> new Bank.Transfer(done.id()));
            plan.pointOfNoReturn();
            plan.finish("tell", (seller, done) -> new Seller.Paid().to(seller));
            return transfer;
          });

  private static final Saga<Payroll, Integer> PAYROLL =
      Saga.of(
          "payroll",
          Payroll.class,
          plan -> {
            plan.deadline(Duration.ofMinutes(5));
            var transfers =
                plan.children("pay", PAYOUT, (all, done) -> all.sellers, id -> id, String.class);
            plan.require("kept", (all, done) -> all.kept, "it was called off");
            return transfers.map(List::size);
          });

  public static void main(String[] args) {
    Bank bank = new Bank(URI.create(System.getProperty("bank")));
    App app = App.named("market").object("seller", new Seller(0, 0)).saga(PAYOUT).saga(PAYROLL);
    Skald.run(args, config -> app.service(Service.of("bank", Bank.class, bank).withKeyLifetime(Duration.ofHours(3))));
  }
}
