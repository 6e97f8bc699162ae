package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.load.Client;
import dev.skald.simulation.load.Provider.Mood;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** A watch is answered as soon as there is something new, and not before. */
class WatchTest {
  private static final Address TAPE = new Address("tape", "t");

  @Test
  void aChangeWakesEveryWatcherButARefusalNone() {
    Stage.play(
        1,
        stage -> {
          List<Response> answers = hold(stage, 300);
          stage.client.ask(stage.client.call("tape", "t", new Tape.Append(0, true, Flaw.NONE, "")));
          stage.time.runFor(3000);
          assertThat(answers).isEmpty();

          append(stage, 1);
          stage.time.runFor(100);
          assertThat(answers).hasSize(300).allSatisfy(each -> assertShows(each, "[1]", false));
        });
  }

  @Test
  void aWaitEndsWithTheSameVersion() {
    Stage.play(
        1,
        stage -> {
          append(stage, 1);
          String version = versionNow(stage);
          long began = stage.time.micros();
          JsonNode answer = stage.client.askOk(watch(version, 5000));

          assertThat(stage.time.micros() - began).isBetween(4_900_000L, 5_600_000L);
          assertThat(answer.path("version").asString()).isEqualTo(version);
        });
  }

  @Test
  void aWatcherThatWasAwayIsToldIfItMissedAState() {
    Stage.play(
        1,
        stage -> {
          append(stage, 1);
          String version = versionNow(stage);
          append(stage, 2);
          stage.blackout();
          assertShows(stage.client.ask(watch(version, 30_000)), "[1,2]", false);
          append(stage, 3);
          assertShows(stage.client.ask(watch(version, 30_000)), "[1,2,3]", true);
          assertShows(stage.client.ask(watch("not a version", 30_000)), "[1,2,3]", true);
        });
  }

  @Test
  void aWatchOutlivesItsLeaderAndShowsNothingThatWasLostWithIt() {
    Stage.play(
        1,
        stage -> {
          List<Response> answers = hold(stage, 1);
          Node leader = stage.leader(0);
          Network.Trap replication =
              stage.network.trap(frame -> frame.kind() == Frames.Kind.REPLICATION);
          Request lost = Client.call("tape", "t", new Tape.Append(9, false, Flaw.NONE, ""), "");
          leader.submit(List.of(lost), unheard -> {});
          stage.time.runFor(50);
          leader.losePower();
          replication.open();
          stage.time.runFor(3000);
          assertThat(answers).isEmpty();

          append(stage, 1);
          stage.time.runFor(100);
          assertThat(answers).singleElement().satisfies(each -> assertShows(each, "[1]", false));
        });
  }

  @Test
  void aWatcherWhoSawATurnThatWasLostIsToldThatItMissedItsReplacement() {
    Stage.play(
        1,
        stage -> {
          append(stage, 1);
          List<String> seen = new ArrayList<>();
          HistoriesTest.lose(
              stage,
              () -> {
                append(stage, 9);
                seen.add(versionNow(stage));
              });
          append(stage, 2);
          append(stage, 3);

          assertShows(stage.client.ask(watch(seen.getFirst(), 30_000)), "[1,2,3]", true);
        });
  }

  @Test
  void aWatchEndsOnceItsClientHasGone() {
    Stage.play(
        1,
        stage -> {
          AtomicBoolean gone = new AtomicBoolean();
          List<Response> answers = new ArrayList<>();
          Request watch = watch(versionNow(stage), 60_000);
          gateway(stage).host().worker(0).submit(List.of(watch), gone::get, answers::addAll);
          stage.time.runFor(2000);
          assertThat(answers).isEmpty();
          gone.set(true);
          stage.time.runFor(1000);
          assertThat(answers).hasSize(1);
        });
  }

  @Test
  void aSagaIsFollowedToItsEndWithoutWaitingForATimeOut() {
    Stage.play(
        1,
        stage -> {
          stage.provider.setMoods(() -> Mood.FAIL_BEFORE);
          stage.time.afterMillis(2000, () -> stage.provider.setMoods(() -> Mood.NORMAL));
          stage.client.askOk(
              Request.start("checkout", "c", Json.write(stage.cart("s", "w", 100)), 0));
          Address saga = new Address("checkout", "c");
          long began = stage.time.micros();
          List<String> seen = new ArrayList<>();
          for (String version = ""; !seen.contains("completed"); ) {
            JsonNode status =
                stage.client.askOk(new Request.Watch(saga, true, version, 60_000, ""));
            seen.add(status.path("status").asString());
            version = status.path("version").asString();
          }
          assertThat(seen).startsWith("running").hasSizeLessThan(20);
          assertThat(stage.time.micros() - began).isLessThan(30_000_000);
        });
  }

  private static List<Response> hold(Stage stage, int watchers) {
    Request watch = watch(versionNow(stage), 60_000);
    List<Response> answers = new ArrayList<>();
    for (int i = 0; i < watchers; i++) {
      gateway(stage).submit(List.of(watch), answers::addAll);
      stage.time.runFor(2);
    }
    stage.time.runFor(1000);
    return answers;
  }

  private static Node gateway(Stage stage) {
    return stage.others(stage.leader(0)).getFirst();
  }

  private static Request watch(String after, int waitMillis) {
    return new Request.Watch(TAPE, false, after, waitMillis, "");
  }

  private static String versionNow(Stage stage) {
    return stage.client.askOk(watch("", 0)).path("version").asString();
  }

  private static void append(Stage stage, int mark) {
    stage.call("tape", "t", new Tape.Append(mark, false, Flaw.NONE, ""));
  }

  private static void assertShows(Response response, String marks, boolean skipped) {
    JsonNode answer = Json.tree(response.body());
    assertThat(answer.at("/state/marks")).as("%s", answer).hasToString(marks);
    assertThat(answer.has("skipped")).isEqualTo(skipped);
  }
}
