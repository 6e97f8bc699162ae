package dev.skald.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.Recurrence;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Hang;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import dev.skald.testkit.cluster.Snapshot;
import java.io.IOException;
import java.time.Duration;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Moving or cancelling a schedule should neither add a bill unseen nor drop one that was due. */
class ChangedSchedulesTest {
  record Till(Set<String> keys) {
    record Charge(String callName) implements Action<Till, String> {
      @Override
      public CompletionStage<String> run(Till till, Attempt attempt) {
        till.keys.add(attempt.idempotencyKey());
        return CompletableFuture.completedStage("ok");
      }
    }
  }

  record Lease() {
    @Exposed
    record BillAt(int minute, boolean cron) implements Event<Lease> {
      @Override
      public Lease apply(Lease lease, Turn<Lease> turn) {
        if (cron) {
          turn.schedule("bill", Recurrence.cron(minute + " * * * *", ZoneOffset.UTC), new Bill());
        } else {
          turn.schedule("bill", turn.now().plus(Duration.ofMinutes(minute)), new Bill());
        }
        return lease;
      }
    }

    @Exposed
    record Rent() implements Event<Lease> {
      @Override
      public Lease apply(Lease lease, Turn<Lease> turn) {
        turn.schedule("bill", Recurrence.every(Duration.ofSeconds(20)), new Bill());
        turn.schedule("end", turn.now().plusSeconds(50), new End());
        return lease;
      }
    }

    record End() implements Event<Lease> {
      @Override
      public Lease apply(Lease lease, Turn<Lease> turn) {
        turn.cancel("bill");
        return lease;
      }
    }

    @Exposed
    record Bill() implements Event<Lease> {
      @Override
      public Lease apply(Lease lease, Turn<Lease> turn) {
        if (turn.key().startsWith("stuck")) {
          Hang.thisTurn();
        }
        turn.call(new Till.Charge("rent due " + turn.dueAt()));
        return lease;
      }
    }
  }

  private final Set<String> keys = new HashSet<>();
  private Cluster cluster = start(null, 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBillThatWasMovedSinceTheBackupIsListedWithItsKey(boolean cron) throws IOException {
    send("billAt", new Lease.BillAt(5, cron));
    Snapshot backup = new Snapshot.Taker(cluster).take();
    send("billAt", new Lease.BillAt(3, cron));
    passMinutes(10);
    assertThat(keys).hasSize(1);
    keys.clear();

    long lostAt = cluster.time().trueMillis();
    cluster = start(backup, 2);
    cluster.time().skip(lostAt - cluster.time().trueMillis());
    assertThat(ask(new Request.ReleaseCalls(0, true)).status()).isEqualTo(200);
    passMinutes(5);

    assertThat(stalled()).isEmpty();
    assertThat(ask(new Request.EndRecovery(0, 0, false)).status()).isEqualTo(200);

    assertThat(stalled()).hasSize(1);
    JsonNode entry = stalled().get(0);
    assertThat(entry.path("key").asString()).isEqualTo("l");
    assertThat(keys).containsExactly(entry.at("/body/calls/0/key").asString());
    assertThat(entry.at("/body/calls/0/stands").asBoolean()).isTrue();

    send("billAt", new Lease.BillAt(1, false));
    passMinutes(2);
    assertThat(keys).hasSize(2);
    assertThat(stalled()).hasSize(1);
  }

  @Test
  void aLaterScheduleDoesNotCancelOccurrencesWhoseHandlerIsPaused() {
    send("rent", new Lease.Rent());
    for (int i = 0; i < 8; i++) {
      bill("stuck" + i);
      cluster.time().runFor(1000);
    }
    assertThat(Caller.detail(bill("sound"))).contains("paused");
    passMinutes(1);

    Request resume = new Request.Pause(0, Request.Pause.Verb.RESUME, "lease", "bill");
    assertThat(ask(resume).status()).isEqualTo(200);
    passMinutes(5);

    assertThat(keys).hasSize(2);
  }

  private Cluster start(@Nullable Snapshot backup, long seed) {
    App app =
        App.named("leases")
            .object("lease", new Lease())
            .service(
                Service.of("till", Till.class, new Till(keys))
                    .withKeyLifetime(Duration.ofHours(3)));
    Cluster started = new Cluster(app, new Layout(1, 1, 1, Settings.DEFAULT), seed, null, backup);
    started.time().runUntil(started::healthy, 60_000);
    started.time().runFor(5000); // It agrees on its format.
    return started;
  }

  private JsonNode stalled() {
    return Json.tree(ask(new Request.ListStalled(0, "", 100)).body()).path("stalled");
  }

  private void passMinutes(int minutes) {
    new Pace(cluster).advance(Duration.ofMinutes(minutes));
  }

  private Response bill(String lease) {
    return ask(Request.invoke("lease", lease, "bill", Json.write(new Lease.Bill()), "k"));
  }

  private void send(String handler, Event<Lease> event) {
    assertThat(ask(Request.invoke("lease", "l", handler, Json.write(event), "")).status())
        .isEqualTo(200);
  }

  private Response ask(Request request) {
    return cluster.ask(cluster.node(0), request);
  }
}
