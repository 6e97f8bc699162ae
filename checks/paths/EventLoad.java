import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/** Sends Tidewell's events flat out, and prints what each costs the nodes' threads. */
public final class EventLoad {
  private static final int CUSTOMERS = 2_000_000;
  private static final AtomicLong SENT = new AtomicLong();
  private static final AtomicLong ANSWERED = new AtomicLong();

  private record NodeThread(Path path, String kind) {}

  /** Takes the nodes' URLs and process ids, and then the options of {@code events} in order. */
  public static void main(String[] arguments) throws Exception {
    String[] urls = arguments[0].split(",");
    List<String> pids = List.of(arguments[1].split(","));
    int batch = Integer.parseInt(arguments[2]);
    for (int i = 0; i < Integer.parseInt(arguments[3]); i++) {
      URI node = URI.create(urls[i % urls.length]);
      SplittableRandom random = new SplittableRandom(i);
      Thread.ofPlatform().daemon().start(() -> send(node, batch, random));
    }
    long first = await(Long.parseLong(arguments[4]));
    Map<NodeThread, Long> before = nanosByThread(pids);
    double wholeBefore = wholeMicros(pids);
    long began = System.nanoTime();
    long events = await(first + Long.parseLong(arguments[5])) - first;
    double perSecond = 1e9 * events / (System.nanoTime() - began);
    Map<String, Double> micros = new TreeMap<>();
    for (Map.Entry<NodeThread, Long> thread : nanosByThread(pids).entrySet()) {
      long nanos = thread.getValue() - before.getOrDefault(thread.getKey(), 0L);
      micros.merge(thread.getKey().kind(), nanos / 1e3 / events, Double::sum);
    }
    double all = (wholeMicros(pids) - wholeBefore) / events;
    micros.put("ended", all - micros.values().stream().mapToDouble(each -> each).sum());
    System.out.printf("%.2f CPU-us, %.0f a second:", all - micros.get("compilers"), perSecond);
    micros.forEach((kind, each) -> System.out.printf(" %s %.2f", kind, each));
    System.out.println();
  }

  private static long await(long events) throws InterruptedException {
    while (ANSWERED.get() < events) {
      Thread.sleep(20);
    }
    return ANSWERED.get();
  }

  private static Map<NodeThread, Long> nanosByThread(List<String> pids) throws IOException {
    Map<NodeThread, Long> nanos = new HashMap<>();
    for (String pid : pids) {
      try (var threads = Files.newDirectoryStream(Path.of("/proc", pid, "task"))) {
        for (Path thread : threads) {
          try {
            String spent = Files.readString(thread.resolve("schedstat")).split(" ")[0];
            String kind = kindOf(Files.readString(thread.resolve("comm")));
            nanos.put(new NodeThread(thread, kind), Long.parseLong(spent));
          } catch (IOException ended) {
            // Its time is still in the whole.
          }
        }
      }
    }
    return nanos;
  }

  /** It includes the threads that have ended, as a loop's may. */
  private static double wholeMicros(List<String> pids) throws IOException {
    double micros = 0;
    for (String pid : pids) {
      micros += Usage.whole(pid);
    }
    return micros;
  }

  private static String kindOf(String thread) {
    if (thread.contains("Compiler")) {
      return "compilers";
    } else if (thread.startsWith("skald-loop")) {
      return "loops";
    } else if (thread.startsWith("skald-store") || thread.startsWith("rocksdb")) {
      return "stores";
    }
    return thread.startsWith("skald-log") ? "log" : "rest";
  }

  private static void send(URI node, int batch, SplittableRandom random) {
    try (Connection connection = new Connection(node, System.getenv("SKALD_TOKEN"))) {
      while (true) {
        long first = SENT.getAndAdd(batch);
        if (batch == 1) {
          String line = "POST /v1/objects/customer/" + customer(random) + "/track";
          connection.send(line, "Idempotency-Key: e" + first + "\r\n", body(first, random));
        } else {
          sendBatch(connection, batchOf(first, batch, random), batch);
        }
        ANSWERED.addAndGet(batch);
      }
    } catch (IOException | InterruptedException e) {
      e.printStackTrace();
      System.exit(1);
    }
  }

  /** Repeats all of it until each call has 200. */
  private static void sendBatch(Connection connection, String calls, int count)
      throws IOException, InterruptedException {
    while (true) {
      String answer = connection.send("POST /v1/batch", "", calls);
      int done = 0;
      for (int at = 0; (at = answer.indexOf("{\"status\":200", at) + 1) > 0; ) {
        done++;
      }
      if (done == count) {
        return;
      } else if (!answer.contains("\"status\":429") && !answer.contains("\"status\":503")) {
        throw new IOException("A batch got " + answer);
      }
      Thread.sleep(50);
    }
  }

  private static String batchOf(long first, int count, SplittableRandom random) {
    StringBuilder calls = new StringBuilder(128 * count);
    for (int i = 0; i < count; i++) {
      calls.append(i == 0 ? '[' : ',');
      calls.append("{\"type\":\"customer\",\"key\":\"").append(customer(random));
      calls.append("\",\"handler\":\"track\",\"idempotencyKey\":\"e").append(first + i);
      calls.append("\",\"body\":").append(body(first + i, random)).append('}');
    }
    return calls.append(']').toString();
  }

  /** Nearly Zipf's law, with an exponent of 0.8. */
  private static String customer(SplittableRandom random) {
    return "c" + (int) Math.pow(1 + random.nextDouble() * (Math.pow(CUSTOMERS, 0.2) - 1), 5);
  }

  /** One in ten is forwarded. */
  private static String body(long number, SplittableRandom random) {
    String forward =
        random.nextInt(10) == 0 ? ",\"forwardTo\":\"c" + random.nextInt(CUSTOMERS) + '"' : "";
    return "{\"seq\":" + number % 1_000_000 + forward + "}";
  }
}
