package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.channel.Lane;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Desk;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Post;
import dev.skald.simulation.lab.Tour;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Reconciler;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Pace;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Sagas of which the first shard loses its side, while the third keeps its own. */
class TornSagaTest {
  private static final Layout LAYOUT =
      new Layout(4, 1, 4, new Settings(Stage.RETENTION, 4 << 10, 8));

  @Test
  void aRepeatOfALostSagaAppliesNoStepAgain() {
    Stage.play(
        LAYOUT,
        stage -> {
          String id = stage.keyOn(0, Trip.DIRECT.name());
          String account = stage.keyOn(2, "account");
          lose(stage, () -> travel(stage, id, account));

          stage.startTrip(id, account);
          stage.blackout();
          new Pace(stage.cluster).advance(Duration.ofMinutes(20));

          assertThat(stage.effects(account)).containsOnlyOnce("first");
          assertThat(stage.report(Trip.DIRECT, id).path("stalled").asString())
              .contains("lost with a node");
          JsonNode entry = entriesOf(stage, id).getFirst();
          assertThat(entry.at("/body/with/0").asString()).isEqualTo("account/" + account);
          stage.client.dismiss(entry);
          stage.await(() -> stage.effects(account).lastIndexOf("first") > 0);
        });
  }

  @Test
  void aLostParentIsHeldThoughOnlyItsChildrenReachedOtherShards() {
    Stage.play(
        LAYOUT,
        stage -> {
          String id = stage.keyOn(0, Tour.SAGA.name());
          Trip.Leg near = Trip.Leg.to(stage.keyOn(0, "account"));
          Trip.Leg far = Trip.Leg.to(stage.keyOn(2, "account"));
          String name =
              IntStream.iterate(0, n -> n + 1)
                  .mapToObj(n -> "s" + n)
                  .filter(each -> isOnThirdShard(stage, Tour.SAGA.childId(id, "stops", each)))
                  .findFirst()
                  .orElseThrow();
          Tour tour =
              new Tour(near, List.of(new Tour.Stop(name, Stage.trip(far, far), false)), near);
          lose(
              stage,
              () -> {
                stage.start(Tour.SAGA, id, tour);
                assertThat(stage.awaitEnd(Tour.SAGA, id)).isEqualTo("completed");
              });

          stage.start(Tour.SAGA, id, tour);
          stage.time.runFor(20_000);

          assertThat(stage.status(Tour.SAGA, id)).isEqualTo("running");
          assertThat(stage.report(Tour.SAGA, id).path("stalled").asString())
              .contains("lost with a node");
        });
  }

  private static boolean isOnThirdShard(Stage stage, String stop) {
    int hash = new Address(Tour.STOP.name(), stop).hash();
    return hash >= stage.id(2) && hash < stage.id(3);
  }

  @Test
  void noSagaBeginsUntilEveryShardHasAnswered() {
    Stage.play(
        LAYOUT,
        stage -> {
          String id = stage.keyOn(0, Trip.DIRECT.name());
          String fresh = stage.keyOn(0, Trip.DIRECT.name());
          String account = stage.keyOn(2, "account");
          HistoriesTest.lose(stage, () -> travel(stage, id, account)).start();
          Network.Trap reports =
              stage.network.trap(
                  frame -> frame.kind() == Frames.Kind.PARCEL && frame.target() == 0);
          stage.world.awaitHealth();

          stage.startTrip(id, account);
          String other = stage.keyOn(2, "account");
          stage.startTrip(fresh, other);
          stage.blackout();
          stage.time.runFor(2000);
          assertThat(stage.effects(other)).isEmpty();
          reports.open();

          stage.await(() -> stage.effects(other).contains("first"));
          stage.time.runFor(10_000);
          assertThat(stage.effects(account)).containsOnlyOnce("first");
          assertThat(entriesOf(stage, id)).hasSize(1);
          assertThat(entriesOf(stage, fresh)).isEmpty();
        });
  }

  @Test
  void aSagaWhoseStepsAreLostIsListedAndNoOtherIs() {
    Stage.play(
        LAYOUT,
        stage -> {
          String account = stage.keyOn(0, "account");
          String id = stage.keyOn(2, Trip.DIRECT.name());
          String earlier = stage.keyOn(2, Trip.DIRECT.name());
          String kept = stage.keyOn(0, Trip.DIRECT.name());
          travel(stage, earlier, stage.keyOn(0, "account"));
          travel(stage, kept, stage.keyOn(2, "account"));
          stage.time.runFor(2000);
          for (int shard = 0; shard < 4; shard++) {
            stage.append(stage.keyOn(shard, "tape"), 1, 1);
          }

          lose(stage, () -> travel(stage, id, account));
          stage.await(() -> !stage.stalled().contains("has not ended"));

          assertThat(stage.status(Trip.DIRECT, id)).isEqualTo("completed");
          assertThat(stage.effects(account)).isEmpty();
          assertThat(entriesOf(stage, id))
              .extracting(entry -> entry.at("/body/with/0").asString())
              .contains("account/" + account);
          assertThat(entriesOf(stage, earlier)).isEmpty();
          assertThat(entriesOf(stage, kept)).isEmpty();
        });
  }

  @Test
  void aSagaWhoseReplyIsLostIsListed() {
    Stage.play(
        LAYOUT,
        stage -> {
          String id = stage.keyOn(0, Trip.DIRECT.name());
          Network.Trap replies = stage.trap(2, 0, Lane.URGENT);
          stage.start(
              Trip.DIRECT,
              id,
              Stage.trip(
                  Trip.Leg.to(stage.keyOn(2, "account")), Trip.Leg.to(stage.keyOn(0, "account"))));
          stage.time.runFor(2000);
          stage.append(stage.keyOn(0, "tape"), 1, 1);

          lose(
              stage,
              () -> {
                replies.open();
                stage.awaitEnd(Trip.DIRECT, id);
              });
          stage.await(() -> !stage.stalled().contains("has not ended"));

          assertThat(stage.status(Trip.DIRECT, id)).isEqualTo("running");
          assertThat(entriesOf(stage, id)).isNotEmpty();
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSagaWhoseEndingIsLostIsListed(boolean cancelled) {
    Stage.play(
        LAYOUT,
        stage -> {
          String type = Trip.APPROVED.name();
          String id = stage.keyOn(0, type);
          String account = stage.keyOn(2, "account");
          stage.world.awaitHealth();
          stage.start(
              Trip.APPROVED,
              id,
              Stage.trip(Trip.Leg.to(account), Trip.Leg.to(stage.keyOn(0, "account"))));
          stage.time.runFor(1200);
          stage.append(stage.keyOn(0, "tape"), 1, 1);

          Request ending =
              cancelled
                  ? Request.cancel(type, id)
                  : Request.signal(type, id, Trip.SIGNAL, Json.write(1));
          lose(stage, () -> stage.client.askOk(ending));
          stage.await(() -> !stage.stalled().contains("has not ended"));

          assertThat(entriesOf(stage, id))
              .extracting(entry -> entry.at("/body/with/0").asString())
              .contains("account/" + account);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatedWorkMakesNoCallAgainOnAShardThatLostNothing(boolean sameCourse) {
    Stage.play(
        new Layout(6, 1, 6, LAYOUT.settings()),
        stage -> {
          List<ShardSpec> shards = stage.cluster.topology().shards();
          ShardSpec apart =
              shards.stream()
                  .filter(shard -> shard.nodes().stream().allMatch(node -> node > 2))
                  .findFirst()
                  .orElseThrow();
          String near = stage.keyOn(0, "desk");
          String far = stage.keyOn(shards.indexOf(apart), "desk");
          Post post = stage.world.post();
          Request order =
              stage.client.call("desk", near, new Desk.Delegate(far, letter("doubted")));
          HistoriesTest.lose(stage, () -> stage.client.askOk(order)).start();
          stage.world.awaitHealth();
          assertThat(post.letters("doubted")).isOne();
          new Reconciler(stage.client, stage.provider, post).release(sameCourse);

          stage.client.askOk(order);
          stage.call("desk", far, new Desk.Mail(letter("own"), Flaw.NONE));
          stage.time.runFor(10_000);

          assertThat(post.letters("doubted")).isOne();
          assertThat(post.letters("own")).isOne();
          assertThat(stage.client.stalled())
              .filteredOn(row -> row.has("call"))
              .extracting(row -> row.at("/body/reference").asString())
              .containsExactly("doubted");
        });
  }

  private static Post.Letter letter(String reference) {
    return new Post.Letter(reference, false, Flaw.NONE);
  }

  private static void travel(Stage stage, String id, String account) {
    stage.startTrip(id, account);
    assertThat(stage.awaitEnd(Trip.DIRECT, id)).isEqualTo("completed");
  }

  private static void lose(Stage stage, Runnable doomed) {
    HistoriesTest.lose(stage, doomed).start();
    stage.world.awaitHealth();
    for (int shard = 0; shard < 4; shard++) {
      stage.client.askOk(new Request.ReleaseCalls(stage.id(shard), true));
    }
  }

  private static List<JsonNode> entriesOf(Stage stage, String id) {
    return stage.client.stalled().stream()
        .filter(row -> row.path("key").asString().equals(id))
        .filter(row -> row.path("what").asString().startsWith("reconcile-loss"))
        .toList();
  }
}
