package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes payments and refunds on loopback, and replays its answer to a repeated key. A card's name
 * says how it is treated.
 */
final class MockStripe {
  private record Answer(int status, String json) {}

  private final int port = RealCluster.freePorts();
  private final Map<String, Answer> answers = new HashMap<>();
  private final List<String> ledger = new ArrayList<>();
  private volatile @Nullable HttpServer server;

  String url() {
    return "http://127.0.0.1:" + port;
  }

  /** What has moved, such as "charge ann" and "refund ann". */
  synchronized List<String> ledger() {
    return List.copyOf(ledger);
  }

  void start() throws IOException {
    HttpServer started =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
    started.setExecutor(task -> Thread.ofVirtual().start(task));
    started.createContext("/", this::serve);
    started.start();
    server = started;
  }

  /** Closes its connections, and refuses new ones. */
  void stop() {
    HttpServer running = server;
    server = null;
    if (running != null) {
      running.stop(0);
    }
  }

  private void serve(HttpExchange exchange) throws IOException {
    Map<String, String> form =
        Stream.of(new String(exchange.getRequestBody().readAllBytes(), UTF_8).split("&"))
            .map(field -> URLDecoder.decode(field, UTF_8).split("=", 2))
            .filter(field -> field.length == 2)
            .collect(Collectors.toMap(field -> field[0], field -> field[1]));
    String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
    String path = exchange.getRequestURI().getPath();
    boolean repeat;
    Answer answer;
    synchronized (this) {
      repeat = answers.containsKey(key);
      answer =
          exchange.getRequestMethod().equals("GET")
              ? made(
                  path.contains("refunds") ? "refund" : "payment_intent",
                  path.substring(path.lastIndexOf('/') + 1),
                  "succeeded")
              : answers.computeIfAbsent(key, unused -> apply(form));
    }
    if (!repeat && form.getOrDefault("payment_method", "").equals("dies")) {
      stop();
      return;
    }
    byte[] body = answer.json.replace('\'', '"').getBytes(UTF_8);
    exchange.sendResponseHeaders(answer.status, body.length);
    exchange.getResponseBody().write(body);
    exchange.close();
  }

  private Answer apply(Map<String, String> form) {
    String refunded = form.get("payment_intent");
    if (refunded != null) {
      ledger.add(refunded.replace("pi_", "refund "));
      return made("refund", refunded.replace("pi_", "re_"), "pending");
    }
    String customer = form.getOrDefault("customer", "");
    return switch (form.getOrDefault("payment_method", "")) {
      case "declined" -> new Answer(402, "{'error':{'type':'card_error','code':'card_declined'}}");
      case "unknown" -> new Answer(400, "{'error':{'type':'invalid_request_error'}}");
      default -> {
        ledger.add("charge " + customer);
        boolean slow = "slow".equals(form.get("payment_method"));
        yield made("payment_intent", "pi_" + customer, slow ? "processing" : "succeeded");
      }
    };
  }

  private static Answer made(String object, String id, String status) {
    return new Answer(200, "{'object':'%s','id':'%s','status':'%s'}".formatted(object, id, status));
  }
}
