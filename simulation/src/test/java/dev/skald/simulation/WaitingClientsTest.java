package dev.skald.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Provider.Mood;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client that waits for a saga is answered soon after the network heals, whatever was lost. */
class WaitingClientsTest {
  private static final int WAIT_MILLIS = 20_000;
  private static final long PROMPT_MILLIS = 2000;

  private final List<Response> answers = new ArrayList<>();

  @ParameterizedTest
  @EnumSource(names = {"REQUEST", "RESPONSE"})
  void whenOneFrameIsLost(Frames.Kind kind) {
    Stage.play(
        1,
        stage -> {
          Request checkout = checkout(stage, WAIT_MILLIS);
          Network.Trap trap = stage.network.trap(frame -> frame.kind() == kind);
          submit(stage.others(stage.leader(0)).getFirst(), checkout);
          stage.time.runUntil(() -> !trap.caught().isEmpty(), 1000);
          trap.open();

          assertCompletesPromptly(stage);
        });
  }

  /** With one shard, the last two of five nodes have no replica to tell them who leads. */
  @ParameterizedTest
  @CsvSource({"3, 1", "5, 4"})
  void whenTheirNodeIsCutOffBriefly(int nodes, int gateway) {
    Stage.play(
        layout(nodes),
        stage -> {
          for (long cutMillis : new long[] {200, 700, 1500, 3000}) {
            submit(stage.cluster.node(gateway), checkout(stage, WAIT_MILLIS));
            stage.time.runFor(3);
            Runnable heal = stage.network.isolate(List.of(gateway));
            stage.time.runFor(cutMillis);
            heal.run();

            assertCompletesPromptly(stage);
          }
        });
  }

  @Test
  void whenTheLeaderIsReplacedBehindTheirNodesBack() {
    Stage.play(
        layout(5),
        stage -> {
          Node leader = stage.leader(0);
          submit(stage.cluster.node(4), checkout(stage, WAIT_MILLIS));
          stage.time.runFor(3);
          Runnable heal = stage.network.isolate(List.of(leader.index()));
          stage.time.runFor(3000);
          heal.run();

          assertCompletesPromptly(stage);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 16})
  void whenAThirdOfAllFramesAreLostUnderLoad(int nodes) {
    Stage.play(
        new Layout(nodes, 2, nodes, Settings.DEFAULT),
        stage -> {
          List<Request> checkouts =
              Stream.generate(() -> checkout(stage, WAIT_MILLIS)).limit(60).toList();
          Map<String, Long> answeredMicros = new HashMap<>();
          stage.network.setWeather(new Network.Weather(0.33, 0, 0, 0));
          for (int i = 0; i < checkouts.size(); i++) {
            String id = ((Request.Start) checkouts.get(i)).address().key();
            stage
                .cluster
                .node(i % nodes)
                .submit(
                    List.of(checkouts.get(i)), done -> answeredMicros.put(id, stage.time.micros()));
            stage.time.runFor(50);
          }
          stage.network.setWeather(Network.Weather.CALM);
          long healed = stage.time.micros();
          stage.await(() -> answeredMicros.size() == checkouts.size());

          // A saga may itself end only after the healing.
          answeredMicros.forEach(
              (id, answered) -> {
                long ended = Math.max(healed, stage.provider.charges(id).getFirst().micros());
                assertThat((answered - ended) / 1000).as(id).isLessThan(PROMPT_MILLIS);
              });
        });
  }

  @Test
  void aWaitThatIsSentAgainEndsOnTime() {
    Stage.play(
        1,
        stage -> {
          stage.provider.setMoods(() -> Mood.FAIL_BEFORE);
          Node leader = stage.leader(0);
          submit(stage.others(leader).getFirst(), checkout(stage, 10_000));
          stage.time.runFor(5000);
          leader.losePower();

          stage.time.runFor(4900);
          assertThat(answers).isEmpty();
          stage.time.runFor(400);
          assertThat(answers).singleElement().matches(answer -> answer.status() == 202);
        });
  }

  @Test
  void aHundredLongWaitsCostOneQuestionASecond() {
    Stage.play(
        1,
        stage -> {
          stage.provider.setMoods(() -> Mood.FAIL_BEFORE);
          Request start = checkout(stage, 0);
          stage.client.askOk(start);
          Request wait = new Request.Inspect(((Request.Start) start).address(), WAIT_MILLIS);
          Node gateway = stage.others(stage.leader(0)).getFirst();
          for (int i = 0; i < 100; i++) {
            submit(gateway, wait);
          }
          stage.time.runFor(100);
          List<Frames.Kind> sent = new ArrayList<>();
          stage.network.watch(frame -> sent.add(frame.kind()));
          stage.time.runFor(10_000);

          assertThat(answers).isEmpty();
          int loops = stage.cluster.layout().loops();
          assertThat(sent)
              .filteredOn(Frames.Kind.REQUEST::equals)
              .hasSizeLessThanOrEqualTo(10 * loops);
        });
  }

  private static Layout layout(int nodes) {
    return new Layout(nodes, 2, 1, new Settings(Stage.RETENTION, 4 << 10, 8));
  }

  private static Request checkout(Stage stage, int waitMillis) {
    byte[] cart = Json.write(stage.cart("tea", "ada", 100));
    return Request.start("checkout", stage.client.newName("order"), cart, waitMillis);
  }

  private void submit(Node node, Request request) {
    answers.clear();
    node.submit(List.of(request), answers::addAll);
  }

  private void assertCompletesPromptly(Stage stage) {
    stage.time.runFor(PROMPT_MILLIS);
    assertThat(answers)
        .singleElement()
        .matches(answer -> new String(answer.body(), UTF_8).contains("completed"));
  }
}
