import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Duration;

/** A deposit that can be claimed only once it has matured. */
public class Deposits {
  public record Deposit(String owner, long maturesAt) {}

  public record Claim(String by, int number) {}

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("deposits").saga(Saga.of("deposit", Deposit.class, plan ->
        plan.awaitSignal("claim", Claim.class, Duration.ofHours(1)).matching((deposit, claim) ->
            claim.by().equals(deposit.owner()) && System.currentTimeMillis() >= deposit.maturesAt()))));
  }
}
