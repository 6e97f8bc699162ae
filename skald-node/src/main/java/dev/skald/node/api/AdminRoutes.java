package dev.skald.node.api;

import static dev.skald.node.api.Access.ADMIN;
import static dev.skald.node.api.Access.INSPECT;
import static dev.skald.node.api.Actions.ask;
import static dev.skald.node.api.Actions.askWithBody;
import static dev.skald.node.api.Actions.later;
import static dev.skald.node.api.Actions.now;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Request.Pause.Verb;
import dev.skald.model.wire.MalformedException;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The operator's routes, under {@code /v1/admin}. */
record AdminRoutes(Executor loop, Core core, Views views, Supplier<Topology> topology) {
  void addTo(RouteTable routes) {
    addNodes(routes);
    addBackups(routes);
    addBuilds(routes);
    addWork(routes);
    new SinkRoutes(core, views).addTo(routes);
  }

  private void addNodes(RouteTable routes) {
    routes.add(GET, "v1/admin/node", INSPECT, in -> later(loop, views::node));
    routes.add(GET, "v1/admin/cluster", INSPECT, this::cluster);
    routes.add(POST, "v1/admin/found", ADMIN, in -> found(""));
    routes.add(POST, "v1/admin/found/*", ADMIN, in -> found(in.segment(3)));
    routes.add(GET, "v1/admin/nodes", INSPECT, in -> directory("list", ""));
    routes.add(PUT, "v1/admin/nodes/*", ADMIN, in -> directory("add", in.segment(3)));
    for (String verb : List.of("drain", "remove", "activate", "lead", "lead-nothing")) {
      routes.add(POST, "v1/admin/nodes/*/" + verb, ADMIN, in -> directory(verb, in.segment(3)));
    }
    routes.add(POST, "v1/admin/rebuild", ADMIN, in -> directory("rebuild", ""));
    routes.add(POST, "v1/admin/replicas/*", ADMIN, in -> directory("replicas", in.segment(3)));
    routes.add(POST, "v1/admin/home/*", ADMIN, in -> directory("home", in.segment(3)));
    routes.add(POST, "v1/admin/clear-home", ADMIN, in -> directory("clear-home", ""));
    routes.add(POST, "v1/admin/shards/*/split", ADMIN, in -> directory("split", in.segment(3)));
    routes.add(
        POST,
        "v1/admin/assume-lost/*",
        ADMIN,
        in -> later(loop, () -> views.assumeLost(in.segment(3))));
  }

  private void addBackups(RouteTable routes) {
    BackupRoutes backups = new BackupRoutes(views::cuts);
    routes.add(GET, "v1/admin/founding", ADMIN, in -> directory("founding", ""));
    routes.add(POST, "v1/admin/cuts/*/*", ADMIN, in -> ask(core, BackupRoutes.reach(in)));
    routes.add(POST, "v1/admin/arms/*/*", ADMIN, in -> ask(core, BackupRoutes.arm(in)));
    routes.add(GET, "v1/admin/cuts/*/*", ADMIN, in -> later(loop, backups.describe(in)));
    routes.add(GET, "v1/admin/cuts/*/*/*", ADMIN, in -> later(loop, backups.read(in)));
    routes.add(POST, "v1/admin/cuts/*/*/release", ADMIN, in -> later(loop, backups.release(in)));
    routes.add(PUT, "v1/admin/backups/*", ADMIN, this::backUp);
    routes.add(POST, "v1/admin/release-calls/*", ADMIN, this::releaseCalls);
    routes.add(
        POST, "v1/admin/end-recovery/*", ADMIN, in -> ask(core, BackupRoutes.endRecovery(in)));
  }

  private Action releaseCalls(Incoming in) throws Rejection {
    Request release = BackupRoutes.releaseCalls(in);
    return later(
        loop,
        () ->
            views
                .oldClustersSurvivor()
                .thenComposeAsync(
                    survivor -> {
                      CompletableFuture<Answer> answer = new CompletableFuture<>();
                      if (survivor.isPresent()) {
                        answer.complete(BackupRoutes.refusalBeside(survivor.get()));
                      } else {
                        core.submit(
                            List.of(release), all -> answer.complete(Answer.of(all.getFirst())));
                      }
                      return answer;
                    },
                    loop));
  }

  private void addBuilds(RouteTable routes) {
    routes.add(GET, "v1/admin/builds", INSPECT, in -> directory("builds", ""));
    routes.add(PUT, "v1/admin/builds/next", ADMIN, in -> directory("announce", ""));
    routes.add(POST, "v1/admin/builds/withdraw", ADMIN, in -> directory("withdraw", ""));
    routes.add(PUT, "v1/admin/builds/routes/*", ADMIN, in -> directory("route", in.segment(4)));
    routes.add(
        POST,
        "v1/admin/builds/routes/*/clear",
        ADMIN,
        in -> directory("clear-route", in.segment(4)));
    routes.add(GET, "v1/admin/needs", INSPECT, this::needs);
  }

  private void addWork(RouteTable routes) {
    Finding finding = new Finding(core, topology);
    routes.add(
        GET,
        "v1/admin/running",
        INSPECT,
        in -> finding.list(in, Request.ListRunning::new, "sagas"));
    routes.add(
        GET,
        "v1/admin/stalled",
        INSPECT,
        in -> finding.list(in, Request.ListStalled::new, "stalled"));
    routes.add(GET, "v1/admin/calls/*/*", INSPECT, finding::stalledCalls);
    routes.add(
        GET,
        "v1/admin/calls/*/*/*",
        INSPECT,
        in -> ask(core, new Request.Choices(in.address(3), in.segment(5))));
    routes.add(GET, "v1/admin/locate/*/*", INSPECT, this::locate);
    routes.add(
        POST,
        "v1/admin/cancel/*/*/*",
        ADMIN,
        in -> ask(core, new Request.CancelAt(in.address(3), in.caller.name(), in.segment(5))));
    routes.add(
        POST,
        "v1/admin/retry/*/*",
        ADMIN,
        in -> ask(core, new Request.Retry(in.address(3), in.key(Api.IDEMPOTENCY_KEY))));
    routes.add(GET, "v1/admin/paused", INSPECT, in -> pausing(Verb.LIST, "", ""));
    routes.add(
        POST, "v1/admin/pause/*/*", ADMIN, in -> pausing(Verb.PAUSE, in.segment(3), in.segment(4)));
    routes.add(
        POST,
        "v1/admin/resume/*/*",
        ADMIN,
        in -> pausing(Verb.RESUME, in.segment(3), in.segment(4)));
    routes.add(POST, "v1/admin/resume/*", ADMIN, in -> pausing(Verb.RESUME, in.segment(3), ""));
    routes.add(
        POST,
        "v1/admin/dismiss/*/*/*",
        ADMIN,
        in -> ask(core, new Request.Dismiss(in.address(3), in.segment(5))));
    routes.add(
        POST,
        "v1/admin/purge/*/*",
        ADMIN,
        in -> ask(core, new Request.Purge(in.address(3), in.caller.name())));
    routes.add(POST, "v1/admin/resolve/*/*/*", ADMIN, this::resolve);
  }

  private Action resolve(Incoming in) throws Rejection {
    String key = in.key(Api.IDEMPOTENCY_KEY);
    return askWithBody(core, body -> new Request.Resolve(in.address(3), in.segment(5), body, key));
  }

  private Action directory(String verb, String subject) {
    return askWithBody(core, body -> new Request.Cluster(verb, subject, body));
  }

  private Action cluster(Incoming in) throws Rejection {
    String nodes = in.parameter("nodes");
    if (in.parameter("page").isEmpty()) {
      Set<String> names = nodes.isEmpty() ? Set.of() : Set.copyOf(List.of(nodes.split(",", -1)));
      return later(loop, () -> views.cluster(names));
    }
    long page = Incoming.wholeNumber(in.parameter("page"));
    if (page < 0 || !nodes.isEmpty()) {
      throw new Rejection(400, "page must be a whole number, and can't be given with nodes");
    }
    return later(loop, () -> views.clusterPage((int) page));
  }

  private Action found(String volumes) {
    return later(loop, () -> views.found(volumes));
  }

  private Action backUp(Incoming in) {
    return (body, done) -> later(loop, () -> views.backUp(in.segment(3), body)).run(body, done);
  }

  private Action needs(Incoming in) throws Rejection {
    try {
      return ask(core, Request.ListNeeds.from(in.parameter("cursor")));
    } catch (MalformedException notOurs) {
      throw new Rejection(400, "The cursor must be the \"next\" of an earlier page");
    }
  }

  private Action pausing(Verb verb, String type, String handler) {
    Pausing all = new Pausing(topology.get(), verb, type, handler);
    return (body, done) -> core.gather(all.requests, all::answer, done);
  }

  private Action locate(Incoming in) {
    return now(views.locate(in.address(3)));
  }
}
