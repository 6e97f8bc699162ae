import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** Cheap sagas, keyed calls, outside calls and schedules, each of which is counted on an account. */
public class Bulk {
  public record Account(long balance, long held, long shipped, long heard, long rang) {
    Account hold(long amount) {
      return new Account(balance, held + amount, shipped, heard, rang);
    }

    @Exposed
    public record Deposit(long amount, String note) implements Command<Account, Long> {
      public Reply<Account, Long> apply(Account a, Turn<Account> turn) {
        return turn.reply(new Account(a.balance + amount, a.held, a.shipped, a.heard, a.rang), a.balance + amount);
      }
    }

    @Exposed
    public record Pay(String ref) implements Event<Account> {
      public Account apply(Account a, Turn<Account> turn) {
        turn.call(new Bank.Charge(ref), new Heard(ref));
        return a;
      }
    }

    public record Heard(String ref) implements Callback<Account, String> {
      public Account apply(Account a, Outcome<String> outcome, Turn<Account> turn) {
        boolean right = outcome instanceof Outcome.Done<String>(String receipt) && receipt.equals(ref);
        return new Account(a.balance, a.held, a.shipped, a.heard + (right ? 1 : 1000), a.rang);
      }
    }

    @Exposed
    public record Remind(String name, long at) implements Event<Account> {
      public Account apply(Account a, Turn<Account> turn) {
        turn.schedule(name, Instant.ofEpochMilli(at), new Ring());
        return a;
      }
    }

    public record Ring() implements Event<Account> {
      public Account apply(Account a, Turn<Account> turn) {
        return new Account(a.balance, a.held, a.shipped, a.heard, a.rang + 1);
      }
    }

    public record Hold(long amount) implements StepWithResult<Account, Long> {
      public Reply<Account, Long> apply(Account a, Turn<Account> turn) {
        return turn.reply(a.hold(amount), amount);
      }

      public Account undo(Account a, Long result, Turn<Account> turn) {
        return a.hold(-result);
      }
    }

    public record Ship(long amount) implements Event<Account> {
      public Account apply(Account a, Turn<Account> turn) {
        return new Account(a.balance, a.held, a.shipped + amount, a.heard, a.rang);
      }
    }
  }

  public record Receipt(String id) {}

  public record Bank(URI api) {
    public record Charge(String ref) implements HttpAction<Bank, String>, ExternalStep<Bank, String> {
      public Http.Request request(Bank bank, Attempt attempt) {
        return Http.post(bank.api().resolve("/charge"), this);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(Receipt.class).id();
      }

      public CompletionStage<?> undo(Bank bank, String receipt, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), Map.of("ref", receipt)), this::read);
      }
    }
  }

  public record Go() {}

  public record Order(String id, String account, long amount, boolean pays, boolean waits, boolean fails) {
    List<Work<String>> payments() {
      return pays ? List.of(new Bank.Charge(id)) : List.of();
    }
  }

  public record Gate() {
    @Exposed
    public record Open(String id) implements Event<Gate> {
      public Gate apply(Gate gate, Turn<Gate> turn) {
        turn.signal(ORDER, id, "go", new Go());
        return gate;
      }
    }
  }

  static final Saga<Order, Long> ORDER = Saga.of("order", Order.class, plan -> {
    plan.deadline(Duration.ofHours(2));
    var held = plan.all("hold", (order, done) -> List.of(new Account.Hold(order.amount()).to(order.account())));
    plan.awaitSignalIf("go", (order, done) -> order.waits(), Go.class, Duration.ofHours(2));
    plan.all("charge", (order, done) -> order.payments());
    plan.require("sound", (order, done) -> !order.fails(), "it was meant to fail");
    plan.pointOfNoReturn();
    plan.finish("ship", (order, done) -> new Account.Ship(order.amount()).to(order.account()));
    return held.map(List::getFirst);
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("bulk")
        .object("account", new Account(0, 0, 0, 0, 0))
        .object("gate", new Gate())
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3)))
        .saga(ORDER));
  }
}
