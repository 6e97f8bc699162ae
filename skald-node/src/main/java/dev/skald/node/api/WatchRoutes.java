package dev.skald.node.api;

import static io.netty.handler.codec.http.HttpMethod.GET;

import dev.skald.core.request.Request;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import java.util.List;
import java.util.concurrent.Semaphore;

/** The routes that wait for one object or saga to change. */
final class WatchRoutes {
  private final Core core;
  private final Semaphore places;

  /** All of a node's loops share the {@code places} for watchers. */
  WatchRoutes(Core core, Semaphore places) {
    this.core = core;
    this.places = places;
  }

  void addTo(RouteTable routes) {
    routes.add(GET, "v1/objects/*/*/watch", Access.READ, in -> poll(in, false));
    routes.add(GET, "v1/sagas/*/*/watch", Access.STATUS, in -> poll(in, true));
  }

  private Action poll(Incoming in, boolean saga) throws Rejection {
    in.allowOnly("after");
    Request watch =
        new Request.Watch(
            in.address(2), saga, in.parameter("after"), in.waitMillis(), in.caller.name());
    return (body, done) -> {
      if (!places.tryAcquire()) {
        throw new Rejection(429, "This node has as many watchers as it can hold");
      }
      core.submit(
          List.of(watch),
          in.hurried,
          responses -> {
            places.release();
            done.accept(Answer.of(responses.getFirst()).with("cache-control", "no-store"));
          });
    };
  }
}
