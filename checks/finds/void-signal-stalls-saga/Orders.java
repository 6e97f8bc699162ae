import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** An order waits for a handler's signal, which has no body. */
public class Orders {
  static final Saga<String, String> ORDER = Saga.of("order", String.class,
      plan -> plan.awaitSignal("packed", void.class, Duration.ofHours(1)).map(none -> "shipped")); // build 1
      plan -> plan.awaitSignal("packed", Void.class, Duration.ofHours(1)).map(none -> "shipped")); // build 2

  public record Parcel() {
    @Exposed
    public record Pack() implements Event<Parcel> {
      public Parcel apply(Parcel parcel, Turn<Parcel> turn) {
        turn.signal(ORDER, turn.key(), "packed", null);
        return parcel;
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("orders").object("parcel", new Parcel()).saga(ORDER));
  }
}
