package dev.skald.node.webhook;

import dev.skald.api.App;
import dev.skald.api.Plan;
import dev.skald.api.Webhook;
import dev.skald.core.webhook.RouteNames;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.deploy.Agreement;
import dev.skald.node.http.Rejection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** An application's webhooks, by name. */
public final class Webhooks implements AutoCloseable {
  /** How long a request may wait for its verifier and its mapping. */
  public static final Duration TIMEOUT = Duration.ofSeconds(10);

  private final Map<String, Endpoint> endpoints = new HashMap<>();

  /** By saga and signal, whether every plan that waits for it has opened it to clients. */
  private final Map<List<String>, Boolean> exposed = new HashMap<>();

  /** {@code code} must change with anything but its manifest that may change an app's functions. */
  public Webhooks(App app, long code, Supplier<Agreement> agreement, Duration timeout) {
    if (app.webhooks().isEmpty()) {
      return;
    }
    Catalog catalog = new Catalog(app);
    for (Webhook<?> webhook : app.webhooks()) {
      var translator =
          new Translator<>(
              webhook, RouteNames.of(app, webhook.name()), catalog, catalog.digest() ^ code);
      endpoints.put(webhook.name(), new Endpoint(webhook, translator, agreement, timeout));
    }
    for (SagaModel plan : catalog.sagas()) {
      for (Plan.Entry<?> step : plan.saga().steps()) {
        if (plan.signalStep(step.name()) >= 0) {
          exposed.merge(
              List.of(plan.saga().name(), step.name()),
              step.options().exposed(),
              Boolean::logicalAnd);
        }
      }
    }
  }

  /** A webhook's function can give any signal, so all are reserved unless their plans open them. */
  public boolean reserves(String saga, String signal) {
    return !endpoints.isEmpty() && !exposed.getOrDefault(List.of(saga, signal), false);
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
