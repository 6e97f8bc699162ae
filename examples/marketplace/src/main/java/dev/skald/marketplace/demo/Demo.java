package dev.skald.marketplace.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import dev.skald.api.App;
import dev.skald.client.SkaldClient;
import dev.skald.marketplace.Loyalty;
import dev.skald.marketplace.Marketplace;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.databind.json.JsonMapper;

/** Starts the partners and three nodes, runs the {@link Tour}, and stops them. */
public final class Demo {
  static final Duration GRACE = Duration.ofSeconds(3);

  private Demo() {}

  /** Takes the {@code skald} command, the application's classes, a new folder and a base port. */
  public static void main(String[] args) throws Exception {
    LocalCluster cluster = new LocalCluster(args[0], Path.of(args[2]));
    int port = Integer.parseInt(args[3]);
    URI outside = URI.create("http://127.0.0.1:" + port);
    // The tour redeems no points, so nothing listens there. The README says how to try that.
    Loyalty loyalty = new Loyalty(outside.resolve("/loyalty"), "A".repeat(32));
    FakePartners partners = new FakePartners();
    Collection<String> spans = ConcurrentHashMap.newKeySet();
    HttpServer server = serve(outside, partners, spans);
    try {
      cluster.skald(
          "up",
          "--main=" + Marketplace.class.getName(),
          "--classpath=" + args[1],
          "--port=" + port,
          "--memory=1GiB",
          "--app=partners=" + outside,
          "--app=grace=" + GRACE,
          "--app=loyalty=" + loyalty.endpoint(),
          "--app=loyaltySecret=" + loyalty.secret(),
          "--set=traces=" + outside);
      App app = Marketplace.app(outside, GRACE, loyalty);
      try (SkaldClient skald = SkaldClient.connect(app, cluster.nodes(), cluster.adminToken())) {
        new Tour(skald, cluster, partners, spans).run();
      } finally {
        cluster.skald("down");
      }
    } finally {
      server.stop(0);
    }
  }

  /** Plays the bank, the courier, and a collector that keeps batches of spans undecoded. */
  private static HttpServer serve(URI address, FakePartners partners, Collection<String> spans)
      throws IOException {
    var server = HttpServer.create(new InetSocketAddress(address.getHost(), address.getPort()), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            var answer =
                partners.answer(
                    exchange.getRequestURI().getPath(),
                    Objects.requireNonNull(
                        exchange.getRequestHeaders().getFirst("Idempotency-Key")),
                    exchange.getRequestBody().readAllBytes());
            byte[] json = JsonMapper.shared().writeValueAsBytes(answer.text());
            exchange.sendResponseHeaders(answer.status(), json.length);
            exchange.getResponseBody().write(json);
          }
        });
    server.createContext(
        "/v1/traces",
        exchange -> {
          try (exchange) {
            spans.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            exchange.sendResponseHeaders(200, -1);
          }
        });
    server.start();
    return server;
  }
}
