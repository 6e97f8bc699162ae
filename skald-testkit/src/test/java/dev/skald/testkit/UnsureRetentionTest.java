package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Saga;
import dev.skald.api.Step;
import dev.skald.api.Turn;
import dev.skald.core.frame.Frames;
import dev.skald.core.json.Json;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An id that seems to have expired is used again while the directory's answers are lost. */
class UnsureRetentionTest {
  record Tally(int count) {
    record Add() implements Step<Tally> {
      @Override
      public Tally apply(Tally tally, Turn<Tally> turn) {
        return new Tally(tally.count + 1);
      }

      @Override
      public Tally undo(Tally tally, Turn<Tally> turn) {
        return new Tally(tally.count - 1);
      }
    }

    @Exposed
    record Begin(String id) implements Event<Tally> {
      @Override
      public Tally apply(Tally tally, Turn<Tally> turn) {
        turn.start(JOB, id, new Job());
        return tally;
      }
    }
  }

  @Exposed
  record Job() {}

  static final Saga<Job, Void> JOB =
      Saga.of("job", Job.class, plan -> plan.step("add", (job, done) -> new Tally.Add().to("t")));

  private static final App APP = App.named("jobs").object("tally", new Tally(0)).saga(JOB);
  private static final Request BEGIN = begin("daily");

  private Cluster cluster;
  private boolean deaf;

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aHandlersStartHoldsUpNothing(int shards) {
    runOnceAndLoseTheDirectory(shards);

    assertThat(ask(BEGIN).status()).isEqualTo(200);
    assertThat(count()).isEqualTo(2);

    deaf = false;
    cluster.time().runFor(20_000);
    assertThat(count()).isEqualTo(2);
  }

  @Test
  void aClientsStartIsAskedToTryAgain() {
    runOnceAndLoseTheDirectory(1);
    Request start = Request.start("job", "daily", Json.write(new Job()), 0);

    assertThat(ask(start).status()).isEqualTo(429);

    deaf = false;
    cluster.time().runFor(10_000);
    assertThat(ask(start).status()).isEqualTo(202);
    assertThat(count()).isEqualTo(2);
  }

  @Test
  void theTestKitReusesAnIdJustAfterItsClockHasSkipped() {
    Sim sim = Sim.of(APP);
    sim.start(JOB, "daily", new Job()).await();
    sim.advance(Duration.ofHours(25));

    sim.start(JOB, "daily", new Job()).await();

    assertThat(sim.state(Tally.class, "t").count).isEqualTo(2);
  }

  @Test
  @ExpectedToFail("A handler's start can't wait without holding up its whole channel")
  void aHandlersRepeatIsRefusedThoughItsShardHasMissedARaise() {
    cluster = new Cluster(APP, new Layout(5, 1, 5, retention(30)), 1, null);
    cluster.network().trap(f -> deaf && f.to() >= 3 && f.kind() == Frames.Kind.HEARTBEAT_REPLY);
    cluster.time().runUntil(cluster::healthy, 60_000);
    int jobs = beginMany();
    List<Node> absent = List.of(cluster.node(3), cluster.node(4));
    absent.forEach(Node::pause);
    for (Node node : cluster.nodes().subList(0, 3)) {
      node.crash();
      node.configure(retention(3600));
      node.start();
      cluster.time().runFor(5000);
    }
    cluster.time().runFor(60_000);
    deaf = true;
    absent.forEach(Node::resume);
    cluster.time().runFor(30_000);

    beginMany();

    assertThat(count()).isEqualTo(jobs);
  }

  private int beginMany() {
    for (int i = 0; i < 20; i++) {
      cluster.ask(cluster.node(0), begin("job-" + i));
    }
    cluster.time().runFor(2000);
    return count();
  }

  private static Request begin(String id) {
    return Request.call("tally", "t", "begin", Json.write(new Tally.Begin(id)), "");
  }

  private static Settings retention(int seconds) {
    return new Settings(Duration.ofSeconds(seconds), 1 << 20, 64);
  }

  private void runOnceAndLoseTheDirectory(int shards) {
    cluster = new Cluster(APP, new Layout(3, 1, shards, retention(30)), 1, null);
    cluster.network().trap(frame -> deaf && frame.kind() == Frames.Kind.HEARTBEAT_REPLY);
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(5000);
    ask(BEGIN);
    deaf = true;
    cluster.time().runFor(60_000);
  }

  private int count() {
    return Json.tree(ask(Request.read("tally", "t")).body()).path("state").path("count").asInt();
  }

  private Response ask(Request request) {
    Response answer = cluster.ask(cluster.node(0), request);
    cluster.time().runFor(5000);
    return answer;
  }
}
