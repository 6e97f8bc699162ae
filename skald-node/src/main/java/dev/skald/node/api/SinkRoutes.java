package dev.skald.node.api;

import static dev.skald.node.api.Access.SINK;
import static dev.skald.node.api.Actions.ask;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import java.util.List;
import java.util.Map;

/** What a Kafka sink keeps in the cluster: notes in the directory, and marks on every shard. */
record SinkRoutes(Core core, Views views) {
  void addTo(RouteTable routes) {
    routes.add(PUT, "v1/admin/sinks/*", SINK, in -> note("note-sink", in));
    routes.add(POST, "v1/admin/sinks/*/reset", SINK, in -> note("forget-sink", in));
    routes.add(GET, "v1/admin/sinks/*/marks/*", SINK, in -> marks(in, false));
    routes.add(PUT, "v1/admin/sinks/*/marks/*", SINK, in -> marks(in, true));
  }

  /** Refuses a sink's request that names another history. One that names none is for any. */
  static void requireHistory(Views views, String named) throws Rejection {
    if (!named.isEmpty() && !named.equals(views.history())) {
      throw new Rejection(503, "The request is for another history than this node's");
    }
  }

  private Action note(String verb, Incoming in) throws Rejection {
    byte[] history = in.parameter("history").getBytes(UTF_8);
    return ask(core, new Request.Cluster(verb, in.segment(3), history));
  }

  private Action marks(Incoming in, boolean writes) throws Rejection {
    String list = in.segment(3);
    long hash = Incoming.wholeNumber(in.segment(5));
    if (hash < 0 || hash >= Topology.HASHES) {
      throw new Rejection(400, "The hash must be a whole number below " + Topology.HASHES);
    }
    String history = in.parameter("history");
    return (body, done) -> {
      requireHistory(views, history);
      core.submit(
          List.of(new Request.SinkList((int) hash, list, writes ? read(body) : Map.of())),
          responses -> done.accept(Answer.of(responses.getFirst())));
    };
  }

  private static Map<String, Mark> read(byte[] body) throws Rejection {
    try {
      return body.length == 0 ? Map.of() : Json.read(body, SinkMarks.class).marks();
    } catch (BadJsonException e) {
      throw new Rejection(400, "The body must give marks by their partitions");
    }
  }
}
