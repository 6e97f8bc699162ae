package dev.skald.system;

import static dev.skald.tidewell.Checkout.SAGA;

import dev.skald.client.SkaldClient;
import dev.skald.tidewell.Customer;
import dev.skald.tidewell.Stock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Compares a client that routes to leaders with one whose requests are forwarded, on a cluster that
 * {@code skald up} started in the folder given as the argument. The load is closed-loop.
 */
public final class ClientBenchmark {
  private static final int KEYS = 10_000;
  private static final int ROUNDS = 3;
  private static final Duration RUN = Duration.ofSeconds(4);

  private final RealCluster cluster;
  private final String run = UUID.randomUUID().toString();
  private long next;

  private ClientBenchmark(RealCluster cluster) {
    this.cluster = cluster;
  }

  public static void main(String[] args) throws Exception {
    RealCluster cluster = new RealCluster(Path.of(args[0]));
    try (SkaldClient routing = Shop.connect(cluster, true);
        SkaldClient forwarded = Shop.connect(cluster, false)) {
      IntStream.range(0, KEYS)
          .mapToObj(i -> routing.async().send(new Stock.Restock(1_000_000), "s" + i))
          .toList()
          .forEach(CompletableFuture::join);
      ClientBenchmark benchmark = new ClientBenchmark(cluster);
      for (int round = 0; round <= ROUNDS; round++) {
        System.out.println(round == 0 ? "Warm-up" : "Round " + round);
        for (int window : List.of(1, 10_000)) {
          benchmark.measure("events, routed", window, n -> track(routing, n));
          benchmark.measure("events, forwarded", window, n -> track(forwarded, n));
        }
        benchmark.measure("checkouts, routed", 256, n -> benchmark.buy(routing, n));
        benchmark.measure("checkouts, forwarded", 256, n -> benchmark.buy(forwarded, n));
      }
    }
  }

  private static CompletableFuture<?> track(SkaldClient client, long n) {
    return client.async().send(new Customer.Track(n, null), "c" + n % KEYS);
  }

  private CompletableFuture<?> buy(SkaldClient client, long n) {
    return client
        .async()
        .run(SAGA, run + n, Shop.cart("s" + n % KEYS, "GB"), Duration.ofMinutes(1));
  }

  private void measure(String label, int window, LongFunction<CompletableFuture<?>> send)
      throws Exception {
    Semaphore room = new Semaphore(window);
    AtomicLong failures = new AtomicLong();
    long first = next;
    long nodesBefore = nodesCpuNanos();
    long clientBefore = cpuNanos(ProcessHandle.current());
    long start = System.nanoTime();
    while (System.nanoTime() - start < RUN.toNanos()) {
      room.acquire();
      send.apply(next++)
          .whenComplete(
              (result, failure) -> {
                failures.addAndGet(failure == null ? 0 : 1);
                room.release();
              });
    }
    room.acquire(window);
    double count = next - first;
    System.out.printf(
        "%-21s %,6d in flight %,9.0f/s  CPU us each: nodes %,7.1f  client %,6.1f  failed %d%n",
        label,
        window,
        count * 1e9 / (System.nanoTime() - start),
        (nodesCpuNanos() - nodesBefore) / 1e3 / count,
        (cpuNanos(ProcessHandle.current()) - clientBefore) / 1e3 / count,
        failures.get());
  }

  private long nodesCpuNanos() throws IOException {
    long total = 0;
    for (JsonNode node : cluster.description().path("nodes")) {
      total += cpuNanos(cluster.process(node.path("name").asString()));
    }
    return total;
  }

  private static long cpuNanos(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }
}
