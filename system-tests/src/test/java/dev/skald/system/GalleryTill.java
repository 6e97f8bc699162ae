package dev.skald.system;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.model.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** The service of {@link Gallery}. A charge's receipt is the name of its picture. */
final class GalleryTill implements AutoCloseable {
  /** A line for each effect: its path, its picture and its idempotency key. */
  final Set<String> ledger = new ConcurrentSkipListSet<>();

  /** Whether it answers 500 for a show that is "paying", though it takes the money. */
  private final boolean failing;

  private final HttpServer server;

  GalleryTill(boolean failing) throws IOException {
    this.failing = failing;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::answer);
    server.start();
  }

  String option() {
    return "--app=till=http://127.0.0.1:" + server.getAddress().getPort();
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      String picture = Json.tree(body).asString();
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      ledger.add(String.join(" ", exchange.getRequestURI().getPath(), picture, key));
      exchange.sendResponseHeaders(failing && picture.contains("paying") ? 500 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
