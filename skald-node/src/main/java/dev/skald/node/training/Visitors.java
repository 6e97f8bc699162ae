package dev.skald.node.training;

import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;

/** The {@link Library}'s clients. Each sends a mix of requests, one after another. */
public final class Visitors implements AutoCloseable {
  /** So many overload cold nodes. */
  public static final int CROWD = 1000;

  /** A crowd's requests are numbered from here, so that their ids and keys are its own. */
  private static final long CROWDS_FIRST = 1_000_000_000;

  private static final int CLIENTS = 96;
  private static final int FLOOD_CALLS = 1000;
  private static final int REQUESTS_A_CONNECTION = 100;
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final long RECONNECT_NANOS = 20_000_000;

  private final List<URI> nodes;
  private final String headers;
  private final long first;
  private final AtomicLong sent = new AtomicLong();
  private final AtomicLong answered = new AtomicLong();
  private final Map<String, Long> answers = new ConcurrentHashMap<>();
  private final List<Thread> clients = new ArrayList<>();
  private volatile boolean closed;

  private record Request(String kind, String line, String header, String body) {}

  public Visitors(List<URI> nodes, String token) {
    this(nodes, token, CLIENTS, 0, Thread.ofPlatform().daemon());
  }

  /** More clients than the nodes can keep up with. A container may not allow so many threads. */
  public static Visitors crowd(List<URI> nodes, String token) {
    return new Visitors(nodes, token, CROWD, CROWDS_FIRST, Thread.ofVirtual());
  }

  private Visitors(List<URI> nodes, String token, int count, long first, Thread.Builder threads) {
    this.nodes = nodes;
    this.first = first;
    headers = headers(token);
    for (int i = 0; i < count; i++) {
      SplittableRandom random = new SplittableRandom(i);
      clients.add(threads.start(() -> visit(random)));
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
    URI node = nodes.getFirst();
    try (Socket socket = new Socket(node.getHost(), node.getPort());
        HttpSocket http = new HttpSocket(socket)) {
      socket.setSoTimeout(TIMEOUT_MILLIS);
      http.write("POST /v1/admin/shards/" + range + "/split" + headers(adminToken), "");
      String outcome = outcome(http.read());
      answers.merge("split " + outcome, 1L, Long::sum);
      return outcome.equals("200");
    } catch (IOException notYet) {
      return false;
    }
  }

  private static String headers(String token) {
    return " HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer " + token;
  }

  private void visit(SplittableRandom random) {
    while (!closed) {
      URI node = nodes.get(random.nextInt(nodes.size()));
      try (Socket socket = new Socket(node.getHost(), node.getPort());
          HttpSocket http = new HttpSocket(socket)) {
        socket.setSoTimeout(TIMEOUT_MILLIS);
        for (int i = 0; i < REQUESTS_A_CONNECTION && !closed; i++) {
          Request request = next(random);
          http.write(request.line + headers + request.header, request.body);
          answers.merge(request.kind + " " + outcome(http.read()), 1L, Long::sum);
          answered.incrementAndGet();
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
    long number = first + sent.incrementAndGet();
    String wait = "\r\nPrefer: wait=5";
    int percent = random.nextInt(100);
    if (percent < 1 && first > 0) {
      return new Request("flood", "POST /v1/batch", "", batch(number, FLOOD_CALLS, random));
    } else if (percent < 72) {
      return new Request("saga", "PUT " + saga(number), wait, borrow(number));
    } else if (percent < 74) {
      return new Request("start", "PUT " + saga(number), "", borrow(number));
    } else if (percent < 77) {
      long earlier = Math.max(first + 1, number - random.nextInt(2 * CLIENTS));
      return new Request("repeat", "PUT " + saga(earlier), wait, borrow(earlier));
    } else if (percent < 80) {
      return new Request("status", "GET " + saga(random.nextLong(first, number)), "", "");
    } else if (percent < 85) {
      return new Request(
          "batch", "POST /v1/batch", "", batch(number, 1 + random.nextInt(80), random));
    }
    String member = "/v1/objects/member/" + member(random);
    String key = "\r\nIdempotency-Key: call-" + number;
    if (percent < 90) {
      return new Request("call", "POST " + member + "/visit", key, visit(number, random));
    } else if (percent < 94) {
      String body = "{\"subject\":\"news\",\"millis\":" + random.nextInt(500) + "}";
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
        + (",\"address\":{\"town\":\"" + (random.nextInt(12) == 0 ? CourierServer.UNSERVED : "Ely"))
        + (random.nextBoolean() ? "\"}}" : "\"},\"remark\":\"Leave it by the door.\"}");
  }

  private static String batch(long number, int count, SplittableRandom random) {
    StringJoiner calls = new StringJoiner(",", "[", "]");
    for (int i = 0; i < count; i++) {
      calls.add(
          ("{\"type\":\"member\",\"key\":\"" + member(random) + "\",\"handler\":\"visit\"")
              + (",\"body\":" + visit(number, random))
              + (",\"idempotencyKey\":\"batch-" + number + "-" + i + "\"}"));
    }
    return calls.toString();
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
