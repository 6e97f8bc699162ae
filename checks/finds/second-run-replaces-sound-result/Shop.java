import com.sun.net.httpserver.HttpServer;
import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.*;

/** Each action charges with a cached token, and then learns the payment's state: from the bank's notice, or by a look-up. */
public class Shop {
  static final Map<String, CompletableFuture<String>> AWAITED = new ConcurrentHashMap<>();

  public record Payment(String state) {}

  public record Bank(URI api) {
    public record Charge(String sale, String style, boolean cached) implements ExternalStep<Bank, String> {
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        CompletableFuture<String> notice = new CompletableFuture<>();
        AWAITED.put(sale, notice);
        CompletionStage<String> token = CompletableFuture.completedFuture("token");
        CompletionStage<String> charge = cached ? token.thenCompose(t -> charge(bank, attempt)) : charge(bank, attempt);
        return charge.thenCompose(accepted -> switch (style) {
          case "notice" -> notice;
          case "timed-notice" -> notice.completeOnTimeout("unconfirmed", 3, TimeUnit.SECONDS);
          default -> attempt.http(Http.get(bank.api().resolve("/payments/" + sale)), Charge::state);
        });
      }

      CompletionStage<String> charge(Bank bank, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/charge"), Map.of("sale", sale)), Charge::state);
      }

      static String state(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(Payment.class).state();
      }

      public CompletionStage<?> undo(Bank bank, String state, Attempt attempt) {
        return attempt.http(Http.post(bank.api().resolve("/refund"), Map.of("sale", sale)), Charge::state);
      }
    }
  }

  public static void main(String[] args) throws Exception {
    if (System.getProperty("notices") != null) {
      HttpServer notices = HttpServer.create(new InetSocketAddress("127.0.0.1", Integer.getInteger("notices")), 0);
      notices.createContext("/", notice -> {
        AWAITED.getOrDefault(notice.getRequestURI().getPath().substring(1), new CompletableFuture<>()).complete("paid");
        notice.sendResponseHeaders(204, -1);
        notice.close();
      });
      notices.start();
    }
    Skald.run(args, config -> App.named("shop")
        .service(Service.of("bank", Bank.class, new Bank(URI.create(config.app("bank")))).withKeyLifetime(Duration.ofDays(1)))
        .saga(Saga.of("sale", Bank.Charge.class, plan -> plan.step("charge", (charge, done) -> charge))));
  }
}
