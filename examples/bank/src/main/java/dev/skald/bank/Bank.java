package dev.skald.bank;

import dev.skald.api.App;
import dev.skald.api.ObjectType;
import dev.skald.api.Service;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** The application, and the main class of its nodes. */
public final class Bank {
  private Bank() {}

  public static App app(URI clearingHouse) {
    return App.named("bank")
        .object(ObjectType.of("account", Account.CLOSED))
        .saga(Transfer.SAGA)
        .saga(Wire.SAGA)
        .service(
            Service.of("clearing", Clearing.class, new Clearing(clearingHouse))
                .withKeyLifetime(Duration.ofHours(3)));
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("clearing"))));
  }
}
