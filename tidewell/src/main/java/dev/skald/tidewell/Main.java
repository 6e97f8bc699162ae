package dev.skald.tidewell;

import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** Runs one node. The only argument is the path of its {@code node.toml}. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    Skald.run(
        args,
        config ->
            Tidewell.app(
                URI.create(config.app("provider")),
                Integer.parseInt(config.app().getOrDefault("providerMaxPerSecond", "0")),
                Integer.parseInt(config.app().getOrDefault("providerMaxInFlight", "0")),
                Duration.ofSeconds(
                    Long.parseLong(config.app().getOrDefault("checkoutDeadlineSeconds", "30")))));
  }
}
