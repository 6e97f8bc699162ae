package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.App;
import dev.skald.api.Http;
import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Payments;
import dev.skald.tidewell.Tidewell;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;

/** Tidewell on a simulated cluster where work takes time, under open-loop streams of requests. */
final class Shop {
  /**
   * A log with a real node's smallest segments. The usual simulated ones fill in a commit or two,
   * so that the slowest requests are those that waited for a segment, whatever else is going on.
   */
  static final LogLimits REAL_LOG = LogLimits.retaining(4 << 20);

  private static final long PROVIDER_MILLIS = 30;

  /** A stretch of time, in milliseconds. */
  record Period(long from, long to) {
    double seconds() {
      return (to - from) / 1000.0;
    }

    boolean holds(long time) {
      return time >= from && time < to;
    }
  }

  /** One request, which is sent once. */
  static final class Visit {
    final long at;
    long endedAt = Long.MAX_VALUE;

    /** When the provider answered its charge, or 0. */
    long chargedAt;

    ResultCode code = ResultCode.UNKNOWN;
    String answer = "";

    Visit(long at) {
      this.at = at;
    }

    /**
     * A refusal reads as an unknown outcome if its gateway had meanwhile sent the request again.
     */
    boolean refused() {
      return code == ResultCode.BUSY || answer.contains("the next was not taken");
    }

    boolean finished() {
      return code == ResultCode.OK;
    }

    /** Beyond the provider's own time. One that did not finish has waited for ever. */
    long waited() {
      return finished() ? endedAt - at - (chargedAt == 0 ? 0 : PROVIDER_MILLIS) : Long.MAX_VALUE;
    }
  }

  /** Requests of one kind, which arrive at random at a rate that the test may change. */
  final class Stream {
    final List<Visit> visits = new ArrayList<>();
    private final Function<String, Request> requests;
    private double rate;
    private int changes;

    private Stream(Function<String, Request> requests) {
      this.requests = requests;
    }

    Stream rate(double perSecond) {
      rate = perSecond;
      awaitNext(++changes);
      return this;
    }

    private void awaitNext(int change) {
      if (rate > 0) {
        time.afterMicros(
            Math.round(random.nextExponential() * 1e6 / rate),
            () -> {
              if (change == changes) {
                send(() -> {});
                awaitNext(change);
              }
            });
      }
    }

    /** Has that many clients send their requests back to back, until the rate is next set. */
    void flatOut(int clients) {
      int change = ++changes;
      for (int i = 0; i < clients; i++) {
        time.afterMillis(random.nextInt(500), () -> sendOnAndOn(change));
      }
    }

    private void sendOnAndOn(int change) {
      if (change == changes) {
        send(() -> sendOnAndOn(change));
      }
    }

    private void send(Runnable then) {
      Visit visit = new Visit(now());
      String id = "v" + ids++;
      visits.add(visit);
      open.put(id, visit);
      anyNode()
          .submit(
              List.of(requests.apply(id)),
              answers -> {
                open.remove(id);
                visit.endedAt = now();
                visit.code = answers.getFirst().code();
                visit.answer = new String(answers.getFirst().body(), UTF_8);
                then.run();
              });
    }

    List<Visit> sentIn(Period period) {
      List<Visit> sent = visits.stream().filter(visit -> period.holds(visit.at)).toList();
      if (sent.isEmpty()) {
        throw new AssertionError("Nothing was sent in " + period);
      }
      return sent;
    }

    double finishedPerSecond(Period period) {
      return visits.stream().filter(v -> v.finished() && period.holds(v.endedAt)).count()
          / period.seconds();
    }

    double share(Period period, Predicate<Visit> which) {
      List<Visit> sent = sentIn(period);
      return (double) sent.stream().filter(which).count() / sent.size();
    }

    double refusedShare(Period period) {
      return share(period, visit -> visit.refused());
    }

    /** Of all that were sent, so that refusals count as endless waits. */
    long p99(Period period) {
      return Shop.p99(sentIn(period).stream().map(Visit::waited).toList());
    }

    long p99OfAccepted(Period period) {
      return Shop.p99(
          sentIn(period).stream().filter(v -> !v.refused()).map(Visit::waited).toList());
    }

    /** From the provider's answer to the client's. For a declined checkout, that is its undos. */
    long p99AfterCharge(Period period) {
      return Shop.p99(
          sentIn(period).stream()
              .filter(visit -> visit.chargedAt > 0)
              .map(visit -> visit.endedAt - visit.chargedAt)
              .toList());
    }

    /** Second by second, for a failure's message. */
    @Override
    public String toString() {
      StringBuilder text = new StringBuilder("second: sent/refused/p99 of the rest ");
      for (long from = visits.getFirst().at / 1000 * 1000; from < now(); from += 1000) {
        Period second = new Period(from, from + 1000);
        List<Visit> sent = visits.stream().filter(visit -> second.holds(visit.at)).toList();
        long refused = sent.stream().filter(visit -> visit.refused()).count();
        long p99 = refused == sent.size() ? 0 : p99OfAccepted(second);
        text.append(
            " %d: %d/%d/%s"
                .formatted(
                    from / 1000, sent.size(), refused, p99 == Long.MAX_VALUE ? "never" : p99));
      }
      return text.toString();
    }
  }

  final Cluster cluster;
  final Timeline time;
  final RandomGenerator random;
  private final Map<String, Visit> open = new HashMap<>();
  private long ids;

  /**
   * Each node has one loop, which leads one shard, and is {@code slowness} times as slow as usual.
   */
  Shop(int nodes, double slowness, int roundTripMicros, long seed) {
    this(nodes, slowness, roundTripMicros, seed, app -> app);
  }

  Shop(int nodes, double slowness, int roundTripMicros, long seed, UnaryOperator<App> additions) {
    this(layout(nodes), slowness, roundTripMicros, seed, additions);
  }

  Shop(
      Layout layout,
      double slowness,
      int roundTripMicros,
      long seed,
      UnaryOperator<App> additions) {
    App app = additions.apply(Tidewell.app(Provider.ADDRESS));
    cluster = new Cluster(app, layout, seed, null);
    time = cluster.time();
    random = cluster.newRandom();
    cluster.network().setRoundTripMicros(roundTripMicros);
    cluster.network().keepOrder();
    cluster.outside().serve(Provider.ADDRESS.getHost(), this::charge);
    while (!cluster.healthy()) {
      time.runFor(10);
    }
    time.runFor(
        10_000); // Calls to services start slowly for a while after a shard first has a leader.
    cluster.nodes().forEach(node -> node.setCosts(Costs.TYPICAL.times(slowness)));
  }

  static Layout layout(int nodes) {
    return new Layout(nodes, 1, nodes, Settings.DEFAULT);
  }

  static long p99(List<Long> waits) {
    if (waits.isEmpty()) {
      throw new AssertionError("There is no sample to take a percentile of");
    }
    return waits.stream().sorted().skip(waits.size() * 99L / 100).findFirst().orElseThrow();
  }

  long now() {
    return time.micros() / 1000;
  }

  Period run(double seconds) {
    long from = now();
    time.runFor((long) (seconds * 1000));
    return new Period(from, now());
  }

  Node anyNode() {
    List<Node> up = cluster.nodes().stream().filter(Node::up).toList();
    return up.get(random.nextInt(up.size()));
  }

  Response ask(Request request) {
    return cluster.ask(anyNode(), request);
  }

  /** {@code requests} is given an unused id for each. */
  Stream stream(Function<String, Request> requests) {
    return new Stream(requests);
  }

  /** Checkouts of any item by any customer, of which a tenth are declined. */
  Stream checkouts() {
    return checkouts(this::anyKey, this::anyKey, 0.1);
  }

  /** Nothing runs out, since each takes none of its item and nothing from its wallet. */
  Stream checkouts(Supplier<String> items, Supplier<String> customers, double declinedShare) {
    return stream(
        id -> checkout(id, items.get(), customers.get(), random.nextDouble() < declinedShare));
  }

  static Request checkout(String id, String item, String customer, boolean declined) {
    Checkout cart =
        new Checkout(
            customer,
            List.of(new Checkout.Line(item, 0)),
            0,
            100,
            declined ? "declined" : "ok",
            new Checkout.Address("GB"),
            null);
    return Request.start("checkout", id, Json.write(cart), 30_000);
  }

  String anyKey() {
    return "k" + random.nextInt(100_000);
  }

  /** The place of the shard that holds that key, from 0. */
  int shardOf(String key) {
    return cluster.topology().ordinalOf(new Address("stock", key).hash());
  }

  /** A key that begins with {@code prefix}, on a shard that passes {@code test}. */
  String keyWhere(String prefix, IntPredicate test) {
    while (true) {
      String key = prefix + "-" + random.nextInt(100_000);
      if (test.test(shardOf(key))) {
        return key;
      }
    }
  }

  private CompletionStage<Http.Response> charge(Http.Request request) {
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    time.afterMillis(
        PROVIDER_MILLIS,
        () -> {
          boolean declined = false;
          FakeRequest sent = new FakeRequest(request);
          if (Provider.isCharge(sent)) {
            Payments.Charge charge = sent.json(Payments.Charge.class);
            declined = charge.card().equals("declined");
            Visit visit = open.get(charge.reference());
            if (visit != null) {
              visit.chargedAt = now();
            }
          }
          answer.complete(
              declined ? FakeResponse.status(402) : FakeResponse.json(200, Map.of("id", "c")));
        });
    return answer;
  }
}
