package dev.skald.system;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.model.json.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;

/** The service of {@link Gallery} and {@link Depot}. A charge's receipt is its name. */
final class GalleryTill implements AutoCloseable {
  /** A line for each request that moves money: its path, its name and its idempotency key. */
  final Set<String> ledger = new ConcurrentSkipListSet<>();

  /** Whether it answers 500 for what is "paying" or "refunding", though it moves the money. */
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
      String name = Json.tree(body).asString();
      String key = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      String path = exchange.getRequestURI().getPath();
      if (!path.equals("/quote")) {
        ledger.add(String.join(" ", path, name, key));
      }
      exchange.sendResponseHeaders(status(path, name), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private int status(String path, String name) {
    if (failing && name.contains(path.equals("/refund") ? "refunding" : "paying")) {
      return 500;
    }
    return name.contains("declined") ? 402 : 200;
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
