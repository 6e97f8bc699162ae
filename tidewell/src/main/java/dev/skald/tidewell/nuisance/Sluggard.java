package dev.skald.tidewell.nuisance;

import dev.skald.api.Action;
import dev.skald.api.Attempt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;

/** A service whose action blocks where it should not. */
public final class Sluggard {
  /** Takes that long before it returns its stage. */
  public record Dawdle(long millis) implements Action<Sluggard, Long> {
    @Override
    public CompletionStage<Long> run(Sluggard service, Attempt attempt) {
      Nuisance.block(millis);
      return CompletableFuture.completedFuture(millis);
    }
  }
}
