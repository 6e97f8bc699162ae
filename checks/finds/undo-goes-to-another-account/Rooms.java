import dev.skald.api.*;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletionStage;

/** A booking holds a room at a provider. Build 2 moves to another account there, and renames it. */
public class Rooms {
  record Receipt(String id) {}

  public record Hotel(URI api, String token) {
    Http.Request post(String path, String name, String value) {
      return Http.post(api.resolve(path), new TreeMap<>(Map.of("apiKey", token, name, value)));
    }

    public record Hold(String guest)
        implements HttpAction<Hotel, String>, ExternalStep<Hotel, String> {
      public Http.Request request(Hotel hotel, Attempt attempt) {
        return hotel.post("/hold", "guest", guest);
      }

      public String read(Http.Response answer) {
        if (answer.status() != 200) throw answer.retryLater();
        return answer.json(Receipt.class).id();
      }

      /** The provider gives 404 for a hold that it has already dropped. */
      public CompletionStage<?> undo(Hotel hotel, String hold, Attempt attempt) {
        return attempt.http(
            hotel.post("/release", "id", hold),
            answer -> {
              if (answer.status() != 200 && answer.status() != 404) throw answer.retryLater();
              return answer.status();
            });
      }
    }
  }

  static final Saga<String, String> BOOK =
      Saga.of(
          "book",
          String.class,
          plan -> {
            plan.step("hold", (guest, done) -> new Hotel.Hold(guest));
            return plan.awaitSignal("paid", String.class, Duration.ofHours(1));
          });

  public static void main(String[] args) {
    String account = "first"; // build 1
    String account = "second"; // build 2
    Hotel hotel = new Hotel(URI.create(System.getenv("HOTEL")), "key-of-" + account);
    Service<Hotel> service =
        Service.of("hotel", Hotel.class, hotel)
            .withKeyLifetime(Duration.ofHours(24))
            .withAccount(account);
    Skald.run(args, config -> App.named("rooms").service(service).saga(BOOK));
  }
}
