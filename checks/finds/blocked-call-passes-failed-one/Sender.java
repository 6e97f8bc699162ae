import dev.skald.api.App;
import dev.skald.client.ClientOptions;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Usage: Sender URL TOKEN QUEUE_BYTES. Passes a clear and an add to each cart that it reads. */
public class Sender {
  public static void main(String[] args) {
    App app = App.named("carts").object("cart", new Carts.Cart(List.of()));
    ClientOptions options =
        ClientOptions.of(List.of(URI.create(args[0])), args[1])
            .withMaxQueuedBytes(Integer.parseInt(args[2]));
    try (SkaldClient skald = SkaldClient.connect(app, options)) {
      for (String cart; (cart = IO.readln()) != null; ) {
        var clear = skald.async().send(new Carts.Cart.Clear(), cart, "clear");
        IO.println("passing");
        var add = skald.async().send(new Carts.Cart.Add("x".repeat(10_000)), cart, "add");
        IO.println(status(clear) + " " + status(add));
      }
    }
  }

  private static int status(CompletableFuture<Void> call) {
    return call.handle((none, e) -> e == null ? 200 : ((SkaldException) e.getCause()).status())
        .join();
  }
}
