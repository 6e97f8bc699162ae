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
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    record Begin() implements Event<Tally> {
      @Override
      public Tally apply(Tally tally, Turn<Tally> turn) {
        turn.start(JOB, "daily", new Job());
        return tally;
      }
    }
  }

  @Exposed
  record Job() {}

  static final Saga<Job, Void> JOB =
      Saga.of("job", Job.class, plan -> plan.step("add", (job, done) -> new Tally.Add().to("t")));

  private static final Request BEGIN =
      Request.call("tally", "t", "begin", Json.write(new Job()), "");

  private Cluster cluster;
  private boolean deaf;

  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aHandlersStartWaitsAndThenRunsOnce(int shards) {
    runOnceAndLoseTheDirectory(shards);

    assertThat(ask(BEGIN).status()).isEqualTo(200);
    assertThat(count()).isOne();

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

  private void runOnceAndLoseTheDirectory(int shards) {
    App app = App.named("jobs").object("tally", new Tally(0)).saga(JOB);
    Settings settings = new Settings(Duration.ofSeconds(30), 1 << 20, 64);
    cluster = new Cluster(app, new Layout(3, 1, shards, settings), 1, null);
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
