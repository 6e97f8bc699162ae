import dev.skald.api.App;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Usage: Sender URL TOKEN PAUSE_NANOS. Prints the clears that got 403, and how many were passed. */
public class Sender {
  public static void main(String[] args) {
    App app = App.named("carts").object("cart", new Carts.Cart(List.of()));
    long pause = Long.parseLong(args[2]);
    long end = System.nanoTime() + 15_000_000_000L;
    int forbidden = 0;
    int passed = 0;
    try (SkaldClient skald = SkaldClient.connect(app, List.of(URI.create(args[0])), args[1])) {
      for (int cart = 0; System.nanoTime() < end; cart++) {
        var clear = skald.async().send(new Carts.Cart.Clear(), "c" + cart, "clear");
        List<CompletableFuture<Void>> behind = new ArrayList<>();
        while (!clear.isDone()) {
          var add = skald.async().send(new Carts.Cart.Add("rope"), "c" + cart);
          if (!clear.isDone()) {
            behind.add(add);
          }
          for (long next = System.nanoTime() + pause; System.nanoTime() < next; ) {
            Thread.onSpinWait();
          }
        }
        if (clear.exceptionNow() instanceof SkaldException e && e.status() == 403) {
          forbidden++;
          if (behind.stream().anyMatch(add -> add.handle((none, error) -> error == null).join())) {
            passed++;
          }
        }
      }
    }
    System.out.println(forbidden + " " + passed);
  }
}
