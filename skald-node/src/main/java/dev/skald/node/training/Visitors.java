package dev.skald.node.training;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The {@link Library}'s clients. Each sends a mix of requests, one after another. */
public final class Visitors implements AutoCloseable {
  private static final int CLIENTS = 96;
  private static final int ALARM_BATCHES = 20;
  private static final long ALARM_MILLIS = 2500;
  private static final int MOST_CALLS = 1000;
  private static final String WAIT = "\r\nPrefer: wait=5";
  private static final String TOWN = "Ely";
  private static final int REQUESTS_A_CONNECTION = 100;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final long RECONNECT_NANOS = 20_000_000;

  private final List<URI> nodes;
  private final String headers;
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong answered = new AtomicLong();
  private final Map<String, Long> answers = new ConcurrentHashMap<>();
  private final List<Thread> clients = new ArrayList<>();
  private volatile boolean closed;

  private record Request(String kind, String line, String header, String body) {}

  public Visitors(List<URI> nodes, String token) {
    this.nodes = nodes;
    headers = headers(token);
    for (int i = 0; i < CLIENTS; i++) {
      SplittableRandom random = new SplittableRandom(i);
      clients.add(Thread.ofPlatform().daemon().start(() -> visit(random)));
    }
  }

  public long answered() {
    return answered.get();
  }

  /** How often each kind of request got each answer, as "read 200" or "saga undone". */
  public Map<String, Long> answers() {
    return new TreeMap<>(answers);
  }

  /** Asks for the shard with that range to be halved, and says whether it will be. */
  public boolean split(String range, String adminToken) {
    try (HttpSocket http = connect(nodes.getFirst())) {
      http.write("POST /v1/admin/shards/" + range + "/split" + headers(adminToken), "");
      String outcome = outcome(http.read());
      answers.merge("split " + outcome, 1L, Long::sum);
      return outcome.equals("200");
    } catch (IOException notYet) {
      return false;
    }
  }

  /**
   * Sets schedules that will fall due together. Meanwhile so many clients each start a saga at
   * once, and then bring more sagas and events than the nodes can serve.
   */
  public void rush(int clients, Duration timeout) {
    long end = System.nanoTime() + timeout.toNanos();
    SplittableRandom random = new SplittableRandom(CLIENTS);
    long dueAt = System.currentTimeMillis() + ALARM_MILLIS;
    LongFunction<Request> alarms =
        number ->
            batchOf("alarms", number, MOST_CALLS, "subscribe", () -> subscribe(dueAt), random);
    LongFunction<Request> events =
        number ->
            batchOf("flood", number, MOST_CALLS, "visit", () -> visit(number, random), random);
    LongFunction<Request> sagas =
        number -> new Request("crowd", "PUT " + saga(-number), WAIT, distant(number));
    crowd(ALARM_BATCHES, alarms, end);
    crowd(clients, sagas, end);
    crowd(clients, number -> (random.nextInt(10) == 0 ? events : sagas).apply(number), end);
  }

  /** Writes one request on each of so many connections, before it reads any answer. */
  private void crowd(int size, LongFunction<Request> requests, long end) {
    if (System.nanoTime() - end > 0) {
      return;
    }
    List<Request> all =
        Stream.generate(() -> requests.apply(sent.incrementAndGet())).limit(size).toList();
    List<HttpSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < size) {
        sockets.add(connect(nodes.get(sockets.size() % nodes.size())));
      }
      for (int i = 0; i < size; i++) {
        write(all.get(i), sockets.get(i));
      }
      for (int i = 0; i < size && System.nanoTime() - end < 0; i++) {
        count(all.get(i), sockets.get(i).read());
      }
    } catch (IOException slow) {
      // The JVM learns less.
    } finally {
      sockets.forEach(HttpSocket::close);
    }
  }

  private static HttpSocket connect(URI node) throws IOException {
    Socket socket = new Socket(node.getHost(), node.getPort());
    socket.setSoTimeout(TIMEOUT_MILLIS);
    return new HttpSocket(socket);
  }

  private void write(Request request, HttpSocket http) throws IOException {
    http.write(request.line + headers + request.header, request.body);
  }

  private void count(Request request, HttpSocket.Message answer) {
    answers.merge(request.kind + " " + outcome(answer), 1L, Long::sum);
    answered.incrementAndGet();
  }

  private static String headers(String token) {
    return " HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer " + token;
  }

  private void visit(SplittableRandom random) {
    while (!closed) {
      try (HttpSocket http = connect(nodes.get(random.nextInt(nodes.size())))) {
        for (int i = 0; i < REQUESTS_A_CONNECTION && !closed; i++) {
          Request request = next(random);
          write(request, http);
          count(request, http.read());
        }
      } catch (IOException restarting) {
        LockSupport.parkNanos(RECONNECT_NANOS);
      }
    }
  }

  private static String outcome(HttpSocket.Message answer) {
    if (answer.body().contains("\"compensated\"")) {
      return "undone";
    }
    return answer.firstLine().substring("HTTP/1.1 ".length(), "HTTP/1.1 200".length());
  }

  private Request next(SplittableRandom random) {
    long number = sent.incrementAndGet();
    int percent = random.nextInt(100);
    if (percent < 72) {
      return new Request("saga", "PUT " + saga(number), WAIT, borrow(number));
    } else if (percent < 74) {
      return new Request("start", "PUT " + saga(number), "", borrow(number));
    } else if (percent < 77) {
      long earlier = Math.max(1, number - random.nextInt(2 * CLIENTS));
      return new Request("repeat", "PUT " + saga(earlier), WAIT, borrow(earlier));
    } else if (percent < 80) {
      return new Request("status", "GET " + saga(random.nextLong(number)), "", "");
    } else if (percent < 85) {
      return batchOf(
          "batch", number, 1 + random.nextInt(80), "visit", () -> visit(number, random), random);
    }
    String member = "/v1/objects/member/" + member(random);
    String key = "\r\nIdempotency-Key: call-" + number;
    if (percent < 90) {
      return new Request("call", "POST " + member + "/visit", key, visit(number, random));
    } else if (percent < 94) {
      String body = subscribe(System.currentTimeMillis() + random.nextInt(500));
      return new Request("schedule", "POST " + member + "/subscribe", key, body);
    } else if (percent < 99) {
      return new Request("read", "GET " + member, "", "");
    }
    return new Request("health", "GET /health", "", "");
  }

  private static String saga(long number) {
    return "/v1/sagas/borrow/loan-" + number;
  }

  /** The same number gives the same body, so that a repeat is not a conflict. */
  private static String borrow(long number) {
    SplittableRandom random = new SplittableRandom(number);
    StringJoiner items = new StringJoiner(",", "[", "]");
    for (int i = random.nextInt(5); i >= 0; i--) {
      int book = random.nextInt(random.nextBoolean() ? 10 : 100_000);
      items.add("{\"book\":\"book-" + book + "\",\"copies\":" + (1 + i) + "}");
    }
    return ("{\"member\":\"" + member(random) + "\",\"items\":" + items)
        + (",\"grams\":" + (random.nextInt(10) == 0 ? 0 : random.nextInt(100_000)))
        + (",\"barred\":" + (random.nextInt(30) == 0))
        + (",\"address\":{\"town\":\"" + (random.nextInt(12) == 0 ? CourierServer.UNSERVED : TOWN))
        + (random.nextBoolean() ? "\"}}" : "\"},\"remark\":\"Leave it by the door.\"}");
  }

  private static String distant(long number) {
    return borrow(number).replace(TOWN, CourierServer.DISTANT);
  }

  private static Request batchOf(
      String kind,
      long number,
      int size,
      String handler,
      Supplier<String> bodies,
      SplittableRandom random) {
    StringJoiner calls = new StringJoiner(",", "[", "]");
    for (int i = 0; i < size; i++) {
      calls.add(
          ("{\"type\":\"member\",\"key\":\"" + member(random) + "\",\"handler\":\"" + handler)
              + ("\",\"body\":" + bodies.get())
              + (",\"idempotencyKey\":\"batch-" + number + "-" + i + "\"}"));
    }
    return new Request(kind, "POST /v1/batch", "", calls.toString());
  }

  private static String subscribe(long dueAt) {
    return "{\"subject\":\"news\",\"dueAt\":" + dueAt + "}";
  }

  private static String visit(long number, SplittableRandom random) {
    String friend = random.nextInt(8) == 0 ? ",\"friend\":\"" + member(random) + "\"" : "";
    return "{\"number\":" + number + friend + "}";
  }

  private static String member(SplittableRandom random) {
    return "member-" + random.nextInt(20_000);
  }

  /** Waits for the requests that are under way. */
  @Override
  public void close() {
    closed = true;
    try {
      for (Thread client : clients) {
        client.join();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
