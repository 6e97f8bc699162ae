package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Operator;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Open-loop sagas that each make a charge, and a provider that times every call. It is the
 * benchmarks' bad days in small, with clients that retry as theirs do.
 */
final class Market {
  private static final long PATIENCE_MILLIS = 10_000;
  private static final String DEBITS = "/v1/debits";
  private static final String HISTORY = "/v1/history";
  private static final URI SECOND_ADDRESS =
      URI.create("https://" + Provider.ADDRESS.getHost() + ":8443");

  /** What becomes of a sale's charge. */
  enum Card {
    GOOD,
    /** The action throws before it can send anything. */
    BUGGY,
    /** The provider answers 429, with an hour's {@code Retry-After}. */
    THROTTLED,
    /** The charge is made, and the saga then waits to be cancelled. */
    RETURNED,
    /** The charge goes to another port of the provider. */
    ABROAD
  }

  record Sale(Card card) {}

  record Shelf(int taken) {
    record Take() implements Step<Shelf> {
      @Override
      public Shelf apply(Shelf shelf, Turn<Shelf> turn) {
        return new Shelf(shelf.taken + 1);
      }

      @Override
      public Shelf undo(Shelf shelf, Turn<Shelf> turn) {
        return new Shelf(shelf.taken - 1);
      }
    }
  }

  record Gateway() {
    record Charge(String reference, Card card)
        implements HttpAction<Gateway, Integer>, ExternalStep<Gateway, Integer> {
      @Override
      public Http.Request request(Gateway gateway, Attempt attempt) {
        if (card == Card.BUGGY) {
          throw new IllegalStateException("a bug");
        }
        URI address = card == Card.ABROAD ? SECOND_ADDRESS : Provider.ADDRESS;
        return Http.post(address.resolve("/v1/charges"), this);
      }

      @Override
      public Integer read(Http.Response answer) {
        if (answer.status() != 200) {
          throw answer.retryLater();
        }
        return 200;
      }

      @Override
      public CompletionStage<?> undo(Gateway gateway, Integer result, Attempt attempt) {
        return attempt.http(Http.post(Provider.ADDRESS.resolve("/v1/refunds"), this), this::read);
      }
    }

    /** A read of the same service. */
    record History() implements ExternalRead<Gateway, Integer> {
      @Override
      public CompletionStage<Integer> run(Gateway gateway, Attempt attempt) {
        return attempt
            .fetch(Http.post(Provider.ADDRESS.resolve(HISTORY), this))
            .thenApply(
                answer -> {
                  if (answer.status() != 200) {
                    throw answer.retryLater();
                  }
                  return 200;
                });
      }
    }

    /** Another action of the same service, which the provider never answers. */
    record Debit() implements ExternalStep<Gateway, Integer> {
      @Override
      public CompletionStage<Integer> run(Gateway gateway, Attempt attempt) {
        return attempt.http(Http.post(Provider.ADDRESS.resolve(DEBITS), this), answer -> 200);
      }

      @Override
      public CompletionStage<?> undo(Gateway gateway, Integer result, Attempt attempt) {
        return run(gateway, attempt);
      }
    }
  }

  /** Another service, which some sales ask before their charge. */
  record Screen() {
    static final URI ADDRESS = URI.create("https://screen.example");

    record Check() implements ExternalRead<Screen, Integer> {
      @Override
      public CompletionStage<Integer> run(Screen screen, Attempt attempt) {
        return attempt.fetch(Http.post(ADDRESS, this)).thenApply(Http.Response::status);
      }
    }
  }

  /** One client's saga. Times are in milliseconds. */
  static final class Visit {
    final String id;
    final long at;
    final boolean patient;
    String type = "sale";
    long wait = Long.MAX_VALUE;
    boolean accepted;
    boolean refused;
    boolean missedDeadline;
    boolean over;

    Visit(String id, long at, boolean patient) {
      this.id = id;
      this.at = at;
      this.patient = patient;
    }
  }

  final Cluster cluster;
  final Timeline time;
  final List<Visit> visits = new ArrayList<>();
  final List<Visit> flood = new ArrayList<>();
  final List<Long> calls = new ArrayList<>();
  final List<Long> failedRetries = new ArrayList<>();

  double rate;
  long latencyMillis = 50;
  double failingShare;
  int failingStatus = 500;

  /** One call in seven takes this long instead, unless it is 0. */
  long tailMillis;

  /** Unless it is 0, calls' times are log-normal, and one in a hundred is longer than this. */
  long p99Millis;

  /** The provider answers 429 to any call beyond so many in a second. */
  int callsAllowed = Integer.MAX_VALUE;

  /** How many of the next keys are to fail for ever. */
  int keysToBreak;

  /** Requests sent before this time are held up, and all arrive then. */
  long heldUntil;

  /** How long a refund takes to fail, or 0 if refunds work. */
  long refundsFailAfterMillis;

  /** The provider answers 429 to any call beyond so many at once. */
  int capacity = Integer.MAX_VALUE;

  /** Whether each sale has a step on some other shard before its charge. */
  boolean shelves;

  /** The sales' saga, unless they use {@link #shelves}. */
  String type = "sale";

  /** What the provider answers to the read that a "vetted" sale can do without, or 0 to hang. */
  int historyStatus = 200;

  /** How long that answer takes. */
  long historyMillis;

  /** How long the {@link Screen} takes, which a "screened" sale asks first. */
  LongSupplier screenMillis = () -> 20;

  /** Clients beyond so many wait for a connection, where the cluster can't see them. */
  int connections = Integer.MAX_VALUE;

  /** Until this time, no client's request reaches the cluster. */
  long unreachableUntil;

  int refunds;
  int histories;
  int mostInFlight;

  private final RandomGenerator random;
  private final Set<String> keysInProgress = new HashSet<>();
  private final Set<String> keysSeen = new HashSet<>();
  private final Set<String> brokenKeys = new HashSet<>();
  private final Map<String, Long> heldMillis = new HashMap<>();
  private final Queue<Visit> outside = new ArrayDeque<>();
  private int connected;
  private int ids;
  private long second;
  private int callsInSecond;

  Market(long seed, int nodes, int shards, Duration deadline, int maxPerSecond, int maxInFlight) {
    this(seed, new Layout(nodes, 1, shards, Settings.DEFAULT), deadline, maxPerSecond, maxInFlight);
  }

  Market(long seed, Layout layout, Duration deadline, int maxPerSecond, int maxInFlight) {
    Saga<Sale, Integer> saga =
        Saga.of(
            "sale",
            Sale.class,
            plan -> {
              plan.deadline(deadline);
              return plan.step("charge", (sale, done) -> new Gateway.Charge(done.id(), sale.card));
            });
    Saga<Sale, Integer> pick =
        Saga.of(
            "pick",
            Sale.class,
            plan -> {
              plan.deadline(deadline);
              plan.step("take", (sale, done) -> new Shelf.Take().to(shelfOf(done.id())));
              return plan.step("charge", (sale, done) -> new Gateway.Charge(done.id(), sale.card));
            });
    Saga<Sale, Integer> screenedSale =
        Saga.of(
            "screened",
            Sale.class,
            plan -> {
              plan.deadline(deadline);
              plan.read("check", (sale, done) -> new Screen.Check());
              plan.stepIf(
                  "take",
                  (sale, done) -> done.id().hashCode() % 2 == 0,
                  (sale, done) -> new Shelf.Take().to(shelfOf(done.id())));
              return plan.step("charge", (sale, done) -> new Gateway.Charge(done.id(), sale.card));
            });
    Saga<Sale, Integer> hasty =
        Saga.of(
            "hasty",
            Sale.class,
            plan -> {
              plan.deadline(deadline);
              plan.read("check", (sale, done) -> new Screen.Check());
              return plan.step("charge", (sale, done) -> new Gateway.Charge(done.id(), sale.card))
                  .within(Duration.ofSeconds(3));
            });
    Saga<Sale, Integer> vetted =
        Saga.of(
            "vetted",
            Sale.class,
            plan -> {
              plan.deadline(deadline);
              plan.read("history", (sale, done) -> new Gateway.History())
                  .within(Duration.ofSeconds(1))
                  .orDefault(0);
              return plan.step("charge", (sale, done) -> new Gateway.Charge(done.id(), sale.card));
            });
    Saga<Sale, Boolean> loan =
        Saga.of(
            "loan",
            Sale.class,
            plan -> {
              plan.deadline(Duration.ofDays(1));
              plan.step("charge", (sale, done) -> new Gateway.Charge(done.id(), sale.card));
              return plan.awaitSignal("keep", Boolean.class, Duration.ofDays(1));
            });
    Saga<Sale, Integer> debit =
        Saga.of(
            "debit", Sale.class, plan -> plan.step("debit", (sale, done) -> new Gateway.Debit()));
    App app =
        App.named("market")
            .object("shelf", new Shelf(0))
            .saga(saga)
            .saga(pick)
            .saga(vetted)
            .saga(screenedSale)
            .saga(hasty)
            .service(Service.of("screen", Screen.class, new Screen()))
            .saga(loan)
            .saga(debit)
            .service(
                Service.of("payments", Gateway.class, new Gateway())
                    .withKeyLifetime(Duration.ofHours(3))
                    .withLimits(maxPerSecond, maxInFlight));
    cluster = new Cluster(app, layout, seed, null);
    time = cluster.time();
    random = cluster.newRandom();
    cluster.outside().serve(Provider.ADDRESS.getHost(), this::deliver);
    cluster.outside().serve(Screen.ADDRESS.getHost(), request -> screen());
    while (!cluster.healthy()) {
      time.runFor(10);
    }
    arrive();
  }

  /** The seeds for tests of pacing. {@code -Dmarket.seeds=N} runs more. */
  static LongStream seeds() {
    return LongStream.rangeClosed(1, Integer.getInteger("market.seeds", 1));
  }

  long now() {
    return time.micros() / 1000;
  }

  /** Lets so many seconds pass, and gives the time at which they began. */
  long run(double seconds) {
    long from = now();
    time.runFor((long) (seconds * 1000));
    return from;
  }

  private void arrive() {
    if (rate > 0) {
      visits.add(new Visit("s" + ids++, now(), true));
      visits.getLast().type = shelves ? "pick" : type;
      outside.add(visits.getLast());
    }
    for (; connected < connections && !outside.isEmpty(); connected++) {
      start(outside.remove(), 0);
    }
    time.afterMicros((long) (random.nextExponential() * 1e6 / Math.max(rate, 10)), this::arrive);
  }

  /** So many more clients come at once. */
  void batch(int count) {
    for (int i = 0; i < count; i++) {
      visits.add(new Visit("s" + ids++, now(), true));
      connected++;
      start(visits.getLast(), 0);
    }
  }

  /** Starts sagas on one shard, evenly over so many seconds. They give up at the first 429. */
  void flood(int shard, int count, double seconds) {
    for (int i = 0; i < count; i++) {
      String id = "s" + ids++;
      while (cluster.topology().ordinalOf(new Address("sale", id).hash()) != shard) {
        id = "s" + ids++;
      }
      long delay = (long) (i * seconds * 1000 / count);
      Visit visit = new Visit(id, now() + delay, false);
      flood.add(visit);
      time.afterMillis(delay, () -> start(visit, 0));
    }
  }

  /** Starts so many sagas of that type at once, and gives their ids. Nobody waits for them. */
  List<String> startAll(String type, Card card, int count) {
    List<String> started = IntStream.range(0, count).mapToObj(i -> "s" + ids++).toList();
    started.forEach(id -> persist(Request.start(type, id, Json.write(new Sale(card)), 0)));
    return started;
  }

  void persist(Request request) {
    cluster
        .node(0)
        .submit(
            List.of(request),
            answers -> {
              if (answers.getFirst().status() >= 300) {
                time.afterMillis(1000, () -> persist(request));
              }
            });
  }

  /** The first page of each shard's stalled work. */
  String stalled() {
    return cluster.topology().shards().stream()
        .map(
            shard ->
                new String(cluster.ask(cluster.node(0), Operator.listStalled(shard)).body(), UTF_8))
        .collect(Collectors.joining());
  }

  /** Starts so many sagas at once, on other shards, that each have a step on that shard. */
  void floodShelves(int shard, int count) {
    for (int started = 0; started < count; ) {
      Visit visit = new Visit("s" + ids++, now(), false);
      visit.type = "pick";
      if (cluster.topology().ordinalOf(new Address("shelf", shelfOf(visit.id)).hash()) == shard
          && cluster.topology().ordinalOf(new Address("pick", visit.id).hash()) != shard) {
        flood.add(visit);
        start(visit, 0);
        started++;
      }
    }
  }

  private static String shelfOf(String saga) {
    return "shelf-" + saga;
  }

  private void start(Visit visit, int failures) {
    if (now() < unreachableUntil) {
      time.afterMillis(random.nextLong(500, 1000), () -> start(visit, failures));
      return;
    }
    List<Node> up = cluster.nodes().stream().filter(Node::up).toList();
    up = up.isEmpty() ? cluster.nodes() : up;
    byte[] sale = Json.write(new Sale(Card.GOOD));
    up.get(random.nextInt(up.size()))
        .submit(
            List.of(Request.start(visit.type, visit.id, sale, 30_000)),
            answers -> answered(visit, failures, answers.getFirst()));
  }

  private void answered(Visit visit, int failures, Response answer) {
    boolean refused = answer.status() == 429;
    visit.refused |= refused;
    visit.accepted |= answer.status() < 300;
    if (answer.status() == 200) {
      visit.over = true;
      visit.missedDeadline = !new String(answer.body(), UTF_8).contains("\"completed\"");
      if (!visit.missedDeadline) {
        visit.wait = now() - visit.at - heldMillis.getOrDefault(visit.id, 0L);
      }
    } else if (refused && (!visit.patient || now() - visit.at > PATIENCE_MILLIS)) {
      visit.over = true;
    } else {
      long backOff = Math.min(1000, 25L << Math.min(failures, 6));
      time.afterMillis(
          (refused ? 1000 : 0) + random.nextLong(backOff / 2, backOff),
          () -> start(visit, failures + 1));
    }
    connected -= visit.over && visit.patient ? 1 : 0;
  }

  private CompletionStage<Http.Response> screen() {
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    time.afterMillis(screenMillis.getAsLong(), () -> answer.complete(FakeResponse.status(200)));
    return answer;
  }

  private CompletionStage<Http.Response> history() {
    histories++;
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    int status = historyStatus;
    if (status != 0 && historyMillis == 0) {
      answer.complete(FakeResponse.status(status));
    } else if (status != 0) {
      time.afterMillis(historyMillis, () -> answer.complete(FakeResponse.status(status)));
    }
    return answer;
  }

  private CompletionStage<Http.Response> deliver(Http.Request request) {
    if (request.uri().getPath().equals(DEBITS)) {
      return new CompletableFuture<>();
    }
    if (request.uri().getPath().equals(HISTORY)) {
      return history();
    }
    if (now() >= heldUntil) {
      return serve(request);
    }
    CompletableFuture<Http.Request> arrival = new CompletableFuture<>();
    time.afterMillis(heldUntil - now(), () -> arrival.complete(request));
    return arrival.thenCompose(this::serve);
  }

  private CompletionStage<Http.Response> serve(Http.Request request) {
    calls.add(now());
    FakeRequest sent = new FakeRequest(request);
    String key = sent.header("Idempotency-Key").orElseThrow();
    Gateway.Charge charge = sent.json(Gateway.Charge.class);
    callsInSecond = second == now() / 1000 ? callsInSecond + 1 : 1;
    second = now() / 1000;
    if (charge.card == Card.THROTTLED
        || keysInProgress.size() >= capacity
        || callsInSecond > callsAllowed) {
      String wait = charge.card == Card.THROTTLED ? "3600" : "1";
      return CompletableFuture.completedFuture(
          FakeResponse.status(429).withHeader("Retry-After", wait));
    }
    boolean failingRefund = refundsFailAfterMillis > 0 && !Provider.isCharge(sent);
    if (!keysInProgress.add(key)) {
      return CompletableFuture.completedFuture(FakeResponse.status(409));
    }
    mostInFlight = Math.max(mostInFlight, keysInProgress.size());
    if (keysToBreak > 0 && brokenKeys.add(key)) {
      keysToBreak--;
    }
    boolean fails = random.nextDouble() < failingShare || brokenKeys.contains(key) || failingRefund;
    if (!keysSeen.add(key) && fails) {
      failedRetries.add(now());
    }
    long usualMillis = tailMillis > 0 && calls.size() % 7 == 0 ? tailMillis : latencyMillis;
    long millis = (long) ((failingRefund ? refundsFailAfterMillis : usualMillis) * spread());
    if (Provider.isCharge(sent)) {
      heldMillis.merge(charge.reference(), millis, Long::sum);
    } else if (!fails) {
      refunds++;
    }
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    time.afterMillis(
        millis,
        () -> {
          keysInProgress.remove(key);
          answer.complete(
              fails
                  ? FakeResponse.status(failingStatus)
                  : FakeResponse.json(200, Map.of("id", key)));
        });
    return answer;
  }

  private double spread() {
    return p99Millis == 0
        ? random.nextDouble(0.8, 1.2)
        : Math.pow((double) p99Millis / latencyMillis, random.nextGaussian() / 2.326);
  }

  /** Lets the whole flood end. */
  void drain() {
    for (int i = 0; !flood.stream().allMatch(visit -> visit.over); i++) {
      if (i == 300) {
        throw new AssertionError("The backlog does not drain");
      }
      run(1);
    }
  }

  long missedDeadlines() {
    return Stream.concat(visits.stream(), flood.stream()).filter(v -> v.missedDeadline).count();
  }

  /** The most calls in any second, wherever it begins, since that time. */
  int peak(long from) {
    List<Long> times = calls.stream().filter(at -> at >= from).toList();
    int peak = 0;
    for (int first = 0, last = 0; last < times.size(); last++) {
      while (times.get(last) - times.get(first) >= 1000) {
        first++;
      }
      peak = Math.max(peak, last - first + 1);
    }
    return peak;
  }

  /** Of those who came in that time. Any that has not completed has waited for ever. */
  long p99(long from, long to) {
    return Shop.p99(waits(from, to));
  }

  private List<Long> waits(long from, long to) {
    return visits.stream()
        .filter(visit -> visit.at >= from && visit.at < to)
        .map(visit -> visit.wait)
        .toList();
  }

  /** Second by second, for a failure's message. */
  @Override
  public String toString() {
    StringBuilder text = new StringBuilder("\nsecond: calls/p99\n");
    for (int second : IntStream.range(0, (int) (now() / 1000)).toArray()) {
      List<Long> waits = waits(second * 1000L, second * 1000L + 1000);
      long p99 = waits.isEmpty() ? 0 : Shop.p99(waits);
      long count = calls.stream().filter(at -> at / 1000 == second).count();
      text.append("%d: %d/%s  ".formatted(second, count, p99 == Long.MAX_VALUE ? "never" : p99));
    }
    return text.toString();
  }
}
