package dev.skald.node.api;

import static dev.skald.node.api.Access.ANYONE;
import static dev.skald.node.api.Actions.later;
import static dev.skald.node.api.Actions.now;
import static io.netty.handler.codec.http.HttpMethod.GET;

import dev.skald.node.backup.OldCluster;
import dev.skald.node.http.Answer;
import java.util.Map;
import java.util.concurrent.Executor;

/** The routes under {@code /health}, which need no token. */
record HealthRoutes(Views views, Executor loop) {
  void addTo(RouteTable routes) {
    routes.add(GET, "health", ANYONE, in -> now(health()));
    routes.add(
        GET,
        "health/alive",
        ANYONE,
        in -> now(liveness().with(OldCluster.HEADER, views.clusterMark())));
    routes.add(
        GET,
        "health/safe-to-stop",
        ANYONE,
        in -> later(loop, () -> views.safeToStop().thenApply(HealthRoutes::safetyToStop)));
    routes.add(GET, "health/steady", ANYONE, in -> now(steadiness()));
  }

  private Answer health() {
    if (!views.healthy()) {
      return Answer.problem(503, views.whyUnhealthy());
    }
    return Answer.json(
        views.behindRouters()
            ? Map.of("healthy", true, "behindRouters", true)
            : Map.of("healthy", true));
  }

  private Answer liveness() {
    return views.alive()
        ? Answer.json(Map.of("alive", true))
        : Answer.problem(503, "One of this node's event loops is stuck");
  }

  private static Answer safetyToStop(boolean safe) {
    return safe
        ? Answer.json(Map.of("safeToStop", true))
        : Answer.problem(
            503,
            "One of this node's shards has a replica that is down, behind or cut off from another");
  }

  private Answer steadiness() {
    return views.steady()
        ? Answer.json(Map.of("steady", true))
        : Answer.problem(
            503, "This node is not healthy, or has a replica that lags or hears no leader");
  }
}
