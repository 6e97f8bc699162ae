package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.api.Http;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Customer;
import dev.skald.tidewell.Tidewell;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * How long checkouts wait in a cluster whose work and writes take time. Requests enter at any node,
 * and every item is equally popular.
 */
final class Peak {
  static final String HEADING = "nodes loops checkouts/s events/s | finished %  p50 ms  p99 ms";

  /** A write costs its sender about 35 µs, and the network's and the reader's shares count too. */
  private static final Costs COSTS =
      new Costs(Costs.TYPICAL.turn(), Costs.TYPICAL.request(), 100, Costs.TYPICAL.kilobyte());

  private static final int PROVIDER_MILLIS = 300;
  private static final int EVENT_BATCH = 200;
  private static final int SHARDS_A_NODE = 3;
  private static final int SETTLE_MILLIS = 700;
  private static final int MEASURED_MILLIS = 500;

  /** A checkout that has not ended this long after the last measured one began is a miss. */
  private static final int TAIL_MILLIS = 1500;

  private final Cluster cluster;
  private final Timeline time;
  private final RandomGenerator random;
  private final List<Long> waitsMicros = new ArrayList<>();
  private final boolean prefixed;
  private boolean measuring;
  private int measured;
  private int answered;
  private long ids;

  Peak(int nodes, int loops, int roundTripMicros, boolean prefixed) {
    this.prefixed = prefixed;
    App app = Tidewell.app(Provider.ADDRESS);
    Layout layout = new Layout(nodes, loops, SHARDS_A_NODE * nodes, Settings.DEFAULT);
    cluster = new Cluster(prefixed ? Tidewell.nearCustomers(app) : app, layout, 1, null);
    time = cluster.time();
    random = cluster.newRandom();
    cluster.network().setRoundTripMicros(roundTripMicros);
    cluster.network().keepOrder();
    cluster.outside().serve(Provider.ADDRESS.getHost(), this::charge);
    while (!cluster.healthy()) {
      time.runFor(100);
    }
    cluster.nodes().forEach(node -> node.setCosts(COSTS));
  }

  /** Runs the load, and gives a line to go under {@link #HEADING}. */
  String run(int checkouts, int events) {
    repeat(checkouts, this::checkout);
    repeat((double) events / EVENT_BATCH, this::track);
    time.runFor(SETTLE_MILLIS);
    measuring = true;
    time.runFor(MEASURED_MILLIS);
    measuring = false;
    time.runUntil(() -> answered == measured, TAIL_MILLIS);
    waitsMicros.sort(null);
    return String.format(
        Locale.ROOT,
        "%5d %5d %11d %8d | %10.1f %7.0f %7.0f",
        cluster.nodes().size(),
        cluster.layout().loops(),
        checkouts,
        events,
        100.0 * waitsMicros.size() / measured,
        waitMillis(50),
        waitMillis(99));
  }

  /** Beyond the provider's own time. A miss counts as an endless wait. */
  private double waitMillis(int percentile) {
    int rank = measured * percentile / 100;
    return rank < waitsMicros.size()
        ? waitsMicros.get(rank) / 1000.0 - PROVIDER_MILLIS
        : Double.POSITIVE_INFINITY;
  }

  private void repeat(double perSecond, Runnable send) {
    if (perSecond > 0) {
      time.afterMicros(
          Math.round(random.nextExponential() * 1e6 / perSecond),
          () -> {
            send.run();
            repeat(perSecond, send);
          });
    }
  }

  /** A cart of the standard mix. Its amounts are zero, so that nothing has to be stocked first. */
  static Checkout anyCart(RandomGenerator random) {
    double draw = random.nextDouble();
    List<Checkout.Line> lines =
        Stream.generate(() -> new Checkout.Line(anyKey(random), 0))
            .limit(draw < 0.6 ? 1 : draw < 0.85 ? 2 : 4)
            .toList();
    String card = random.nextInt(10) == 0 ? "declined" : "ok";
    return new Checkout(anyKey(random), lines, 0, 100, card, new Checkout.Address("GB"), null);
  }

  /** What the provider answers. */
  static Http.Response verdictOn(Http.Request charge) {
    return String.valueOf(charge.body()).contains("declined")
        ? FakeResponse.status(402)
        : FakeResponse.json(200, Map.of("id", "c"));
  }

  private void checkout() {
    Checkout cart = anyCart(random);
    String id = (prefixed ? cart.customer() + ":o" : "o") + ids++;
    boolean counts = measuring;
    long began = time.micros();
    measured += counts ? 1 : 0;
    anyNode()
        .submit(
            List.of(Request.start("checkout", id, Json.write(cart), 30_000)),
            answers -> {
              answered += counts ? 1 : 0;
              if (counts && answers.getFirst().code() == ResultCode.OK) {
                waitsMicros.add(time.micros() - began);
              }
            });
  }

  private void track() {
    List<Request> batch =
        Stream.<Request>generate(
                () ->
                    Client.call(
                        "customer", anyKey(random), new Customer.Track(1, null), "k" + ids++))
            .limit(EVENT_BATCH)
            .toList();
    anyNode().submit(batch, answers -> {});
  }

  private CompletionStage<Http.Response> charge(Http.Request request) {
    CompletableFuture<Http.Response> answer = new CompletableFuture<>();
    time.afterMillis(PROVIDER_MILLIS, () -> answer.complete(verdictOn(request)));
    return answer;
  }

  private Node anyNode() {
    return cluster.node(random.nextInt(cluster.nodes().size()));
  }

  private static String anyKey(RandomGenerator random) {
    return "k" + random.nextInt(1_000_000);
  }
}
