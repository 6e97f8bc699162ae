package dev.skald.kafka;

import static dev.skald.kafka.Programs.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.client.HttpCall;
import dev.skald.kafka.Changes.Change;
import dev.skald.model.wire.SinkMarks.Mark;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The promises of docs/kafka.md, on real processes. checks/kafka runs the first at full size. */
class ConnectorsIT extends Rig {
  private static final int RECORDS = Integer.getInteger("records", 24_000);
  private static final int ROUNDS = Integer.getInteger("rounds", 1);
  private static final int FAULTS_IN_ROUND = 4;

  private final Traffic traffic = new Traffic("t", Math.max(2, RECORDS / 100));
  private CompletableFuture<Void> producing = CompletableFuture.completedFuture(null);
  private long produced;

  @Test
  void recordsGoInAndChangesComeOutOnceAndInOrderThroughFaults() throws Exception {
    Worker second = new Worker(programs, broker, "worker2");
    List<Worker> workers = List.of(worker, second);
    broker.create("in", "in-dead", "out");
    second.awaitReady();
    worker.configure("out", source("out"));
    worker.awaitSavedPlace("out");
    worker.configure("in", appends("in", "tasks.max=3"));

    for (int round = 0; round < ROUNDS; round++) {
      beginBurst();
      nodes.splitFirstShard();

      beginBurst();
      nodes.kill("n" + (1 + round % 3));

      Worker killed = workers.get(round % 2);
      beginBurst();
      killed.kill();
      killed.start();
      nodes.up();
      killed.awaitReady();

      // It wakes as a zombie, holding records that the other has delivered meanwhile.
      Worker paused = workers.get(1 - round % 2);
      beginBurst();
      paused.signal("STOP");
      try {
        awaitCommitted("in", produced);
      } finally {
        paused.signal("CONT");
      }
    }

    producing.join();
    auditChanges();
    second.awaitReady();
    traffic.audit(nodes);
    worker.stop("in");
    worker.stop("out");
    System.out.printf("%d records went in and came out once each, in order%n", produced);
  }

  /**
   * A worker that was paused while it started the source's task may wake and fence its successor's
   * producer. Connect leaves that restart to an operator.
   */
  private void auditChanges() throws Exception {
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<?> audit =
          thread.submit(
              () -> {
                traffic.audit(broker, "out");
                return null;
              });
      eventually(
          "all the changes",
          () -> {
            if (worker.failures("out").matches("(?s).*(ProducerFenced|InvalidProducerEpoch).*")) {
              worker.insist("POST", "/connectors/out/tasks/0/restart", "");
            }
            return audit.isDone();
          });
      audit.get();
    }
  }

  /** Returns once the sink is part of the way through some new records. */
  private void beginBurst() throws Exception {
    producing.join();
    long before = nodes.tape("t1").length();
    int count = RECORDS / ROUNDS / FAULTS_IN_ROUND;
    producing = CompletableFuture.runAsync(() -> traffic.produce(broker, "in", count));
    produced += count;
    eventually("progress", () -> nodes.tape("t1").length() > before);
  }

  @Test
  void badRecordsBecomeDeadLettersWithReasonsAndTheRestGoOn() throws Exception {
    broker.create("bad", "bad-dead");
    for (String value :
        Arrays.asList(
            Tape.append(0),
            "{\"n\":",
            "{\"m\":1}",
            Tape.append(1),
            Tape.append(-1),
            null,
            Tape.append(2))) {
      broker.send("bad", "bad", value);
    }
    worker.configure("bad", appends("bad"));
    awaitCommitted("bad", 7);

    assertThat(nodes.tape("bad")).isEqualTo(new Tape(3, 0));
    Map<String, String> reasons = deadLetters("bad", 4);
    assertThat(reasons.get("{\"n\":")).contains("not valid JSON");
    assertThat(reasons.get("{\"m\":1}")).startsWith("422: ").contains("\"m\"");
    assertThat(reasons.get(Tape.append(-1))).isEqualTo("422: no negative numbers");
    assertThat(reasons.get(null)).contains("no value");
  }

  @Test
  void afterALossTheSinkReadsItsDeadLettersWithItsWorkersSettings() throws Exception {
    broker.create("lost", "lost-dead");
    long began = System.currentTimeMillis();
    for (long n : new long[] {0, 9, 1}) {
      broker.send(new ProducerRecord<>("lost", 0, began, "lost", Tape.append(n)));
    }
    broker.send(new ProducerRecord<>("lost-dead", 0, began, "lost", Tape.append(9)));
    nodes.send(
        HttpCall.of("POST", "v1", "admin", "sinks", "lost", "reset").query("history", "old"));

    worker.configure("lost", appends("lost"));

    eventually("a failure", () -> !worker.failures("lost").isEmpty());
    assertThat(worker.failures("lost")).contains("offset 1 of lost-0", "A dead letter");
    assertThat(nodes.tape("lost")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void inAReplayNoConverterSeesARecordFromAfterItsChange() throws Exception {
    broker.create("recoded", "recoded-dead");
    long began = System.currentTimeMillis();
    for (String value : List.of(Tape.append(0), "for the next converter")) {
      broker.send(new ProducerRecord<>("recoded", 0, began, "recoded", value));
    }
    nodes.send(
        HttpCall.of("POST", "v1", "admin", "sinks", "recoded", "reset").query("history", "old"));
    Map<String, String> config = appends("recoded", "errors.tolerance=none");
    String next = new SinkConfig(config).digest();
    config.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    config.put("value.converter.schemas.enable", "false");
    Map<String, Mark> ends = Map.of("recoded-0", new Mark(1, began));
    Change change = new Change(new SinkConfig(config).digest(), next, true, ends);
    config.put(SinkConfig.ALLOW_CHANGE, Changes.NONE.plus(change).text());

    worker.configure("recoded", config);

    eventually("a failure", () -> !worker.failures("recoded").isEmpty());
    assertThat(worker.failures("recoded")).contains("make that change again");
    assertThat(nodes.tape("recoded")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void noOffsetPassesARecordThatConnectCanNeitherConvertNorWrite() throws Exception {
    broker.create("unread", "unread-dead");
    broker.send("unread", "unread", "not JSON ".repeat(20_000));
    broker.send("unread", "unread", Tape.append(0));
    Map<String, String> config = appends("unread", "producer.override.max.request.size=100000");
    config.put("value.converter", "org.apache.kafka.connect.json.JsonConverter");
    config.put("value.converter.schemas.enable", "false");
    worker.configure("unread", config);
    eventually(
        "an end", () -> !worker.failures("unread").isEmpty() || broker.committed("unread") > 0);
    assertThat(broker.committed("unread")).isZero();
    assertThat(worker.failures("unread")).contains("dead-letter topic");

    config.remove("producer.override.max.request.size");
    worker.configure("unread", config);
    awaitCommitted("unread", 2);
    deadLetters("unread", 1);
    assertThat(nodes.tape("unread")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void aTolerantSinkRunsOnlyWhereItCanFollowConnectsDeadLetters() throws Exception {
    String name = "shop:eu,v=2-1"; // An MBean's name must quote it.
    broker.create("unseen", "unseen-dead");
    broker.send("unseen", "unseen", Tape.append(0));
    worker.configure(name, appends("unseen", "producer.override.client.id=mine"));
    eventually("an end", () -> !worker.failures(name).isEmpty() || broker.committed(name) > 0);
    assertThat(worker.failures(name)).contains("client.id");
    assertThat(broker.committed(name)).isZero();

    worker.configure(name, appends("unseen"));
    eventually("a commit", () -> broker.committed(name) == 1);
    assertThat(nodes.tape("unseen")).isEqualTo(new Tape(1, 0));
  }

  @Test
  void aSagaStartsOnceWithItsKeysFirstRecord() throws Exception {
    broker.create("sagas", "sagas-dead");
    String first = "{\"tape\":\"spliced\",\"by\":1}";
    String other = "{\"tape\":\"spliced\",\"by\":1000}";
    for (int i = 0; i < 200; i++) {
      broker.send("sagas", "s" + i / 2, first);
    }
    broker.send("sagas", "s99", other);
    worker.configure("sagas", sink("sagas", "skald.saga=splice"));
    awaitCommitted("sagas", 201);

    eventually("the sagas' ends", () -> nodes.tape("spliced").length() >= 100);
    assertThat(nodes.tape("spliced").length()).isEqualTo(100);
    assertThat(deadLetters("sagas", 1).get(other)).startsWith("409: ");
  }

  @Test
  void aRecordOlderThanTheKeysStopsTheTaskUntilTheOperatorAllowsIt() throws Exception {
    broker.create("old", "old-dead");
    long yesterday = Instant.now().minus(Duration.ofDays(1)).toEpochMilli();
    broker.send(new ProducerRecord<>("old", 0, yesterday, "old", Tape.append(0)));
    broker.send(new ProducerRecord<>("old", 0, "old", Tape.append(1)));
    worker.configure("old", appends("old"));
    eventually("a failure", () -> !worker.failures("old").isEmpty());
    assertThat(worker.failures("old")).contains("offset 0 of old-0", "skald.allow.replay.until");
    assertThat(nodes.tape("old").length()).isZero();

    worker.configure(
        "old",
        appends("old", "skald.allow.replay.until=" + Instant.now().plus(Duration.ofHours(1))));
    awaitCommitted("old", 2);
    assertThat(nodes.tape("old")).isEqualTo(new Tape(2, 0));
  }

  private static void awaitCommitted(String sink, long records) throws Exception {
    eventually(records + " records of " + sink, () -> broker.committed(sink) == records);
  }

  /** The reasons, by the records' values. */
  private static Map<String, String> deadLetters(String topic, int count) throws Exception {
    Map<String, String> reasons = new HashMap<>();
    broker.read(
        topic + "-dead",
        count,
        record ->
            reasons.put(
                record.value(),
                new String(
                    record.headers().lastHeader("__connect.errors.exception.message").value(),
                    UTF_8)));
    assertThat(reasons).hasSize(count);
    return reasons;
  }
}
