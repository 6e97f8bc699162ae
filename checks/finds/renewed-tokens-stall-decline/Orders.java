import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.*;

/** A booking that is sent again with a new token after a 401. */
public class Orders {
  public record Travel(URI api) {
    public record Book() implements ExternalStep<Travel, String> {
      public CompletionStage<String> run(Travel travel, Attempt attempt) {
        return book(travel, attempt, "/room");
      }

      CompletionStage<String> book(Travel travel, Attempt attempt, String path) {
        Http.Request request =
            Http.post(travel.api.resolve(path), this).header("Idempotency-Key", attempt.idempotencyKey() + path);
        return attempt
            .http(request.header("Authorization", "Bearer old"), this::read)
            .thenCompose(
                said ->
                    said.equals("expired")
                        ? attempt
                            .fetch(Http.post(travel.api.resolve("/token"), this))
                            .thenCompose(token -> attempt.http(request.header("Authorization", "Bearer new"), this::read))
                        : CompletableFuture.completedStage(said));
      }

      public CompletionStage<?> undo(Travel travel, String booked, Attempt attempt) {
        return attempt.http(Http.post(travel.api.resolve("/cancel"), this));
      }

      String read(Http.Response answer) throws Refusal {
        if (answer.status() == 401) return "expired";
        if (answer.status() == 400) throw new Refusal("no such date");
        if (answer.status() != 200) throw answer.retryLater();
        return "booked";
      }
    }
  }

  public static void main(String[] args) {
    Saga<Boolean, String> order =
        Saga.of("order", Boolean.class, plan -> plan.step("book", (any, done) -> new Travel.Book()));
    Skald.run(
        args,
        config ->
            App.named("orders")
                .saga(order)
                .service(Service.of("travel", Travel.class, new Travel(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
