package dev.skald.cli.ops;

import dev.skald.cli.remote.ClusterCommand;
import dev.skald.cli.remote.Screen;
import dev.skald.client.HttpCall;
import dev.skald.client.Transport;
import dev.skald.model.deploy.PlanRoutes;
import dev.skald.model.json.Json;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@CommandLine.Command(
    name = "route",
    description = "Send new sagas to an earlier version of their plan, or list such routes.")
final class RouteCommand extends ClusterCommand {
  private static final Duration POLL = Duration.ofMillis(250);
  private static final int MOST_POLLS = 120;
  private static final HttpCall BUILDS = HttpCall.of("GET", "v1", "admin", "builds");

  @Parameters(index = "0", arity = "0..1", paramLabel = "TYPE", description = "The saga's type.")
  private @Nullable String type;

  @Option(names = "--plan", paramLabel = "VERSION", description = "The version for new sagas.")
  private @Nullable Integer plan;

  @Option(names = "--clear", description = "Let new sagas have the latest version again.")
  private boolean clear;

  @Override
  protected JsonNode ask(Transport cluster) {
    JsonNode view = cluster.send(request()).join();
    for (int i = 0; type != null && i < MOST_POLLS && !isHeard(view); i++) {
      LockSupport.parkNanos(POLL.toNanos());
      // The change has been made, so a look that fails must not say otherwise.
      JsonNode last = view;
      view = cluster.send(BUILDS).exceptionally(failure -> last).join();
    }
    return view;
  }

  private HttpCall request() {
    if (type == null && plan == null && !clear) {
      return BUILDS;
    } else if (type == null || clear == (plan != null)) {
      throw new IllegalArgumentException("give a saga's type with either --plan or --clear");
    }
    return plan == null
        ? HttpCall.of("POST", "v1", "admin", "builds", "routes", type, "clear")
        : HttpCall.of("PUT", "v1", "admin", "builds", "routes", type)
            .withBody(Json.write(new PlanRoutes.Target(plan)));
  }

  private static boolean isHeard(JsonNode view) {
    return view.path("heard").asBoolean(false);
  }

  @Override
  protected int exitCode(JsonNode view) {
    return type == null || isHeard(view) ? OK : UNKNOWN;
  }

  @Override
  protected void show(JsonNode view, Screen screen) {
    JsonNode routes = view.path("routes");
    if (routes.isEmpty()) {
      screen.line("New sagas get the latest version of their plan that every node has.");
    }
    routes.forEachEntry(
        (saga, version) -> screen.line("New sagas of " + saga + " get plan " + version + "."));
    if (!isHeard(view)) {
      screen.line("Some nodes may not have heard of that yet.");
    }
  }
}
