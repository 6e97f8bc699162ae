import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.skald.api.*;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An order that may have a limit. */
public class Orders {
  public record Limit(String currency, long cents) {}

  public record Order(
      int items,
      @JsonUnwrapped(prefix = "limit_") // build 1
      @Nullable Limit limit) {
    @Exposed
    public record Place(
        int items,
        @JsonUnwrapped(prefix = "limit_") // build 1
        @Nullable Limit limit) implements Event<Order> {
      public Order apply(Order old, Turn<Order> turn) {
        return new Order(items, limit);
      }
    }
  }

  static final App APP = App.named("orders").object("order", new Order(0, null));

  /** Usage: Reader URL TOKEN. Prints the limit as the Java client reads it, or "refused". */
  public static class Reader {
    public static void main(String[] args) {
      try (SkaldClient skald = SkaldClient.connect(APP, List.of(URI.create(args[0])), args[1])) {
        System.out.println(skald.state(Order.class, "o").limit());
      } catch (IllegalArgumentException refused) {
        System.out.println("refused");
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> APP);
  }
}
