package dev.skald.simulation;

import dev.skald.api.App;
import dev.skald.api.Http;
import dev.skald.api.Retry;
import dev.skald.api.Service;
import dev.skald.core.lease.Lease;
import dev.skald.core.log.LogLimits;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider;
import dev.skald.testkit.FakeRequest;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.testkit.cluster.Timeline;
import dev.skald.tidewell.Checkout;
import dev.skald.tidewell.Order;
import dev.skald.tidewell.Payments;
import dev.skald.tidewell.Stock;
import dev.skald.tidewell.Wallet;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import tools.jackson.databind.JsonNode;

/**
 * A host dies while the provider takes twelve seconds over each charge, which at 25,000 checkouts a
 * second is 300,000 in flight. The provider stays that slow. The host is the one with the permit
 * server, and work takes no time.
 */
final class HostDeath {
  static final String HEADING = "second | accepted refused | calls made  in flight";

  private static final int CHECKOUTS_A_SHARD = 520;
  private static final long LOG_BYTES_A_SHARD = 64 << 20;
  private static final int SLOW_MILLIS = 12_000;
  private static final Duration TIME_OUT = Duration.ofSeconds(15);

  /** It is long so that batches are large, which makes a run quicker. */
  private static final int ROUND_TRIP_MICROS = 20_000;

  /** The load grows until this second, since calls in flight may only double in each round trip. */
  private static final int PEAKS_AT_SECOND = 60;

  private static final double DOUBLING_SECONDS = 15;
  private static final int DIES_AT_SECOND = 73;
  private static final int LOAD_SECONDS = 88;

  /**
   * It counts the checkouts of the peak. One is late if it had neither completed nor been declined
   * by its deadline.
   */
  record Outcome(int inFlightAtDeath, int accepted, int refused, int late, int mostCallsASecond) {}

  private final int checkouts;
  private final Cluster cluster;
  private final Timeline time;
  private final Client client;
  private final RandomGenerator random;

  /**
   * By idempotency key. A repeat joins a request that is under way, or else takes as long again.
   */
  private final Map<String, CompletableFuture<Http.Response>> atProvider = new HashMap<>();

  private int second;
  private int accepted;
  private int refused;
  private int late;
  private int calls;

  /** {@code limit} is the provider's declared calls a second, or 0. */
  HostDeath(int nodes, int loops, int checkouts, int limit) {
    this.checkouts = checkouts;
    int shards = Math.max(nodes, checkouts / CHECKOUTS_A_SHARD);
    Layout layout = new Layout(nodes, loops, shards, Settings.DEFAULT);
    cluster =
        new Cluster(
            shop(limit),
            layout.with(LogLimits.retaining(LOG_BYTES_A_SHARD * shards / nodes)),
            1,
            null);
    cluster.skipReplayChecks();
    time = cluster.time();
    client = new Client(cluster);
    random = cluster.newRandom();
    cluster.network().setRoundTripMicros(ROUND_TRIP_MICROS);
    cluster.network().keepOrder();
    cluster.outside().serve(Provider.ADDRESS.getHost(), this::charge);
    while (!cluster.healthy()) {
      time.runFor(100);
    }
  }

  /** Only Tidewell's checkout, whose provider has that declared limit. */
  static App shop(int limit) {
    return App.named("tidewell")
        .object("stock", new Stock(0, 0))
        .object("wallet", new Wallet(0, 0))
        .object("order", new Order(null))
        .saga(Checkout.SAGA)
        .service(
            Service.of("payments", Payments.class, Payments.at(Provider.ADDRESS))
                .withKeyLifetime(Duration.ofHours(24))
                .withRetry(Retry.DEFAULT.withTimeout(TIME_OUT))
                .withLimits(limit, 0));
  }

  /** Gives {@code progress} a line for each second, to go under {@link #HEADING}. */
  Outcome run(Consumer<String> progress) {
    int inFlightAtDeath = 0;
    int mostCalls = 0;
    for (; second < LOAD_SECONDS || !client.idle(); second++) {
      if (second == DIES_AT_SECOND) {
        inFlightAtDeath = atProvider.size();
        permitServer().losePower();
      }
      boolean counts = second >= PEAKS_AT_SECOND;
      double rate =
          checkouts * Math.min(1, Math.pow(2, (second - PEAKS_AT_SECOND) / DOUBLING_SECONDS));
      for (int i = 0; second < LOAD_SECONDS && i < rate; i++) {
        String id = second + "-" + i;
        time.afterMicros(
            random.nextLong(1_000_000), () -> start(id, Json.write(Peak.anyCart(random)), counts));
      }
      calls = 0;
      time.runFor(1000);
      mostCalls = Math.max(mostCalls, calls);
      progress.accept(
          String.format(
              Locale.ROOT,
              "%6d | %8d %7d | %10d %10d",
              second,
              accepted,
              refused,
              calls,
              atProvider.size()));
    }
    return new Outcome(inFlightAtDeath, accepted, refused, late, mostCalls);
  }

  private Node permitServer() {
    int hash = Lease.hashOfServer("payments");
    return cluster.node(cluster.topology().shardOf(hash).nodes().getFirst());
  }

  private void start(String id, byte[] cart, boolean counts) {
    client.once(
        Request.start("checkout", id, cart, 0),
        answer -> {
          if (!counts) {
            return;
          }
          if (answer.code().succeeded()) {
            accepted++;
            client.later(Checkout.SAGA.deadline().toMillis(), () -> inspect(id));
          } else if (answer.code() == ResultCode.UNKNOWN) {
            client.soon(() -> start(id, cart, true));
          } else {
            refused++;
          }
        });
  }

  private void inspect(String id) {
    client.persist(
        Request.inspect("checkout", id),
        answer -> {
          JsonNode status = Json.tree(answer.body());
          boolean completed = status.path("status").asString("").equals("completed");
          late += completed || status.path("reason").asString("").contains("declined") ? 0 : 1;
        });
  }

  private CompletionStage<Http.Response> charge(Http.Request request) {
    calls++;
    return atProvider
        .computeIfAbsent(
            new FakeRequest(request).header("Idempotency-Key").orElseThrow(),
            key -> {
              CompletableFuture<Http.Response> answer = new CompletableFuture<>();
              time.afterMillis(
                  SLOW_MILLIS,
                  () -> {
                    atProvider.remove(key, answer);
                    answer.complete(Peak.verdictOn(request));
                  });
              return answer;
            })
        .copy();
  }
}
