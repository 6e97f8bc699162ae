package dev.skald.examples.spring;

import dev.skald.api.App;
import dev.skald.api.Service;
import dev.skald.node.Skald;
import java.time.Duration;
import org.springframework.boot.ApplicationArguments;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.context.annotation.Bean;

/** A Skald node inside a Spring Boot application. */
@SpringBootApplication
public class Application {
  public static void main(String[] args) {
    SpringApplication.run(Application.class, args);
  }

  /** Spring closes the node before the beans that it depends on, such as the database's pool. */
  @Bean
  Skald skald(ApplicationArguments arguments, Invoices invoices) {
    App app =
        App.named("billing")
            .object("account", new Account(0))
            .saga(Purchase.SAGA)
            // The table keeps its keys for good, and the pool has ten connections.
            .service(
                Service.of("invoices", Invoices.class, invoices)
                    .withKeyLifetime(Duration.ofDays(3650))
                    .withAccount("invoices")
                    .withLimits(0, 10));
    return Skald.start(arguments.getNonOptionArgs().toArray(String[]::new), config -> app);
  }
}
