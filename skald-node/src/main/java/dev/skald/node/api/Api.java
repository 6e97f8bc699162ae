package dev.skald.node.api;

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

/** The routes, for one loop. */
public final class Api implements Router {
  private static final Logger LOG = LoggerFactory.getLogger(Api.class);
  private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
  private static final AsciiString AFTER = AsciiString.cached("Skald-After");

  private interface Handler {
    Action prepare(Incoming in) throws Rejection;
  }

  /** In a pattern, * stands for any one segment. */
  private record Entry(
      HttpMethod method, String[] pattern, Access access, Kind kind, Handler handler) {
    boolean matches(List<String> segments) {
      boolean same = segments.size() == pattern.length;
      for (int i = 0; same && i < pattern.length; i++) {
        same = pattern[i].equals("*") || pattern[i].equals(segments.get(i));
      }
      return same;
    }
  }

  private final List<Entry> entries = new ArrayList<>();
  private final RetryAfterPolicy retryAfter = new RetryAfterPolicy(System.nanoTime());
  private final Executor loop;
  private final Core core;
  private final Views views;
  private final Supplier<Topology> topology;
  private final Finding finding;
  private final Guard guard;
  private final RequestMeters meters;

  public Api(
      Executor loop,
      Core core,
      Views views,
      Supplier<Topology> topology,
      Guard guard,
      Webhooks webhooks,
      RequestMeters meters) {
    this.loop = loop;
    this.core = core;
    this.views = views;
    this.topology = topology;
    finding = new Finding(core, topology);
    this.guard = guard;
    this.meters = meters;

    add(PUT, "v1/sagas/*/*", START, Kind.START, this::start);
    add(POST, "v1/objects/*/*/*", CALL, Kind.CALL, this::call);
    add(GET, "v1/stream", TOKEN, this::stream);
    add(POST, "v1/batch", BATCH, Kind.BATCH, this::batch);
    add(
        GET,
        "v1/objects/*/*",
        READ,
        Kind.READ,
        in -> ask(new Request.Read(in.address(2), in.caller.name())));
    add(GET, "v1/sagas/*/*", STATUS, Kind.READ, this::inspect);
    add(GET, "v1/objects/*/*/journal", READ, this::journal);
    add(GET, "v1/sagas/*/*/journal", READ, this::journal);
    add(POST, "v1/sagas/*/*/signals/*", SIGNAL, this::signal);
    add(POST, "v1/webhooks/*", ANYONE, in -> webhook(webhooks, in));
    add(
        POST,
        "v1/sagas/*/*/cancel",
        CANCEL,
        in ->
            ask(
                new Request.Cancel(
                    in.address(2), in.caller.name(), in.caller.may(Scope.Verb.ADMIN))));
    add(GET, "v1/objects/*/*/schedules", READ, finding::schedules);
    add(GET, "v1/objects/*/*/collections", CONTENTS, finding::collections);
    add(GET, "v1/objects/*", LIST, finding::objects);
    add(GET, "v1/sagas/*", LIST, finding::sagas);
    add(GET, "v1/indexes/*/*", LIST, new IndexRoutes(core, views::catalog)::lookUp);
    add(GET, "v1/changes/*", LIST, finding::changes);
    add(GET, "v1/token", TOKEN, in -> now(describe(in.caller)));
    add(GET, "v1/openapi.json", TOKEN, in -> later(views::openApi));
    add(GET, "v1/routes", TOKEN, in -> now(views.routes(in.parameter("known"))));

    add(GET, "health", ANYONE, in -> now(health()));
    add(GET, "health/alive", ANYONE, in -> now(liveness()));
    add(GET, "health/safe-to-stop", ANYONE, in -> now(safetyToStop()));
    add(GET, "health/steady", ANYONE, in -> now(steadiness()));
    add(GET, "", ANYONE, in -> now(new Answer(302, new byte[0], Map.of("location", "/console"))));
    add(GET, "console", ANYONE, Api::console);
    add(GET, "console/*", ANYONE, Api::console);

    add(GET, "metrics", METRICS, in -> later(views::metrics));
    add(GET, "v1/admin/node", INSPECT, in -> later(views::node));
    add(GET, "v1/admin/cluster", INSPECT, this::cluster);
    add(POST, "v1/admin/found", ADMIN, in -> found(""));
    add(POST, "v1/admin/found/*", ADMIN, in -> found(in.segment(3)));
    add(GET, "v1/admin/nodes", INSPECT, in -> directory("list", ""));
    add(PUT, "v1/admin/nodes/*", ADMIN, in -> directory("add", in.segment(3)));
    for (String verb : List.of("drain", "remove", "activate", "lead", "lead-nothing")) {
      add(POST, "v1/admin/nodes/*/" + verb, ADMIN, in -> directory(verb, in.segment(3)));
    }
    add(POST, "v1/admin/rebuild", ADMIN, in -> directory("rebuild", ""));
    add(POST, "v1/admin/shards/*/split", ADMIN, in -> directory("split", in.segment(3)));
    BackupRoutes backups = new BackupRoutes(views::cuts);
    add(POST, "v1/admin/cuts/*/*", ADMIN, in -> submit(BackupRoutes.reach(in)));
    add(POST, "v1/admin/holds/*/*", ADMIN, in -> submit(BackupRoutes.hold(in)));
    add(GET, "v1/admin/cuts/*/*", ADMIN, in -> later(backups.describe(in)));
    add(GET, "v1/admin/cuts/*/*/*", ADMIN, in -> later(backups.read(in)));
    add(POST, "v1/admin/cuts/*/*/release", ADMIN, in -> later(backups.release(in)));
    add(PUT, "v1/admin/backups/*", ADMIN, this::backUp);
    add(POST, "v1/admin/release-calls/*", ADMIN, in -> submit(BackupRoutes.releaseCalls(in)));
    add(POST, "v1/admin/end-recovery/*", ADMIN, in -> submit(BackupRoutes.endRecovery(in)));
    add(GET, "v1/admin/builds", INSPECT, in -> directory("builds", ""));
    add(PUT, "v1/admin/builds/next", ADMIN, in -> directory("announce", ""));
    add(POST, "v1/admin/builds/withdraw", ADMIN, in -> directory("withdraw", ""));
    add(PUT, "v1/admin/builds/routes/*", ADMIN, in -> directory("route", in.segment(4)));
    add(
        POST,
        "v1/admin/builds/routes/*/clear",
        ADMIN,
        in -> directory("clear-route", in.segment(4)));
    add(GET, "v1/admin/needs", INSPECT, this::needs);
    add(
        GET,
        "v1/admin/running",
        INSPECT,
        in -> finding.list(in, Request.ListRunning::new, "sagas"));
    add(
        GET,
        "v1/admin/stalled",
        INSPECT,
        in -> finding.list(in, Request.ListStalled::new, "stalled"));
    add(
        GET,
        "v1/admin/calls/*/*",
        INSPECT,
        in -> ask(new Request.StalledCalls(in.address(3), in.parameter("cursor"), in.pageSize())));
    add(
        GET,
        "v1/admin/calls/*/*/*",
        INSPECT,
        in -> ask(new Request.Choices(in.address(3), in.segment(5))));
    add(GET, "v1/admin/locate/*/*", INSPECT, this::locate);
    add(
        POST,
        "v1/admin/cancel/*/*/*",
        ADMIN,
        in -> ask(new Request.CancelAt(in.address(3), in.caller.name(), in.segment(5))));
    add(
        POST,
        "v1/admin/retry/*/*",
        ADMIN,
        in -> ask(new Request.Retry(in.address(3), in.key(IDEMPOTENCY_KEY))));
    add(GET, "v1/admin/paused", INSPECT, in -> pausing(Verb.LIST, "", ""));
    add(POST, "v1/admin/pause/*/*", ADMIN, in -> pausing(Verb.PAUSE, in.segment(3), in.segment(4)));
    add(
        POST,
        "v1/admin/resume/*/*",
        ADMIN,
        in -> pausing(Verb.RESUME, in.segment(3), in.segment(4)));
    add(POST, "v1/admin/resume/*", ADMIN, in -> pausing(Verb.RESUME, in.segment(3), ""));
    add(
        POST,
        "v1/admin/dismiss/*/*/*",
        ADMIN,
        in -> ask(new Request.Dismiss(in.address(3), in.segment(5))));
    add(
        POST,
        "v1/admin/purge/*/*",
        ADMIN,
        in -> ask(new Request.Purge(in.address(3), in.caller.name())));
    add(POST, "v1/admin/resolve/*/*/*", ADMIN, this::resolve);
    add(POST, "v1/admin/assume-lost/*", ADMIN, in -> later(() -> views.assumeLost(in.segment(3))));
  }

  @Override
  public Route route(RequestHead head, BooleanSupplier hurried) throws Rejection {
    Incoming in = new Incoming(head, hurried);
    HttpMethod method = head.method().equals(HEAD) ? GET : head.method();
    for (Entry entry : entries) {
      if (entry.method.equals(method) && entry.matches(in.segments)) {
        if (entry.access != ANYONE) {
          in.caller = guard.authenticate(head);
          entry.access.check(in.caller, in);
        }
        // Only the admin scope can cancel an internal saga, and only its shard knows which it is.
        boolean asAdmin =
            entry.access == ADMIN || (entry.access == CANCEL && in.caller.may(Scope.Verb.ADMIN));
        if (asAdmin && !method.equals(GET)) {
          LOG.info("{} asks: {} {}", in.caller.describe(), method, in.printablePath());
        }
        int maxBody =
            method.equals(GET) ? 0 : entry.kind == Kind.BATCH ? Batch.MAX_BYTES : Request.MAX_BODY;
        return new Route(
            maxBody,
            entry.access != ANYONE,
            entry.kind == Kind.BATCH,
            timed(entry.kind, entry.handler.prepare(in)));
      }
    }
    guard.authenticate(head);
    String allowed =
        entries.stream()
            .filter(entry -> entry.matches(in.segments))
            .map(entry -> entry.method.name())
            .collect(Collectors.joining(", "));
    throw allowed.isEmpty()
        ? new Rejection(404, "There is no such route. In a key, write / as %2F")
        : new Rejection(Answer.problem(405, "This route takes " + allowed).with("allow", allowed));
  }

  @Override
  public void rejected(int status) {
    meters.answered(status);
  }

  private void add(HttpMethod method, String pattern, Access access, Handler handler) {
    add(method, pattern, access, Kind.OTHER, handler);
  }

  private void add(HttpMethod method, String pattern, Access access, Kind kind, Handler handler) {
    entries.add(new Entry(method, pattern.split("/", -1), access, kind, handler));
  }

  private Action stream(Incoming in) throws Rejection {
    return WebSocket.Upgrade.of(
        in.head, socket -> new SagaStream(socket, in.head, guard, core, meters));
  }

  private Action timed(Kind kind, Action action) {
    if (action instanceof WebSocket.Upgrade) {
      return action; // Each request on it is timed by itself.
    }
    return (body, done) -> {
      long start = System.nanoTime();
      action.run(
          body,
          answer -> {
            long end = System.nanoTime();
            meters.served(kind, answer.status(), end - start);
            done.accept(retryAfter.apply(answer, end));
          });
    };
  }

  private Action ask(Request request) {
    return askWithBody(body -> request);
  }

  /** Passes one request to the core, once its body has come. */
  private Action askWithBody(Function<byte[], Request> request) {
    return (body, done) ->
        core.submit(
            List.of(request.apply(body)),
            responses -> done.accept(Answer.of(responses.getFirst())));
  }

  /** The same, for a request that may wait for a saga. */
  private Action await(Incoming in, Function<byte[], Request> request) {
    return (body, done) ->
        core.submit(
            List.of(request.apply(body)),
            in.hurried,
            responses -> done.accept(Answer.of(responses.getFirst())));
  }

  private Action start(Incoming in) throws Rejection {
    Address saga = in.address(2);
    int waitMillis = in.waitMillis();
    String trace = in.trace();
    return await(in, body -> new Request.Start(saga, body, waitMillis, trace, in.caller.name()));
  }

  private Action call(Incoming in) throws Rejection {
    Address object = in.address(2);
    String handler = in.segment(4);
    String idempotencyKey = in.key(IDEMPOTENCY_KEY);
    String after = in.key(AFTER);
    String trace = in.trace();
    return askWithBody(
        body ->
            new Request.Call(
                object, handler, body, idempotencyKey, after, trace, in.caller.name()));
  }

  private Action inspect(Incoming in) throws Rejection {
    Request request = new Request.Inspect(in.address(2), in.waitMillis(), in.caller.name());
    return await(in, body -> request);
  }

  private Action signal(Incoming in) {
    return askWithBody(
        body -> new Request.Signal(in.address(2), in.segment(5), body, in.caller.name()));
  }

  private Action webhook(Webhooks webhooks, Incoming in) throws Rejection {
    return webhooks
        .named(in.segment(2))
        .serve(
            in.head.headers(),
            loop,
            (request, done) -> core.submit(List.of(request), all -> done.accept(all.getFirst())));
  }

  private Action resolve(Incoming in) throws Rejection {
    String key = in.key(IDEMPOTENCY_KEY);
    return askWithBody(body -> new Request.Resolve(in.address(3), in.segment(5), body, key));
  }

  private Action directory(String verb, String subject) {
    return askWithBody(body -> new Request.Cluster(verb, subject, body));
  }

  private Action cluster(Incoming in) throws Rejection {
    String nodes = in.parameter("nodes");
    if (in.parameter("page").isEmpty()) {
      Set<String> names = nodes.isEmpty() ? Set.of() : Set.copyOf(List.of(nodes.split(",", -1)));
      return later(() -> views.cluster(names));
    }
    long page = Incoming.wholeNumber(in.parameter("page"));
    if (page < 0 || !nodes.isEmpty()) {
      throw new Rejection(400, "page must be a whole number, and can't be given with nodes");
    }
    return later(() -> views.clusterPage((int) page));
  }

  private Action found(String volumes) {
    return later(() -> views.found(volumes));
  }

  private Action backUp(Incoming in) {
    return (body, done) -> later(() -> views.backUp(in.segment(3), body)).run(body, done);
  }

  private Action journal(Incoming in) throws Rejection {
    return ask(new Request.Journal(in.address(2), in.parameter("cursor"), in.pageSize()));
  }

  private Action batch(Incoming in) throws Rejection {
    if (!in.key(IDEMPOTENCY_KEY).isEmpty()) { // Ignoring it would let a repeat take effect twice.
      throw new Rejection(
          400, "A batch takes no Idempotency-Key; give each call an idempotencyKey");
    }
    String trace = in.trace();
    return (body, done) -> {
      Batch.Screened batch =
          Batch.screen(Batch.read(body, trace, in.caller.name(), core::refusesBatch), in.caller);
      if (batch.allowed().isEmpty()) {
        done.accept(batch.answer(List.of()));
      } else {
        core.gather(batch.allowed(), batch::answer, done);
      }
    };
  }

  private static Answer describe(Caller caller) {
    List<String> scopes = caller.scopes().stream().map(Scope::toString).toList();
    return Answer.json(Map.of("name", caller.name(), "scopes", scopes));
  }

  private Action submit(Request request) {
    return (body, done) ->
        core.submit(List.of(request), parts -> done.accept(Answer.of(parts.getFirst())));
  }

  private Action needs(Incoming in) throws Rejection {
    try {
      return submit(Request.ListNeeds.from(in.parameter("cursor")));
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

  private static Action console(Incoming in) throws Rejection {
    Console.File file =
        Console.find(in.path).orElseThrow(() -> new Rejection(404, "The console has no such file"));
    return now(new Answer(200, file.body(), file.headers()));
  }

  private static Action now(Answer answer) {
    return (body, done) -> done.accept(answer);
  }

  private Action later(Supplier<CompletableFuture<Answer>> view) {
    return (body, done) ->
        view.get()
            .exceptionally(failure -> Answer.problem(503, "This node could not tell: " + failure))
            .thenAccept(answer -> loop.execute(() -> done.accept(answer)));
  }
}
