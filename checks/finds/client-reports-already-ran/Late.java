import dev.skald.client.*;
import dev.skald.tidewell.*;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Prints what the client says of a checkout whose retention has passed. */
public class Late {
  public static void main(String[] args) throws Exception {
    var node = URI.create(args[0]);
    var cart = new Checkout("ada", List.of(new Checkout.Line("s", 1)), 0, 0, "ok", new Checkout.Address("GB"), null);
    var wait = Duration.ofSeconds(10);
    try (var skald = SkaldClient.connect(Tidewell.app(node), List.of(node), args[1])) {
      skald.run(Checkout.SAGA, "17", cart, wait);
      Thread.sleep(4000);
      Map<String, Supplier<?>> requests = new TreeMap<>(Map.of(
          "start", () -> skald.start(Checkout.SAGA, "17", cart),
          "run", () -> skald.run(Checkout.SAGA, "17", cart, wait),
          "await", () -> skald.await(Checkout.SAGA, "17", wait),
          "inspect", () -> skald.inspect(Checkout.SAGA, "17"),
          "cancel", () -> skald.cancel(Checkout.SAGA, "17"),
          "journal", () -> skald.journal(Checkout.SAGA, "17", JournalPage.NEWEST, 10)));
      requests.forEach((name, request) -> {
        try {
          System.out.println(name + ": " + request.get());
        } catch (SkaldException failure) {
          System.out.println(name + ": " + (failure.alreadyRan() ? "already ran" : failure));
        }
      });
    }
  }
}
