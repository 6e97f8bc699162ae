import dev.skald.api.*;
import java.net.*;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

public class Shop {
  public record Stock(long held) {
    public record Hold() implements Step<Stock> {
      public Stock apply(Stock stock, Turn<Stock> turn) { return new Stock(stock.held + 1); }
      public Stock undo(Stock stock, Turn<Stock> turn) { return new Stock(stock.held - 1); }
    }
    public record Count() implements Query<Stock, Long> { public Long read(Stock stock, View view) { return stock.held; } } // build 2
  }

  public record Fraud(URI api) {
    public record Score(String ref, String mood) implements HttpAction<Fraud, Integer>, ExternalRead<Fraud, Integer> {
      public Http.Request request(Fraud fraud, Attempt attempt) { return Http.post(fraud.api.resolve("/score"), this); }

      public Integer read(Http.Response answer) throws Refusal {
        if (answer.status() == 402) throw new Refusal("stolen");
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(Integer.class);
      }
    }
  }

  public record Pay(URI api) {
    public record Charge(String ref) implements ExternalStep<Pay, Void> {
      public CompletionStage<Void> run(Pay pay, Attempt attempt) { return attempt.blockingUnderKey(key -> pay.post("/charge", key, ref)); }
      public CompletionStage<?> undo(Pay pay, Void none, Attempt attempt) { return attempt.blockingUnderKey(key -> pay.post("/refund", key, ref)); }
    }

    Void post(String path, String key, String ref) throws Exception {
      var connection = (HttpURLConnection) api.resolve(path).toURL().openConnection();
      connection.setRequestProperty("Idempotency-Key", key);
      connection.setReadTimeout(3000);
      connection.setDoOutput(true);
      try {
        connection.getOutputStream().write(("{\"ref\":\"" + ref + "\"}").getBytes());
        connection.getInputStream().readAllBytes();
        return null;
      } catch (ConnectException refused) {
        throw new NotSent(refused);
      }
    }
  }

  public record Sale(String first, String second) {}

  static final Saga<Sale, Integer> SALE = Saga.of("sale", Sale.class, plan -> {
    plan.deadline(Duration.ofSeconds(4));
    plan.step("hold", (sale, done) -> new Stock.Hold().to("seat"));
    var risk = plan.read("risk", (sale, done) -> new Fraud.Score(done.id(), sale.first())).within(Duration.ofMillis(700)).orDefault(-1);
    plan.alongside().step("price", (sale, done) -> new Fraud.Score(done.id(), sale.second()));
    var fellBack = risk.fellBack();
    plan.require("true", (sale, done) -> done.get(fellBack) == (done.get(risk) == -1), "WRONG");
    plan.step("charge", (sale, done) -> new Pay.Charge(done.id()));
    plan.awaitSignalOrContinue("rest", Boolean.class, Duration.ofSeconds(2));
    plan.step("again", (sale, done) -> new Fraud.Score(done.id(), sale.second()));
    return risk;
  });

  public static void main(String[] args) throws Exception {
    URI fraud = URI.create(System.getenv("FRAUD_API")), pay = URI.create(System.getenv("PAY_API"));
    try { // As a program that asks its provider something before it starts its node.
      pay.resolve("/account").toURL().openStream().close();
    } catch (java.io.IOException passed) {
    }
    dev.skald.node.Skald.run(args, config -> App.named("shop").object("stock", new Stock(0)).saga(SALE)
        .service(Service.of("fraud", Fraud.class, new Fraud(fraud)))
        .service(Service.of("pay", Pay.class, new Pay(pay)).withKeyLifetime(Duration.ofDays(1)).withAccount("shop")));
  }
}
