package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.client.HttpCall;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Times /v1/batch, the sink and the source in turn, on one cluster. Run it by checks/kafka. */
class ThroughputBenchmark extends Rig {
  private static final int RECORDS = Integer.getInteger("records", 1_000_000);
  private static final int ROUNDS = Integer.getInteger("rounds", 4);
  private static final int TAPES = 2000;
  private static final int SENDERS = 8;
  private static final int BATCH = 1000;

  private interface Work {
    void run() throws Exception;
  }

  @Test
  void measure() throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      String in = "in" + round;
      String out = "out" + round;
      List<Traffic> direct =
          IntStream.range(0, SENDERS)
              .mapToObj(i -> new Traffic(in + "-direct" + i + "-", TAPES / SENDERS))
              .toList();
      long batch = rate(() -> sendDirectly(direct));
      direct.forEach(each -> each.audit(nodes));

      broker.create(in, in + "-dead", out);
      worker.configure(out, source(out));
      worker.awaitSavedPlace(out);
      worker.stop(out);
      Traffic traffic = new Traffic(in + "-", TAPES);
      traffic.produce(broker, in, RECORDS);
      long sink =
          rate(
              () -> {
                worker.configure(in, appends(in, "tasks.max=2"));
                eventually("the sink", () -> broker.committed(in) == RECORDS);
              });
      worker.stop(in);
      traffic.audit(nodes);

      long source =
          rate(
              () -> {
                worker.insist("PUT", "/connectors/" + out + "/resume", "");
                traffic.audit(broker, out);
              });
      worker.stop(out);
      System.out.printf(
          "records a second: /v1/batch %d, sink %d, source %d%n", batch, sink, source);
    }
  }

  @Test
  void startSagas() throws Exception {
    for (int round = 0; round < ROUNDS; round++) {
      String in = "starts" + round;
      broker.create(in, in + "-dead");
      Traffic traffic = new Traffic(in + "-", TAPES);
      for (int i = 0; i < RECORDS; i++) {
        broker.send(in, in + "-" + i, "{\"tape\":\"" + traffic.next().key() + "\",\"by\":1}");
      }
      broker.flush();
      long starts =
          rate(
              () -> {
                worker.configure(in, sink(in, "skald.saga=splice", "tasks.max=2"));
                eventually("the sink", () -> broker.committed(in) == RECORDS);
              });
      worker.stop(in);
      eventually("the sagas' steps", () -> traffic.hasReached(nodes));
      traffic.audit(nodes);
      System.out.printf("sagas' starts a second: %d%n", starts);
    }
  }

  private static long rate(Work work) throws Exception {
    long start = System.nanoTime();
    work.run();
    return RECORDS * 1_000_000_000L / (System.nanoTime() - start);
  }

  private static void sendDirectly(List<Traffic> senders) throws Exception {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<?> sender :
          senders.stream().map(each -> threads.submit(() -> sendBatches(each))).toList()) {
        sender.get();
      }
    }
  }

  /** Keeps one batch of calls with short keys in flight, and repeats those that are turned away. */
  private static void sendBatches(Traffic traffic) {
    List<String> calls = new ArrayList<>();
    for (int left = RECORDS / SENDERS; left > 0 || !calls.isEmpty(); ) {
      for (; left > 0 && calls.size() < BATCH; left--) {
        Traffic.Append append = traffic.next();
        calls.add(
            "{\"type\":\"tape\",\"handler\":\"append\",\"key\":\""
                + append.key()
                + "\",\"idempotencyKey\":\""
                + left
                + "\",\"body\":"
                + append.body()
                + "}");
      }
      byte[] body = calls.toString().getBytes(UTF_8);
      JsonNode answers =
          nodes.send(HttpCall.of("POST", "v1", "batch").withBody(body).near("tape", "any" + left));
      for (int i = calls.size() - 1; i >= 0; i--) {
        if (answers.path(i).path("status").asInt() == 200) {
          calls.remove(i);
        }
      }
    }
  }
}
