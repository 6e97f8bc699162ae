import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionStage;

/** Makes a call in every way that there is. Build 3 is for release 0.3.0, which can't hand over. */
public class Market {
  public record Receipt(String id) {}

  public record Pay(URI api) {
    Http.Request charge(String ref) {
      return Http.post(api.resolve("/charge"), Map.of("ref", ref));
    }

    CompletionStage<String> refund(String ref, String charge, Attempt attempt) {
      return attempt.http(Http.post(api.resolve("/refund"), Map.of("ref", ref, "of", charge)), Pay::idOf);
    }

    static String idOf(Http.Response answer) {
      if (answer.status() != 200) throw answer.retryLater();
      return answer.json(Receipt.class).id();
    }

    public record Charge(String ref, boolean named) implements HttpAction<Pay, String>, ExternalStep<Pay, String> {
      public String callName() {
        return named ? ref : null;
      }

      public Http.Request request(Pay pay, Attempt attempt) {
        return pay.charge(ref);
      }

      public String read(Http.Response answer) {
        return idOf(answer);
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return pay.refund(ref, charge, attempt);
      }
    }

    /** A request under a key of its own. */
    public record Keyed(String ref) implements ExternalStep<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        var charge = pay.charge(ref).header("Idempotency-Key", attempt.idempotencyKey() + "-charge");
        return attempt.http(charge, Pay::idOf);
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return pay.refund(ref, charge, attempt);
      }
    }

    public record Relay(String ref) implements ExternalStep<Pay, String> {
      public CompletionStage<String> run(Pay pay, Attempt attempt) {
        return attempt.http(pay.charge(ref), Pay::idOf); // build 3
        return attempt.then(new Charge(ref, false)); // build 4
      }

      public CompletionStage<?> undo(Pay pay, String charge, Attempt attempt) {
        return pay.refund(ref, charge, attempt);
      }
    }
  }

  public record Account(long paid) {
    public record Hold(String id) implements Step<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Pay.Charge(id + "/held", id.hashCode() % 2 == 0));
        return account;
      }

      public Account undo(Account account, Turn<Account> turn) {
        turn.call(new Pay.Charge(id + "/let-go", id.hashCode() % 3 == 0));
        return account;
      }
    }

    /** A call, whose callback makes another and starts an order. */
    @Exposed
    public record Buy(String id, boolean named, Order order) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Pay.Charge(id + "/first", named), new Bought(this));
        return account;
      }
    }

    public record Bought(Buy buy) implements Callback<Account, String> {
      public Account apply(Account account, Outcome<String> outcome, Turn<Account> turn) {
        turn.send(new Thank(buy.id(), !buy.named()), buy.id());
        turn.start(ORDER, buy.id(), buy.order());
        return new Account(account.paid() + 1);
      }
    }

    public record Thank(String id, boolean named) implements Event<Account> {
      public Account apply(Account account, Turn<Account> turn) {
        turn.call(new Pay.Charge(id + "/thanks", named));
        return account;
      }
    }
  }

  public record Order(boolean named, boolean fails) {}

  static final Saga<Order, String> ORDER = Saga.of("order", Order.class, plan -> {
    plan.deadline(Duration.ofHours(1));
    plan.step("hold", (order, done) -> new Account.Hold(done.id()).to(done.id()));
    var charge = plan.step("charge", (order, done) -> new Pay.Charge(done.id() + "/charge", false));
    plan.alongside().step("keyed", (order, done) -> new Pay.Keyed(done.id() + "/keyed"));
    plan.all("sellers", (order, done) -> List.<Work<String>>of(
        new Pay.Charge(done.id() + "/a", order.named()), new Pay.Charge(done.id() + "/b", true)));
    plan.step("relay", (order, done) -> new Pay.Relay(done.id() + "/relay"));
    plan.require("wanted", (order, done) -> !order.fails(), "not wanted");
    plan.pointOfNoReturn();
    plan.finishAll("last", (order, done) -> List.<FinalWork<String>>of(
        new Pay.Charge(done.id() + "/y", order.named()), new Pay.Charge(done.id() + "/z", true)));
    return charge;
  });

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("market").object("account", new Account(0)).saga(ORDER)
        .service(Service.of("pay", Pay.class, new Pay(URI.create(config.app("pay")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
