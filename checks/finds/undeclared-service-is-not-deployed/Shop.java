import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** Only build 2 declares how long its bank remembers a key. */
public class Shop {
  public record Bank() {}

  public record Till(long cents) {}

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("shop").object("till", new Till(0))
        .service(Service.of("bank", Bank.class, new Bank())
            .withKeyLifetime(Duration.ofHours(3)) // build 2
        ));
  }
}
