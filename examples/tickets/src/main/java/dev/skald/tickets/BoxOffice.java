package dev.skald.tickets;

import dev.skald.api.App;
import dev.skald.api.Service;
import dev.skald.node.Skald;
import java.net.URI;
import java.time.Duration;

/** The application. Give it the card provider's address with {@code --app provider=URL}. */
public final class BoxOffice {
  private BoxOffice() {}

  public static App app(URI provider) {
    return App.named("tickets")
        .object("show", new Show(0, 0, 0))
        .object("customer", new Customer(0, 0))
        .service(
            Service.of("payments", Payments.class, new Payments(provider))
                .withKeyLifetime(Duration.ofHours(3)))
        .saga(Sale.SAGA);
  }

  public static void main(String[] args) {
    Skald.run(args, config -> app(URI.create(config.app("provider"))));
  }
}
