package dev.skald.node.webhook;

import dev.skald.api.App;
import dev.skald.api.Webhook;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.KeptKeys;
import dev.skald.node.http.Rejection;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/** An application's webhooks, by name. */
public final class Webhooks implements AutoCloseable {
  /** How long a request may wait for its verifier and its mapping. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Map<String, Endpoint> endpoints = new HashMap<>();

  public Webhooks(App app, Supplier<KeptKeys> keys, Duration timeout) {
    if (app.webhooks().isEmpty()) {
      return;
    }
    Catalog catalog = new Catalog(app);
    for (Webhook<?> webhook : app.webhooks()) {
      var translator = new Translator<>(webhook, catalog, keys);
      endpoints.put(webhook.name(), new Endpoint(webhook.name(), translator, timeout));
    }
  }

  public Endpoint named(String name) throws Rejection {
    Endpoint endpoint = endpoints.get(name);
    if (endpoint == null) {
      throw new Rejection(404, "There is no such webhook");
    }
    return endpoint;
  }

  @Override
  public void close() {
    endpoints.values().forEach(Endpoint::close);
  }
}
