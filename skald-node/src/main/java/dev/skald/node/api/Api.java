package dev.skald.node.api;

import static dev.skald.node.api.Access.ADMIN;
import static dev.skald.node.api.Access.ANYONE;
import static dev.skald.node.api.Access.BATCH;
import static dev.skald.node.api.Access.CALL;
import static dev.skald.node.api.Access.CANCEL;
import static dev.skald.node.api.Access.CONTENTS;
import static dev.skald.node.api.Access.JOURNAL;
import static dev.skald.node.api.Access.LIST;
import static dev.skald.node.api.Access.METRICS;
import static dev.skald.node.api.Access.READ;
import static dev.skald.node.api.Access.SIGNAL;
import static dev.skald.node.api.Access.START;
import static dev.skald.node.api.Access.STATUS;
import static dev.skald.node.api.Access.TOKEN;
import static dev.skald.node.api.Actions.ask;
import static dev.skald.node.api.Actions.askWithBody;
import static dev.skald.node.api.Actions.later;
import static dev.skald.node.api.Actions.now;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;

import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.node.console.Console;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.http.Router;
import dev.skald.node.http.Streaming;
import dev.skald.node.http.WebSocket;
import dev.skald.node.monitor.RequestMeters;
import dev.skald.node.monitor.RequestMeters.Kind;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope;
import dev.skald.node.webhook.Webhooks;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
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
  static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");
  private static final AsciiString AFTER = AsciiString.cached("Skald-After");

  private final RouteTable routes = new RouteTable();
  private final RetryAfterPolicy retryAfter = new RetryAfterPolicy(System.nanoTime());
  private final Executor loop;
  private final Core core;
  private final Guard guard;
  private final RequestMeters meters;

  public Api(
      Executor loop,
      Core unguarded,
      Views views,
      Supplier<Topology> topology,
      Guard guard,
      Webhooks webhooks,
      Watching watching,
      RequestMeters meters) {
    this.loop = loop;
    core = new GuardedCore(unguarded);
    this.guard = guard;
    this.meters = meters;
    Finding finding = new Finding(core, topology);

    routes.add(PUT, "v1/sagas/*/*", START, Kind.START, in -> start(views, in));
    routes.add(POST, "v1/objects/*/*/*", CALL, Kind.CALL, this::call);
    routes.add(GET, "v1/stream", TOKEN, in -> stream(views, in));
    routes.add(POST, "v1/batch", BATCH, Kind.BATCH, in -> batch(views, in));
    routes.add(
        GET,
        "v1/objects/*/*",
        READ,
        Kind.READ,
        in -> ask(core, new Request.Read(in.address(2), in.caller.name())));
    routes.add(GET, "v1/sagas/*/*", STATUS, Kind.READ, this::inspect);
    routes.add(GET, "v1/objects/*/*/journal", JOURNAL, this::journal);
    routes.add(GET, "v1/sagas/*/*/journal", JOURNAL, this::journal);
    routes.add(POST, "v1/sagas/*/*/signals/*", SIGNAL, in -> signal(webhooks, in));
    routes.add(POST, "v1/webhooks/*", ANYONE, in -> webhook(webhooks, in));
    routes.add(
        POST,
        "v1/sagas/*/*/cancel",
        CANCEL,
        in ->
            ask(
                core,
                new Request.Cancel(
                    in.address(2), in.caller.name(), in.caller.may(Scope.Verb.ADMIN))));
    routes.add(GET, "v1/objects/*/*/schedules", READ, finding::schedules);
    routes.add(GET, "v1/objects/*/*/collections", CONTENTS, finding::collections);
    routes.add(GET, "v1/objects/*", LIST, finding::objects);
    routes.add(GET, "v1/sagas/*", LIST, finding::sagas);
    IndexRoutes indexes = new IndexRoutes(core, views::catalog);
    routes.add(GET, "v1/indexes/*/*", LIST, indexes::lookUp);
    routes.add(GET, "v1/indexes/*/*/totals", LIST, indexes::totals);
    routes.add(GET, "v1/changes/*", LIST, in -> changes(finding, views, in));
    routes.add(GET, "v1/token", TOKEN, in -> now(describe(in.caller)));
    routes.add(GET, "v1/openapi.json", TOKEN, in -> later(loop, views::openApi));
    routes.add(GET, "v1/routes", TOKEN, in -> now(views.routes(in.parameter("known"))));

    new WatchRoutes(core, guard, watching).addTo(routes);
    new HealthRoutes(views, loop).addTo(routes);
    routes.add(
        GET, "", ANYONE, in -> now(new Answer(302, new byte[0], Map.of("location", "/console"))));
    routes.add(GET, "console", ANYONE, Api::console);
    routes.add(GET, "console/*", ANYONE, Api::console);

    routes.add(GET, "metrics", METRICS, in -> later(loop, views::metrics));
    new AdminRoutes(loop, core, views, topology).addTo(routes);
  }

  @Override
  public Route route(RequestHead head, BooleanSupplier hurried) throws Rejection {
    Incoming in = new Incoming(head, hurried);
    HttpMethod method = head.method().equals(HEAD) ? GET : head.method();
    for (RouteTable.Entry entry : routes.entries) {
      if (entry.method().equals(method) && entry.matches(in.segments)) {
        if (entry.access() != ANYONE && entry.access() != Access.WATCH) {
          in.caller = guard.authenticate(head);
          entry.access().check(in.caller, in);
        }
        // Only the admin scope can cancel an internal saga, and only its shard knows which it is.
        boolean asAdmin =
            entry.access() == ADMIN
                || (entry.access() == CANCEL && in.caller.may(Scope.Verb.ADMIN));
        if (asAdmin && !method.equals(GET)) {
          LOG.info("{} asks: {} {}", in.caller.describe(), method, in.printablePath());
        }
        int maxBody =
            method.equals(GET)
                ? 0
                : entry.kind() == Kind.BATCH ? Batch.MAX_BYTES : Request.MAX_BODY;
        return new Route(
            maxBody,
            entry.access() != ANYONE,
            entry.kind() == Kind.BATCH,
            entry.kind() == Kind.READ && entry.access() == READ,
            timed(entry.kind(), entry.handler().prepare(in)));
      }
    }
    guard.authenticate(head);
    String allowed =
        routes.entries.stream()
            .filter(entry -> entry.matches(in.segments))
            .map(entry -> entry.method().name())
            .collect(Collectors.joining(", "));
    throw allowed.isEmpty()
        ? new Rejection(404, "There is no such route. In a key, write / as %2F")
        : new Rejection(Answer.problem(405, "This route takes " + allowed).with("allow", allowed));
  }

  @Override
  public void rejected(int status) {
    meters.answered(status);
  }

  private Action stream(Views views, Incoming in) throws Rejection {
    String history = in.parameter("history");
    SagaStream.Check inHistory = () -> SinkRoutes.requireHistory(views, history);
    return WebSocket.Upgrade.of(
        in.head, socket -> new SagaStream(socket, in.head, guard, inHistory, core, meters));
  }

  private Action timed(Kind kind, Action action) {
    if (action instanceof WebSocket.Upgrade || action instanceof Streaming) {
      return action; // How long it lasts says nothing about the node.
    }
    return (body, done) -> {
      long start = System.nanoTime();
      action.run(
          body,
          answer -> {
            long end = System.nanoTime();
            meters.served(kind, answer.status(), answer.body(), end - start);
            done.accept(retryAfter.apply(answer, end));
          });
    };
  }

  /** As {@link Actions#askWithBody}, for a request that may wait for a saga. */
  private Action await(Incoming in, Function<byte[], Request> request) {
    return (body, done) ->
        core.submit(
            List.of(request.apply(body)),
            in.hurried,
            responses -> done.accept(Answer.of(responses.getFirst())));
  }

  private Action start(Views views, Incoming in) throws Rejection {
    Address saga = in.address(2);
    int waitMillis = in.waitMillis();
    String trace = in.trace();
    String key = in.parameter("key");
    boolean refuseInvalid = !key.isEmpty() && in.flag("refuseInvalid");
    String history = in.parameter("history");
    Action start =
        await(
            in,
            body ->
                new Request.Start(
                    saga, body, waitMillis, trace, in.caller.name(), key, refuseInvalid));
    return (body, done) -> {
      SinkRoutes.requireHistory(views, history);
      start.run(body, done);
    };
  }

  private Action call(Incoming in) throws Rejection {
    Address object = in.address(2);
    String handler = in.segment(4);
    String idempotencyKey = in.key(IDEMPOTENCY_KEY);
    String after = in.key(AFTER);
    String trace = in.trace();
    return askWithBody(
        core,
        body ->
            new Request.Invoke(
                object, handler, body, idempotencyKey, after, trace, in.caller.name()));
  }

  private Action inspect(Incoming in) throws Rejection {
    Request request = new Request.Inspect(in.address(2), in.waitMillis(), in.caller.name());
    return await(in, body -> request);
  }

  private Action signal(Webhooks webhooks, Incoming in) throws Rejection {
    Scope exact = new Scope(Scope.Verb.SIGNAL, in.segment(2), in.segment(5));
    if (webhooks.reserves(exact.type(), exact.name())
        && !in.caller.may(Scope.Verb.ADMIN)
        && !in.caller.scopes().contains(exact)) {
      throw new Rejection(
          403,
          "That signal may stand for a webhook's signed event. Mark its wait exposed(), or use a token with the very scope "
              + exact);
    }
    return askWithBody(
        core, body -> new Request.Signal(in.address(2), in.segment(5), body, in.caller.name()));
  }

  private Action webhook(Webhooks webhooks, Incoming in) throws Rejection {
    return webhooks
        .named(in.segment(2))
        .serve(
            in.head.headers(),
            loop,
            (request, done) -> core.submit(List.of(request), all -> done.accept(all.getFirst())));
  }

  private Action journal(Incoming in) throws Rejection {
    return ask(core, new Request.Journal(in.address(2), in.parameter("cursor"), in.pageSize()));
  }

  private static Action changes(Finding finding, Views views, Incoming in) throws Rejection {
    if (views.catalog().saga(in.segment(2)) == null) {
      JOURNAL.check(in.caller, in); // An object's changes are its journal's entries.
    }
    return finding.changes(in);
  }

  private Action batch(Views views, Incoming in) throws Rejection {
    if (!in.key(IDEMPOTENCY_KEY).isEmpty()) { // Ignoring it would let a repeat take effect twice.
      throw new Rejection(
          400, "A batch takes no Idempotency-Key; give each call an idempotencyKey");
    }
    if (!in.key(AFTER).isEmpty()) {
      throw new Rejection(400, "A batch takes no Skald-After; give each call its own after");
    }
    String trace = in.trace();
    String history = in.parameter("history");
    return (body, done) -> {
      SinkRoutes.requireHistory(views, history);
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

  private static Action console(Incoming in) throws Rejection {
    Console.File file =
        Console.find(in.path).orElseThrow(() -> new Rejection(404, "The console has no such file"));
    return now(new Answer(200, file.body(), file.headers()));
  }
}
