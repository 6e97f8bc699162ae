import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

public class Shop {
  static final Saga<String, String> BUY =
      Saga.of("buy", String.class, plan -> plan.awaitSignal("paid", String.class, Duration.ofHours(1)));

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").saga(BUY));
  }
}
