package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.skald.api.App;
import dev.skald.api.Http;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.FakeResponse;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Costs;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Customer;
import dev.skald.tidewell.Tidewell;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * How long checkouts wait in a cluster whose work and writes take time. Requests enter at any
 * router, or at any host if there is none, and every item is equally popular.
 */
final class Peak {
  static final String HEADING =
      "hosts routers         period | finished %  p50 ms  p99 ms   p99.9 | writes/s a host  links";

  /** What may happen once the first period has been measured. Nobody is told of it. */
  enum Mishap {
    HOST_DIES,
    ROUTER_DIES,
    /** Three hosts that replicate together become three times slower. */
    TRIO_SLOWS,
    /** Likewise, one router. */
    ROUTER_SLOWS,
    /** From then on, a router and one host in thirty are stopped and started every few seconds. */
    ROLL
  }

  private static final int PROVIDER_MILLIS = 300;
  private static final int EVENT_BATCH = 200;
  private static final int SETTLE_MILLIS = 1000;
  private static final int SHEDDING_MILLIS = 4000;
  private static final int RECOVERY_MILLIS = 3000;
  private static final int WAVES = 30;
  private static final int WAVE_MILLIS = 3000;
  private static final int NOTICE_MILLIS = 1000;

  /** A checkout that has not ended this long after the last measured one began is a miss. */
  private static final int TAIL_MILLIS = 1500;

  private final Site site;
  private final Cluster cluster;
  private final Timeline time;
  private final RandomGenerator random;
  private final boolean prefixed;
  private final Costs costs;
  private final Set<Node> stopping = new HashSet<>();
  private Period period = new Period();
  private long ids;

  /** The checkouts that began in one stretch of time. */
  private static final class Period {
    final List<Long> waitsMicros = new ArrayList<>();
    int begun;
    int answered;

    /** Beyond the provider's own time. A miss counts as an endless wait. */
    double waitMillis(double percentile) {
      waitsMicros.sort(null);
      int rank = (int) (begun * percentile / 100);
      return rank < waitsMicros.size()
          ? waitsMicros.get(rank) / 1000.0 - PROVIDER_MILLIS
          : Double.POSITIVE_INFINITY;
    }
  }

  /** Starts the load, and lets it settle. */
  Peak(Site site, Machines machines, boolean prefixed, int checkouts, int events) {
    this.site = site;
    this.prefixed = prefixed;
    App app = Tidewell.app(Provider.ADDRESS);
    cluster = site.found(prefixed ? Tidewell.nearCustomers(app) : app);
    time = cluster.time();
    random = cluster.newRandom();
    cluster.outside().serve(Provider.ADDRESS.getHost(), this::charge);
    costs = machines.costs;
    machines.applyTo(cluster, site);
    repeat(checkouts, this::checkout);
    repeat((double) events / EVENT_BATCH, this::track);
    time.runFor(machines == Machines.MEASURED ? SHEDDING_MILLIS : SETTLE_MILLIS);
  }

  /** Causes it, and lets a few seconds pass. Clients avoid a dead node. */
  void suffer(Mishap mishap) {
    switch (mishap) {
      case HOST_DIES -> cluster.node(site.hosts() / 2).losePower();
      case ROUTER_DIES -> site.routersOf(cluster).getFirst().losePower();
      case ROUTER_SLOWS -> site.routersOf(cluster).getLast().setCosts(costs.times(3));
      case ROLL -> roll(0);
      case TRIO_SLOWS -> Site.someTrio(cluster).forEach(node -> node.setCosts(costs.times(3)));
    }
    time.runFor(RECOVERY_MILLIS);
  }

  private void roll(int wave) {
    for (int host = wave % WAVES; host < site.hosts(); host += WAVES) {
      restart(cluster.node(host));
    }
    if (site.routers() > 1) {
      restart(site.routersOf(cluster).get(wave % site.routers()));
    }
    time.afterMillis(WAVE_MILLIS, () -> roll(wave + 1));
  }

  private void restart(Node node) {
    if (node.up() && stopping.add(node)) {
      node.host().retire();
      time.afterMillis(NOTICE_MILLIS, () -> stopWhenIdle(node));
    }
  }

  private void stopWhenIdle(Node node) {
    if (node.host().leading() > 0 || !node.host().tier().unused() || node.holdsRequests()) {
      time.afterMillis(10, () -> stopWhenIdle(node));
      return;
    }
    node.crash();
    // Those that have connections to it see them break.
    for (Node other : cluster.nodes()) {
      if (site.routers() == 0
          || Math.max(node.index(), other.index()) >= site.hosts()
          || node.index() / 3 == other.index() / 3) {
        other.suspect(node.index());
      }
    }
    time.afterMillis(NOTICE_MILLIS, node::start);
    time.afterMillis(2 * NOTICE_MILLIS, () -> stopping.remove(node));
  }

  /** Measures the checkouts that begin in that time, and gives a line for {@link #HEADING}. */
  String measure(String name, int millis) {
    Period measured = new Period();
    period = measured;
    Traffic traffic = new Traffic(cluster.network(), site);
    time.runFor(millis);
    traffic.stop();
    period = new Period();
    time.runUntil(() -> measured.answered == measured.begun, TAIL_MILLIS);
    return String.format(
        Locale.ROOT,
        "%5d %7d %14s | %10.1f %7.0f %7.0f %7.0f | %15.0f %6d",
        site.hosts(),
        site.routers(),
        name,
        100.0 * measured.waitsMicros.size() / measured.begun,
        measured.waitMillis(50),
        measured.waitMillis(99),
        measured.waitMillis(99.9),
        traffic.writes() * 1000.0 / millis / site.hosts(),
        traffic.mostLinksOfAHost());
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
    return textOf(charge).contains("declined")
        ? FakeResponse.status(402)
        : FakeResponse.json(200, Map.of("id", "c"));
  }

  static String textOf(Http.Request charge) {
    return new String((byte[]) requireNonNull(charge.body()), UTF_8);
  }

  private void checkout() {
    Checkout cart = anyCart(random);
    String id = (prefixed ? cart.customer() + ":o" : "o") + ids++;
    Period own = period;
    long began = time.micros();
    own.begun++;
    anyNode()
        .submit(
            List.of(Request.start("checkout", id, Json.write(cart), 30_000)),
            answers -> {
              own.answered++;
              if (answers.getFirst().code() == ResultCode.OK) {
                own.waitsMicros.add(time.micros() - began);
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
    List<Node> entrances = site.entrancesOf(cluster);
    Node node = entrances.get(random.nextInt(entrances.size()));
    return node.up() && !stopping.contains(node) && !node.host().tier().shedsClients()
        ? node
        : anyNode();
  }

  private static String anyKey(RandomGenerator random) {
    return "k" + random.nextInt(1_000_000);
  }
}
