import dev.skald.api.App;
import dev.skald.client.AsyncClient;
import dev.skald.client.ClientOptions;
import dev.skald.client.SkaldClient;
import dev.skald.client.SkaldException;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;

/** Usage: Sender URL TOKEN QUEUE_BYTES. Prints "pause" or "resume" for the node, and waits. */
public class Sender {
  public static void main(String[] args) throws InterruptedException {
    App app = App.named("carts").object("cart", new Carts.Cart(List.of()));
    ClientOptions options =
        ClientOptions.of(List.of(URI.create(args[0])), args[1])
            .withMaxQueuedBytes(Integer.parseInt(args[2]));
    try (SkaldClient skald = SkaldClient.connect(app, options)) {
      for (int cart = 0; cart < 10; cart++) {
        clearAndAdd(skald.async(), "c" + cart);
      }
    }
  }

  private static void clearAndAdd(AsyncClient skald, String cart) throws InterruptedException {
    ask("pause");
    for (int i = 0; i < 4; i++) { // So that the next two share a batch.
      skald.send(new Carts.Cart.Add("item"), "busy" + i);
    }
    CountDownLatch answered = new CountDownLatch(1);
    skald.send(new Carts.Cart.Add("item"), "other").thenRun(() -> {
      answered.countDown();
      LockSupport.parkNanos(300_000_000);
    });
    var clear = skald.send(new Carts.Cart.Clear(), cart, "clear");
    ask("resume");
    answered.await();
    ask("pause briefly");
    skald.send(new Carts.Cart.Add("item"), "busy0");
    boolean early = !clear.isDone();
    var add = skald.send(new Carts.Cart.Add("x".repeat(10_000)), cart, "add");
    ask(cart + " " + early + " " + status(clear) + " " + status(add));
  }

  private static void ask(String line) {
    IO.println(line);
    IO.readln();
  }

  private static int status(CompletableFuture<Void> call) {
    return call.handle((none, e) -> e == null ? 200 : ((SkaldException) e.getCause()).status())
        .join();
  }
}
