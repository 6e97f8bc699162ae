import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A root whose one child waits for a signal. */
public class Family {
  public record Nothing() {}

  public static void main(String[] args) {
    Saga<Nothing, Nothing> child = Saga.of("child", Nothing.class, plan -> plan.awaitSignal("go", Nothing.class, Duration.ofSeconds(25)));
    Saga<Nothing, Void> root = Saga.of("root", Nothing.class, plan -> plan.child("one", child, (in, done) -> in));
    Skald.run(args, config -> App.named("family").saga(child).saga(root));
  }
}
