package dev.skald.tidewell;

import dev.skald.api.App;
import dev.skald.node.Skald;
import dev.skald.node.config.NodeConfig;
import dev.skald.tidewell.nuisance.Nuisance;
import java.net.URI;
import java.time.Duration;
import java.util.stream.Stream;

/** Runs one node. The only argument is the path of its {@code node.toml}. */
public final class Main {
  private Main() {}

  public static void main(String[] args) {
    Skald.run(args, Main::app);
  }

  private static App app(NodeConfig config) {
    App app =
        Tidewell.app(
            payments(config),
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

  /** One simulated provider can't take the whole peak, so a large test names more machines. */
  private static Payments payments(NodeConfig config) {
    String more = config.app().get("moreProviders");
    String all = config.app("provider") + (more == null ? "" : "," + more);
    return Payments.at(Stream.of(all.split(",")).map(URI::create).toList());
  }
}
