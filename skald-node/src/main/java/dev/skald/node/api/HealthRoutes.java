package dev.skald.node.api;

import static dev.skald.node.api.Access.ANYONE;
import static dev.skald.node.api.Actions.now;
import static io.netty.handler.codec.http.HttpMethod.GET;

import dev.skald.node.http.Answer;
import java.util.Map;

/** The routes under {@code /health}, which need no token. */
record HealthRoutes(Views views) {
  void addTo(RouteTable routes) {
    routes.add(GET, "health", ANYONE, in -> now(health()));
    routes.add(GET, "health/alive", ANYONE, in -> now(liveness()));
    routes.add(GET, "health/safe-to-stop", ANYONE, in -> now(safetyToStop()));
    routes.add(GET, "health/steady", ANYONE, in -> now(steadiness()));
  }

  private Answer health() {
    return views.healthy()
        ? Answer.json(Map.of("healthy", true))
        : Answer.problem(503, views.whyUnhealthy());
  }

  private Answer liveness() {
    return views.alive()
        ? Answer.json(Map.of("alive", true))
        : Answer.problem(503, "One of this node's event loops is stuck");
  }

  private Answer safetyToStop() {
    return views.safeToStop()
        ? Answer.json(Map.of("safeToStop", true))
        : Answer.problem(503, "One of this node's shards has a replica that is down or behind");
  }

  private Answer steadiness() {
    return views.steady()
        ? Answer.json(Map.of("steady", true))
        : Answer.problem(
            503, "This node is not healthy, or has a replica that lags or hears no leader");
  }
}
