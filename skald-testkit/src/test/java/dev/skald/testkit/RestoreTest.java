package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.json.Json;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The idempotency keys that a service sees, before and after a restore. */
class RestoreTest {
  private static final Duration RETENTION = Settings.DEFAULT.retention();
  private static final Saga<Boolean, String> BUY =
      Saga.of(
          "buy",
          Boolean.class,
          plan -> {
            plan.awaitSignal("go", Boolean.class, Duration.ofMinutes(1));
            return plan.step("pay", (input, done) -> new Till.Pay());
          });

  record Till(List<String> keys) {
    record Pay() implements ExternalStep<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return till.note(attempt);
      }

      @Override
      public CompletionStage<?> undo(Till till, String result, Attempt attempt) {
        return till.note(attempt);
      }
    }

    record Ring() implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        return till.note(attempt);
      }
    }

    CompletionStage<String> note(Attempt attempt) {
      keys.add(attempt.idempotencyKey());
      return CompletableFuture.completedStage("ok");
    }
  }

  record Door(int rings) {
    @Exposed
    record Press() implements Event<Door> {
      @Override
      public Door apply(Door door, Turn<Door> turn) {
        turn.call(new Till.Ring());
        turn.call(new Till.Ring());
        return new Door(door.rings + 2);
      }
    }
  }

  private final List<String> keys = new ArrayList<>();
  private Cluster cluster = start(null, 1);

  private Cluster start(@Nullable Snapshot backup, long seed) {
    App app =
        App.named("shop")
            .object("door", new Door(0))
            .saga(BUY)
            .service(Service.of("till", Till.class, new Till(keys)));
    Cluster started = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), seed, null, backup);
    started.time().runUntil(started::healthy, 60_000);
    return started;
  }

  private Snapshot backUp() throws IOException {
    return new Snapshot.Taker(cluster).take();
  }

  /** Restores it when the old cluster has run for {@code later} more. */
  private void restore(Snapshot backup, Duration later) {
    long now = cluster.time().trueMillis();
    cluster = start(backup, 2);
    cluster.time().skip(now + later.toMillis() - cluster.time().trueMillis());
    keys.clear();
  }

  private JsonNode ask(Request request) {
    JsonNode answer = Json.tree(cluster.ask(cluster.node(0), request).body());
    cluster.time().runFor(1000);
    return answer;
  }

  private void buy(String id) {
    ask(Request.start("buy", id, Json.write(true), 0));
    ask(Request.signal("buy", id, "go", Json.write(true)));
  }

  private void press() {
    ask(Request.call("door", "front", "press", Json.write(new Door.Press()), "k"));
  }

  @Test
  void repeatsGetTheirOldKeysOnlyOnceCallsAreReleased() throws IOException {
    buy("early");
    new Pace(cluster).advance(RETENTION.minusMinutes(5)); // The first secret is about to end.
    Snapshot backup = backUp();
    keys.clear();
    buy("lost");
    press();
    List<String> before = List.copyOf(keys);
    assertThat(before).hasSize(3).doesNotHaveDuplicates();

    restore(backup, Duration.ofHours(1));
    buy("lost");
    press();
    new Pace(cluster).advance(Duration.ofHours(1));
    assertThat(keys).isEmpty();
    assertThat(ask(new Request.ListStalled(0, "", 10)).findValuesAsString("call"))
        .containsExactlyInAnyOrderElementsOf(before);

    ask(new Request.ReleaseCalls(0));
    assertThat(keys).containsExactlyInAnyOrderElementsOf(before);
    assertThat(ask(Request.inspect("buy", "lost")).path("status").asString())
        .isEqualTo("completed");
  }

  @Test
  void anIdThatIsReusedAfterItsRetentionGetsNewKeys() {
    for (int day = 0; day < 3; day++) {
      buy("same");
      press();
      new Pace(cluster).advance(RETENTION.plusSeconds(1));
    }
    assertThat(keys).hasSize(9).doesNotHaveDuplicates();
  }

  @Test
  void aSagaOfTheBackupOutlastsItsDeadlineAndItsCallIsInDoubtEvenAfterTheRelease()
      throws IOException {
    ask(Request.start("buy", "slow", Json.write(true), 0));
    restore(backUp(), Duration.ofDays(3));
    cluster.time().runFor(2000);
    ask(new Request.ReleaseCalls(0));
    ask(Request.signal("buy", "slow", "go", Json.write(true)));

    assertThat(keys).as("calls under a key that the service may have forgotten").isEmpty();
    assertThat(ask(Request.inspect("buy", "slow")).path("stalled").asString())
        .contains("forget its key");
  }
}
