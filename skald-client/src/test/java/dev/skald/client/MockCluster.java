package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.skald.model.json.Json;
import dev.skald.model.json.ProblemDocument;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Three HTTP servers over one set of {@link Notebook}s, with hooks for faults. */
final class MockCluster implements AutoCloseable {
  /** Appending these numbers makes the handler refuse, and throw. */
  static final int REFUSED = -1;

  static final int BROKEN = -2;

  record Seen(int node, String method, String path, HttpExchange exchange, JsonNode body) {
    String header(String name) {
      return exchange.getRequestHeaders().getFirst(name);
    }
  }

  record Reply(int status, Object body) {
    /** Closes the connection. */
    static final Reply NONE = new Reply(0, "");

    static Reply problem(int status) {
      return new Reply(status, Json.tree(ProblemDocument.toJson(status, "problem " + status)));
    }
  }

  interface Handler {
    Reply answer(Seen request) throws Exception;
  }

  final List<Seen> seen = new CopyOnWriteArrayList<>();
  final AtomicInteger outOfOrder = new AtomicInteger();

  /** Nodes that take connections but answer nothing, as if they had lost power. */
  final Set<Integer> silent = ConcurrentHashMap.newKeySet();

  final Set<Integer> unhealthy = ConcurrentHashMap.newKeySet();
  volatile Reply handshake = Reply.problem(404);
  volatile Handler handler = this::batch;
  volatile Supplier<Object> leaders = List::of;

  /** The status with which to turn away the next entry of a batch, or 0. */
  volatile IntSupplier entryFault = () -> 0;

  private final List<HttpServer> servers = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final Map<String, List<Integer>> notebooks = new HashMap<>();
  private final Map<String, Reply> answersByKey = new HashMap<>();

  MockCluster() throws IOException {
    System.setProperty("sun.net.httpserver.nodelay", "true");
    for (int i = 0; i < 3; i++) {
      int node = i;
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1000);
      server.setExecutor(threads);
      server.createContext("/", exchange -> serve(node, exchange));
      server.start();
      servers.add(server);
    }
  }

  List<URI> urls() {
    return servers.stream()
        .map(server -> URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
        .toList();
  }

  void stop(int node) {
    servers.get(node).stop(0);
  }

  synchronized List<Integer> numbers(String key) {
    return List.copyOf(notebooks.getOrDefault(key, List.of()));
  }

  /** Handles a batch as a node does, relying on nothing but {@code after} for order. */
  synchronized Reply batch(Seen request) {
    return new Reply(200, request.body().valueStream().map(this::entry).toList());
  }

  private Reply entry(JsonNode call) {
    String key = call.path("key").asString();
    int fault = entryFault.getAsInt();
    if (fault != 0) {
      return Reply.problem(fault);
    }
    if (call.has("after") && !answersByKey.containsKey(key + "/" + call.get("after").asString())) {
      outOfOrder.incrementAndGet();
      return Reply.problem(412);
    }
    if (call.path("handler").asString().equals("numbers")) {
      return new Reply(200, numbers(key));
    }
    int number = call.path("body").path("number").asInt();
    if (number == BROKEN) {
      return Reply.problem(500);
    }
    return answersByKey.computeIfAbsent(
        key + "/" + call.get("idempotencyKey").asString(),
        unused -> {
          if (number == REFUSED) {
            return Reply.problem(422);
          }
          notebooks.computeIfAbsent(key, absent -> new ArrayList<>()).add(number);
          return new Reply(200, notebooks.get(key).size());
        });
  }

  private void serve(int node, HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().toString();
      JsonNode body = Json.tree(exchange.getRequestBody().readAllBytes());
      Seen request = new Seen(node, exchange.getRequestMethod(), path, exchange, body);
      Reply reply;
      while (silent.contains(node)) {
        Thread.sleep(10);
      }
      if (path.equals("/health")) {
        reply = unhealthy.contains(node) ? Reply.problem(503) : new Reply(200, Map.of());
      } else if (path.equals("/v1/stream")) {
        reply = handshake;
      } else if (path.startsWith("/v1/routes")) {
        reply = new Reply(200, Map.of("self", "http://n" + node, "shards", leaders.get()));
      } else {
        seen.add(request);
        reply = handler.answer(request);
      }
      if (reply.status() != 0) {
        byte[] bytes =
            reply.body() instanceof String text ? text.getBytes(UTF_8) : Json.write(reply.body());
        exchange.sendResponseHeaders(reply.status(), bytes.length == 0 ? -1 : bytes.length);
        exchange.getResponseBody().write(bytes);
      }
    } catch (Exception e) {
      throw new IOException(e);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
    servers.forEach(server -> server.stop(0));
  }
}
