package dev.skald.node.api;

import static dev.skald.node.api.Actions.ask;
import static dev.skald.node.api.Actions.askWithBody;
import static dev.skald.node.api.Actions.now;
import static dev.skald.node.api.Actions.later;
import static dev.skald.node.api.Access.ADMIN;
import static dev.skald.node.api.Access.ANYONE;
import static dev.skald.node.api.Access.BATCH;
import static dev.skald.node.api.Access.CALL;
import static dev.skald.node.api.Access.CANCEL;
import static dev.skald.node.api.Access.CONTENTS;
import static dev.skald.node.api.Access.INSPECT;
import static dev.skald.node.api.Access.LIST;
import static dev.skald.node.api.Access.METRICS;
import static dev.skald.node.api.Access.READ;
import static dev.skald.node.api.Access.SIGNAL;
import static dev.skald.node.api.Access.START;
import static dev.skald.node.api.Access.STATUS;
import static dev.skald.node.api.Access.TOKEN;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Request.Pause.Verb;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.MalformedException;
import dev.skald.node.console.Console;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.http.Router;
import dev.skald.node.http.WebSocket;
import dev.skald.node.monitor.RequestMeters;
import dev.skald.node.monitor.RequestMeters.Kind;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope;
import dev.skald.node.webhook.Webhooks;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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
