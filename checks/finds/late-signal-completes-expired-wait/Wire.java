import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A wire transfer that must be approved within ten seconds. */
public class Wire {
  public record Nothing() {}

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("wire").saga(
        Saga.of("wire", Nothing.class, plan -> plan.awaitSignal("approval", Nothing.class, Duration.ofSeconds(10)))));
  }
}
