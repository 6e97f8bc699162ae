package dev.skald.marketplace;

import dev.skald.api.RemoteService;
import dev.skald.api.RemoteStep;
import java.net.URI;

/** The loyalty team's workers. Their code is in {@code loyalty/}, and they deploy it themselves. */
public record Loyalty(URI endpoint, String secret) implements RemoteService {
  /** Takes a buyer's points, and is refused if they have too few. */
  public record Redeem(String buyer, int points) implements RemoteStep<Credit> {}

  /** What the points were worth. */
  public record Credit(long cents) {}
}
