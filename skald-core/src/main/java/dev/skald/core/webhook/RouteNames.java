package dev.skald.core.webhook;

import dev.skald.api.App;
import dev.skald.api.Webhook;
import java.util.ArrayList;
import java.util.List;

/**
 * Whose events a build takes for one webhook's. Of a route in neither list it knows nothing.
 *
 * @param own the webhook's name, and its declared former ones
 * @param others the names of all other webhooks, present or declared former
 */
public record RouteNames(List<String> own, List<String> others) {
  public static RouteNames of(App app, String route) {
    List<String> own = new ArrayList<>();
    List<String> others = new ArrayList<>();
    for (Webhook<?> webhook : app.webhooks()) {
      (route.equals(webhook.name()) ? own : others).add(webhook.name());
    }
    for (Webhook.Former former : app.formerWebhooks()) {
      (route.equals(former.renamedTo()) ? own : others).add(former.name());
    }
    return new RouteNames(List.copyOf(own), List.copyOf(others));
  }
}
