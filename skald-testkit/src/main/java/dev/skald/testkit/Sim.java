package dev.skald.testkit;

import static java.util.Objects.requireNonNull;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Http;
import dev.skald.api.Index;
import dev.skald.api.Message;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.RemoteService;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.core.index.Lookup;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.deploy.PlanRoutes;
import dev.skald.model.json.AnswerJson;
import dev.skald.model.json.Json;
import dev.skald.model.json.ReadableTypes;
import dev.skald.model.wire.Bytes;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.FeedReader;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Nemesis;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Pace;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;

/**
 * An application on the real runtime, in the test's own thread. Time is virtual, and passes only
 * inside these methods. A test acts as a client, so it can send only {@link Exposed} messages.
 */
public final class Sim {
  /** What a test does to its application. It fails by throwing. */
  public interface Scenario {
    void run(Sim sim) throws Exception;
  }

  private static final Duration PATIENCE = Duration.ofDays(366);
  private static final long MEAN_FAULT_GAP_MILLIS = 1000;
  private static final int STALLED_SHOWN = 10;

  private final Cluster cluster;
  private final Caller caller;
  private final Pace pace;
  private final Nemesis nemesis;
  private final RandomGenerator random;
  private final Map<String, Runnable> invariants = new LinkedHashMap<>();

  /** Every build that has been deployed, the latest first. */
  private final List<Build> builds = new ArrayList<>();

  private @Nullable Deployment deployment;
  private PlanRoutes routes = PlanRoutes.NONE;

  private final LostAnswers lostAnswers = new LostAnswers();
  private boolean keepsAnswers;
  private long calls;

  private record Build(App app, Catalog catalog) {
    Build {
      for (ServiceModel service : catalog.services()) {
        Optional<String> missing = service.missingDeclaration();
        if (missing.isPresent()) {
          throw new IllegalArgumentException(missing.get());
        }
      }
    }
  }

  Sim(Cluster cluster, Set<Fault> faults) {
    this.cluster = cluster;
    builds.add(new Build(cluster.app(), new Catalog(cluster.app())));

    pace = new Pace(cluster);
    random = cluster.newRandom();
    nemesis = new Nemesis(cluster, faults, MEAN_FAULT_GAP_MILLIS);
    caller = new Caller(cluster, nemesis);
    cluster.time().runUntil(cluster::healthy, 60_000);
    nemesis.start();
  }

  /** Starts the application on one node, with no faults. */
  public static Sim of(App app) {
    return new Sim(new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), 0, null), Set.of());
  }

  /**
   * Runs {@code scenario} once for each seed from 1 to {@code seeds}, on three nodes that crash,
   * pause and are cut off, while messages and calls to services are lost, delayed and repeated.
   * Each run ends with {@link #settle}. A failure names its seed, for {@link #replay}.
   *
   * @param app makes the application afresh for each run, so that no fake keeps its state
   */
  public static void explore(int seeds, Supplier<App> app, Scenario scenario) {
    withReplicas(3).explore(seeds, app, scenario);
  }

  /**
   * Repeats one run of {@link #explore} exactly, and prints each fault, answer and outside call.
   */
  public static void replay(long seed, Supplier<App> app, Scenario scenario) {
    withReplicas(3).replay(seed, app, scenario);
  }

  /**
   * For exploring a cluster that keeps 3 or 5 copies of each shard, as {@code skald init
   * --replicas} sets. Five copies run on five nodes, of which two at once may lose their disks.
   */
  public static Explorer withReplicas(int replicas) {
    return new Explorer(replicas);
  }

  /**
   * Answers the application's HTTP requests to {@code host}, such as {@code "pay.example"}. The
   * first 2xx answer under each idempotency key is lost, and given to the request's repeat, so an
   * action that can't be repeated stalls in its test. See {@link #keepAnswers}.
   */
  public Sim serve(String host, FakeService service) {
    cluster
        .outside()
        .serve(
            host,
            request -> {
              try {
                return CompletableFuture.completedFuture(answer(service, new FakeRequest(request)));
              } catch (Exception e) {
                return CompletableFuture.failedFuture(e);
              }
            });
    return this;
  }

  private Http.Response answer(FakeService service, FakeRequest request) throws Exception {
    Optional<String> key =
        builds.stream()
            .flatMap(build -> build.app().services().stream())
            .flatMap(declared -> request.header(declared.keys().header()).stream())
            .findFirst();
    Http.Response answer =
        keepsAnswers || key.isEmpty()
            ? service.answer(request)
            : lostAnswers.answer(service, request, key.get());
    return answer instanceof FakeResponse fake && fake.header(WorkerSignatures.WANTED).isPresent()
        ? WorkerSignatures.signed(fake, request, services(RemoteService.class).toList())
        : answer;
  }

  /** Stops {@link #serve} from losing answers, for a test that counts or times attempts. */
  public Sim keepAnswers() {
    keepsAnswers = true;
    return this;
  }

  /** The application's service instance of that class, such as a fake that it was built with. */
  public <T> T service(Class<T> type) {
    return services(type)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("No service is a " + type.getName()));
  }

  private <T> Stream<T> services(Class<T> type) {
    return builds.stream()
        .flatMap(build -> build.app().services().stream())
        .map(Service::instance)
        .filter(type::isInstance)
        .map(type::cast);
  }

  /**
   * Adds a check for {@link #settle} to run whenever nothing is under way. It fails by throwing.
   */
  public Sim invariant(String name, Runnable check) {
    invariants.put(name, check);
    return this;
  }

  /** Sends an event to the object with that key, and waits until it is durable. */
  public void send(Event<?> event, String key) throws Refusal {
    handle(event, key);
  }

  /** Runs a command on the object with that key. */
  public <R> R call(Command<?, R> command, String key) throws Refusal {
    JavaType result = Json.typeArgument(command.getClass(), Command.class, 1);
    ReadableTypes.require(result);
    return AnswerJson.value(callJson(command, key), result);
  }

  /** Runs a query on the object with that key. */
  public <R> R call(Query<?, R> query, String key) throws Refusal {
    JavaType result = Json.typeArgument(query.getClass(), Query.class, 1);
    ReadableTypes.require(result);
    return AnswerJson.value(callJson(query, key), result);
  }

  /** Runs a command or a query, and gives its result as clients see it. */
  public JsonNode callJson(Message<?> message, String key) throws Refusal {
    return requireNonNull(AnswerJson.tree(handle(message, key)));
  }

  /** The state of the object with that key. */
  public <S> S state(Class<S> stateType, String key) {
    return AnswerJson.value(stateJson(stateType, key), stateType);
  }

  /** The same as clients see it, even if its type can't be read back from that. */
  public JsonNode stateJson(Class<?> stateType, String key) {
    String type = find(catalog -> catalog.objectOf(stateType)).name();
    return caller.expectSuccess(Request.read(type, key)).path("state");
  }

  /**
   * Starts a saga, and waits until its start is durable. A client can't choose the version of the
   * plan: it gets the highest that every node has, or that of a {@link #route}. Outside a {@link
   * #deploy}, naming any other version is an error.
   */
  public <I, O> SagaRun<O> start(Saga<I, O> saga, String id, I input) {
    requireStartable(saga);
    caller.expectSuccess(
        Request.start(saga.name(), id, Json.validText(Json.writeRequest(input)), 0));
    return saga(saga, id);
  }

  private void requireStartable(Saga<?, ?> saga) {
    Build latest = builds.getFirst();
    SagaModel highest = latest.catalog().saga(saga.name());
    int started =
        highest == null ? saga.version() : routes.versionFor(saga.name(), highest.saga().version());
    if (started != saga.version() && (deployment == null || deployment.finished())) {
      throw new IllegalArgumentException(
          "Clients start version %d of %s, not version %d. To have a saga of an older version running, start it on the older build, and then call upgrade."
              .formatted(started, saga.name(), saga.version()));
    }
  }

  /** Looks in each build, so that a test can go on using the classes of any of them. */
  private <T> T find(Function<Catalog, T> lookUp) {
    for (Build build : builds.subList(0, builds.size() - 1)) {
      try {
        return lookUp.apply(build.catalog());
      } catch (IllegalArgumentException notInThisBuild) {
        // An earlier one may have it.
      }
    }
    return lookUp.apply(builds.getLast().catalog());
  }

  /**
   * Puts another build on every node, one at a time, as {@code skald upgrade} does. To roll back,
   * pass the older build.
   *
   * @throws IllegalStateException if {@code skald upgrade} would refuse it
   */
  public void upgrade(App build) {
    deploy(build).finish();
  }

  /** Begins an {@link #upgrade}: makes its checks, and leaves the restarts to the caller. */
  public Deployment deploy(App build) {
    return deploy(build, false);
  }

  /** As {@link #deploy}, with {@code --force}. */
  public Deployment forceDeploy(App build) {
    return deploy(build, true);
  }

  private Deployment deploy(App app, boolean force) {
    Build build = new Build(app, new Catalog(app));
    Deployment next = new Deployment(cluster, caller, app);
    next.check(build.catalog().manifest(), force);
    builds.addFirst(build);
    deployment = next;
    return next;
  }

  /**
   * The keys or ids that an index has under those values, in order. It first lets time pass until
   * the index is filled and no message is on its way.
   */
  public List<String> find(Index<?> index, Object... values) {
    return find(index, Index.Range.ALL, values);
  }

  /** The count and the sum under those values, once the index has caught up. */
  public Index.Totals totals(Index<?> index, Object... values) {
    Catalog catalog = builds.getFirst().catalog();
    JsonNode totals = caller.totals(catalog, catalog.typeOf(index), index.name(), caughtUp(values));
    return new Index.Totals(
        totals.path("count").asLong(), totals.path("sum").asBigInteger(BigInteger.ZERO));
  }

  /** Waits for indexes' entries to arrive, and gives the values as a look-up takes them. */
  private List<String> caughtUp(Object[] values) {
    if (!pace.deliver(PATIENCE)) {
      throw stuck("messages to arrive");
    }
    return Stream.of(values).map(IndexModel::textOf).toList();
  }

  /** As {@link #find(Index, Object...)}, for a part of an ordered index. */
  public List<String> find(Index<?> index, Index.Range range, Object... values) {
    Catalog catalog = builds.getFirst().catalog();
    List<String> texts = caughtUp(values);
    List<String> keys = new ArrayList<>();
    String cursor = "";
    do {
      JsonNode page =
          caller.lookUp(
              catalog,
              new Lookup.Question(
                  catalog.typeOf(index), index.name(), texts, false, cursor, 1000, range));
      page.path("objects").forEach(row -> keys.add(row.path("key").asString()));
      page.path("sagas").forEach(row -> keys.add(row.path("id").asString()));
      cursor = page.path("next").stringValue("");
    } while (!cursor.isEmpty());
    return keys;
  }

  /** Follows the changes to that type's objects, from now on. */
  public <S> Follower<Follower.Change<S>> follow(Class<S> stateType) {
    String type = find(catalog -> catalog.objectOf(stateType)).name();
    return Follower.ofObjects(new FeedReader(type, caller::expectSuccess), stateType);
  }

  /** Follows the outcomes of a saga that {@link App#addToFeed} names, from now on. */
  public Follower<Follower.Ended> follow(Saga<?, ?> saga) {
    return Follower.ofSagas(new FeedReader(saga.name(), caller::expectSuccess));
  }

  /**
   * Gives new sagas that version of their plan, as {@code skald route} does. Faults are suspended
   * until every node has heard of it.
   *
   * @throws IllegalStateException if the command would be refused
   */
  public void route(Saga<?, ?> plan) {
    changeRoute(
        Request.cluster("route", plan.name(), Json.write(new PlanRoutes.Target(plan.version()))));
    routes = routes.with(plan.name(), plan.version());
  }

  /** Takes back the {@link #route} of that saga, which may be given by any of its versions. */
  public void clearRoute(Saga<?, ?> saga) {
    changeRoute(Request.cluster("clear-route", saga.name(), Bytes.EMPTY));
    routes = routes.without(saga.name());
  }

  private void changeRoute(Request change) {
    Response response = caller.ask(change);
    if (!response.code().succeeded()) {
      throw new IllegalStateException(Caller.detail(response));
    }
    nemesis.heal();
    Request look = Request.cluster("builds", "", Bytes.EMPTY);
    cluster.time().runUntil(cluster::healthy, 60_000);
    while (!caller.expectSuccess(look).path("heard").asBoolean()) {
      cluster.time().runFor(250);
    }
    nemesis.start();
  }

  /** What {@code skald stalled} would list, a line each: the type and key, the work, and why. */
  public List<String> stalled() {
    return caller.stalled().stream().map(row -> line(row, "what", "reason")).toList();
  }

  private static String line(JsonNode stalled, String... fields) {
    StringBuilder line = new StringBuilder(stalled.path("type").asString());
    line.append('/').append(stalled.path("key").asString());
    for (String field : fields) {
      line.append(": ").append(stalled.path(field).asString());
    }
    return line.toString();
  }

  /** A saga that was started elsewhere, such as by a handler. */
  public <O> SagaRun<O> saga(Saga<?, O> saga, String id) {
    return new SagaRun<>(this, caller, saga.name(), id);
  }

  /**
   * The events, starts, signals and cancels from handlers that were refused with no callback to
   * hear of it, such as {@code "account/bob: deposit from account/ann: it is closed"}.
   */
  public List<String> refusedMessages() {
    return caller.stalled().stream()
        .filter(row -> row.has("refused"))
        .map(row -> line(row, "reason"))
        .toList();
  }

  /** The virtual time, which starts at 2030-01-01T00:00:00Z. */
  public Instant now() {
    return Instant.ofEpochMilli(cluster.time().trueMillis());
  }

  /** Choices that differ between the runs of {@link #explore}, and repeat in a replay. */
  public RandomGenerator random() {
    return random;
  }

  /** Lets time pass, with all that falls due in it. Time in which nothing happens costs nothing. */
  public void advance(Duration duration) {
    if (duration.isNegative()) {
      throw new IllegalArgumentException("Time can't go back: " + duration);
    }
    pace.advance(duration);
  }

  /**
   * Suspends the faults, lets time pass until every message is handled and every call and saga has
   * ended, and checks the invariants.
   */
  public void settle() {
    // What is under way should meet some faults first.
    pace.settle(Duration.ofMillis(random.nextLong(10L << random.nextInt(8))));
    nemesis.heal();
    if (!pace.settle(PATIENCE)) {
      throw stuck("all work to end");
    }
    invariants.forEach(
        (name, check) -> {
          try {
            check.run();
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("Invariant \"" + name + "\" is broken: " + e.getMessage(), e);
          }
        });
    nemesis.start();
  }

  /** Cuts the power of every node, and starts them again. */
  public void restart() {
    cluster.nodes().forEach(Node::losePower);
    cluster.nodes().forEach(Node::start);
  }

  void await(BooleanSupplier condition, String what) {
    if (!pace.until(condition, PATIENCE)) {
      throw stuck(what);
    }
  }

  private AssertionError stuck(String what) {
    List<JsonNode> stalled = caller.stalled().stream().limit(STALLED_SHOWN).toList();
    return new AssertionError("Gave up waiting for " + what + ". Stalled: " + stalled);
  }

  private byte[] handle(Message<?> message, String key) throws Refusal {
    Handler handler = find(catalog -> catalog.handlerOf(message));
    Request request =
        Request.invoke(
            handler.owner(),
            key,
            handler.name(),
            Json.validText(Json.writeRequest(message)),
            "call-" + ++calls);
    Response response = caller.ask(request);
    return switch (response.status()) {
      case 200 -> response.body();
      case 422 -> throw new Refusal(Caller.detail(response));
      default -> throw Caller.failure(request, response);
    };
  }
}
