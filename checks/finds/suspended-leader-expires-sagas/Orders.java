import dev.skald.api.App;
import dev.skald.api.Saga;
import dev.skald.node.Skald;
import java.time.Duration;

public class Orders {
  static final Saga<Integer, Integer> ORDER =
      Saga.of(
          "order",
          Integer.class,
          plan -> plan.awaitSignal("paid", Integer.class, Duration.ofSeconds(30)));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("orders").saga(ORDER));
  }
}
