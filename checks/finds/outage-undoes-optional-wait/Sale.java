import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A sale that goes on by itself if no signal comes. */
public class Sale {
  public record Nothing() {}

  public record Count(long steps) {
    public record Add() implements Step<Count> {
      public Count apply(Count count, Turn<Count> turn) {
        return new Count(count.steps + 1);
      }

      public Count undo(Count count, Turn<Count> turn) {
        return new Count(count.steps - 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("sale").object("count", new Count(0)).saga(Saga.of("sale", Nothing.class, plan -> {
      plan.deadline(Duration.ofSeconds(5));
      plan.step("authorize", (in, done) -> new Count.Add().to(done.id()));
      plan.awaitSignalOrContinue("authenticated", Nothing.class, Duration.ofSeconds(6));
      return plan.step("capture", (in, done) -> new Count.Add().to(done.id()));
    })));
  }
}
