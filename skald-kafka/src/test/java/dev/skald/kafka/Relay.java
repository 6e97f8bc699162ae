package dev.skald.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/** A proxy, which passes requests to the node that some connector's settings name. */
final class Relay implements AutoCloseable {
  volatile Map<String, String> cluster;
  volatile int maxBytes = Integer.MAX_VALUE;
  volatile UnaryOperator<String> answers = UnaryOperator.identity();
  final Set<String> targets = ConcurrentHashMap.newKeySet();

  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final HttpServer server;

  Relay(Map<String, String> cluster) throws IOException {
    this.cluster = cluster;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::relay);
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void relay(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (body.length > maxBytes) {
        exchange.sendResponseHeaders(413, -1);
        return;
      }
      targets.add(exchange.getRequestURI().toString());
      Map<String, String> to = cluster;
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(to.get("skald.urls") + exchange.getRequestURI()))
              .header("Authorization", "Bearer " + to.get("skald.token"))
              .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body))
              .build();
      HttpResponse<byte[]> answer =
          http.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray()).join();
      byte[] shown = answers.apply(new String(answer.body(), UTF_8)).getBytes(UTF_8);
      exchange.sendResponseHeaders(answer.statusCode(), shown.length);
      exchange.getResponseBody().write(shown);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    http.shutdownNow();
  }
}
