package dev.skald.tidewell;

import dev.skald.api.App;
import dev.skald.node.Skald;
import dev.skald.node.config.NodeConfig;
import dev.skald.tidewell.nuisance.Nuisance;
import java.net.URI;
import java.time.Duration;

/** Runs one node. The only argument is the path of its {@code node.toml}. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    Skald.run(args, Main::app);
  }

  private static App app(NodeConfig config) {
    App app =
        Tidewell.app(
            URI.create(config.app("provider")),
            Integer.parseInt(config.app().getOrDefault("providerMaxPerSecond", "0")),
            Integer.parseInt(config.app().getOrDefault("providerMaxInFlight", "0")),
            Duration.ofSeconds(
                Long.parseLong(config.app().getOrDefault("checkoutDeadlineSeconds", "30"))));
    if (Boolean.parseBoolean(config.app().get("placeByPrefix"))) {
      app = Tidewell.nearCustomers(app);
    }
    if (Boolean.parseBoolean(config.app().get("customerIndex"))) {
      app = Tidewell.withCustomerIndex(app);
    }
    if (Boolean.parseBoolean(config.app().get("fullFeed"))) {
      app = Tidewell.withFullFeed(app);
    }
    return Boolean.parseBoolean(config.app().get("nuisance")) ? Nuisance.addTo(app) : app;
  }
}
