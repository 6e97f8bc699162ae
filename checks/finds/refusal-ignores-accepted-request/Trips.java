import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CompletionStage;

/** A step that books a room and a flight at once. The agency answers a booking with 201 or 303. */
public class Trips {
  public record Agency(URI api) {
    CompletionStage<String> post(String path, String trip, Attempt attempt) {
      Http.Request request =
          Http.post(api.resolve(path), new Book(trip)).header("Idempotency-Key", attempt.idempotencyKey() + path);
      return attempt.http(
          request,
          answer ->
              switch (answer.status()) {
                case 201, 303 -> answer.header("Location").orElseThrow();
                case 402 -> throw Refusal.keyChecked("sold out");
                default -> throw answer.retryLater();
              });
    }

    public record Book(String trip) implements ExternalStep<Agency, String> {
      public CompletionStage<String> run(Agency agency, Attempt attempt) {
        return agency.post("/rooms", trip, attempt).thenCombine(agency.post("/flights", trip, attempt), String::concat);
      }

      public CompletionStage<?> undo(Agency agency, String bookings, Attempt attempt) {
        return agency.post("/cancellations", trip, attempt);
      }
    }
  }

  public static void main(String[] args) {
    Saga<String, String> trip =
        Saga.of("trip", String.class, plan -> plan.step("book", (name, done) -> new Agency.Book(done.id())));
    Skald.run(
        args,
        config ->
            App.named("trips")
                .saga(trip)
                .service(Service.of("agency", Agency.class, new Agency(URI.create(config.app("provider")))).withKeyLifetime(Duration.ofHours(3))));
  }
}
