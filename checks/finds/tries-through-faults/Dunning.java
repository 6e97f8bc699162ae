import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A bill with two steps side by side that each have rounds and fallbacks, a choosy wait, and a final step with tries. */
public class Dunning {
  public record Wallet(long debits, long disputes) {
    public record Debit(boolean funded) implements StepWithResult<Wallet, String> {
      public Reply<Wallet, String> apply(Wallet wallet, Turn<Wallet> turn) throws Refusal {
        if (!funded) throw new Refusal("declined");
        return turn.reply(new Wallet(wallet.debits + 1, wallet.disputes), "wallet");
      }

      public Wallet undo(Wallet wallet, String result, Turn<Wallet> turn) {
        return new Wallet(wallet.debits - 1, wallet.disputes);
      }
    }

    public record Dispute() implements Event<Wallet> {
      public Wallet apply(Wallet wallet, Turn<Wallet> turn) {
        return new Wallet(wallet.debits, wallet.disputes + 1);
      }
    }
  }

  public record Receipt(String ref) {}

  public record Bank(URI api) {
    public record Charge(String ref, String card) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) throws Refusal {
        if (answer.status() == 402) throw Refusal.keyChecked("declined");
        if (answer.status() == 403) throw new Refusal("declined at the gate");
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(Receipt.class).ref();
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), new Receipt(receipt)), this::read);
      }
    }
  }

  public record Bill(boolean funded, boolean waits, boolean fails) {}

  public record Review(boolean good) {}

  static Saga<Bill, String> plan(String name, Duration limit) {
    Duration rest = Duration.ofMillis(300);
    return Saga.of(name, Bill.class, plan -> {
      plan.deadline(Duration.ofMinutes(5));
      var paid = plan.step("pay", (bill, done) -> new Bank.Charge(done.id() + "/pay", "own"))
          .within(limit)
          .retryRefusals(rest, rest)
          .orElse("wallet", (bill, done) -> new Wallet.Debit(bill.funded()).to("of-" + done.id()))
          .orElse("spare", (bill, done) -> new Bank.Charge(done.id() + "/pay", "spare"));
      plan.alongside().step("fee", (bill, done) -> new Bank.Charge(done.id() + "/fee", "own"))
          .orElse("second", (bill, done) -> new Bank.Charge(done.id() + "/fee", "second"))
          .orElse("third", (bill, done) -> new Bank.Charge(done.id() + "/fee", "third"))
          .retryRefusals(rest);
      var review = plan.awaitSignalIf("review", (bill, done) -> bill.waits(), Review.class, Duration.ofMinutes(5))
          .matching((bill, signal) -> signal.good());
      plan.require("good", (bill, done) -> done.get(review).map(Review::good).orElse(true), "a bad signal was taken");
      plan.require("sound", (bill, done) -> !bill.fails(), "it was meant to fail");
      plan.pointOfNoReturn();
      plan.action("payout", (bill, done) -> new Bank.Charge(done.id() + "/payout", "own"))
          .retryRefusals(rest)
          .onRefused("dispute", (bill, done, reason) -> new Wallet.Dispute().to("of-" + done.id()));
      return paid;
    });
  }

  static App app(URI bank) {
    var bill = plan("bill", Duration.ofMinutes(4));
    Saga<Bill, String> parent = Saga.of("parent", Bill.class, plan -> {
      plan.deadline(Duration.ofMinutes(10));
      return plan.child("bill", bill, (input, done) -> input, String.class);
    });
    return App.named("dunning")
        .object("wallet", new Wallet(0, 0))
        .service(Service.of("bank", Bank.class, new Bank(bank)).withKeyLifetime(Duration.ofHours(3)))
        .saga(bill)
        .saga(parent)
        .saga(plan("rush", Duration.ofMillis(250)));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
