package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.lab.Flaw;
import dev.skald.simulation.lab.Tape;
import dev.skald.simulation.lab.Trip;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A gateway's first copy of a request is held up, and arrives after the second was turned away. */
class LateRequestsTest {
  private record Held(Network.Frame firstCopy, List<Integer> statuses) {}

  @Test
  void aCancelThatMayYetArriveIsNotAnsweredNotFound() {
    Stage.play(
        1,
        stage -> {
          Held cancel = holdFirstCopy(stage, Request.cancel(Trip.APPROVED.name(), "t"));
          startTrip(stage);
          stage.network.deliver(cancel.firstCopy);

          assertThat(stage.awaitEnd(Trip.APPROVED, "t")).isEqualTo("compensated");
          assertThat(stage.report(Trip.APPROVED, "t").toString()).contains("cancelled");
          assertThat(cancel.statuses).containsExactly(503);
        });
  }

  @Test
  void aSignalThatMayYetArriveIsNotAnsweredNotFound() {
    Stage.play(
        1,
        stage -> {
          Held signal =
              holdFirstCopy(
                  stage, Request.signal(Trip.APPROVED.name(), "t", Trip.SIGNAL, Json.write(1)));
          startTrip(stage);
          stage.network.deliver(signal.firstCopy);

          assertThat(stage.awaitEnd(Trip.APPROVED, "t")).isEqualTo("completed");
          assertThat(signal.statuses).containsExactly(503);
        });
  }

  @Test
  void aCallThatMayYetArriveInTurnIsNotAnsweredOutOfOrderNorOvertakenInItsBatch() {
    Stage.play(
        1,
        stage -> {
          Held batch = holdFirstCopy(stage, append(2).following("k1"), append(3));
          stage.client.askOk(append(1));
          stage.network.deliver(batch.firstCopy);
          stage.time.runFor(200);

          assertThat(stage.marks("tape")).containsExactly(1, 2, 3);
          assertThat(batch.statuses).containsExactly(503, 503);
        });
  }

  @Test
  void aBatchWhoseAnswerIsLostKeepsItsOrderThoughItsFirstCallCameTooSoon() {
    Stage.play(
        1,
        stage -> {
          Node gateway = stage.others(stage.leader(0)).getFirst();
          Network.Trap trap = stage.network.trap(frame -> frame.kind() == Frames.Kind.RESPONSE);
          List<Response> answers = new ArrayList<>();
          gateway.submit(List.of(append(2).following("k1"), append(3)), answers::addAll);
          assertThat(stage.time.runUntil(() -> !trap.caught().isEmpty(), 1000)).isTrue();
          trap.open();
          stage.client.askOk(append(1));
          stage.await(() -> !answers.isEmpty());

          assertThat(answers).extracting(Response::status).containsExactly(200, 200);
          assertThat(stage.marks("tape")).containsExactly(1, 2, 3);
        });
  }

  @Test
  void aKeyedCallThatARepeatCouldGetThroughHoldsBackTheRestOfItsBatch() {
    Stage.play(
        1,
        stage -> {
          List<Response> answers = new ArrayList<>();
          Request unknown = Request.invoke("tape", "tape", "newer", Json.write(1), "k1");
          stage.leader(0).submit(List.of(unknown, append(2)), answers::addAll);
          stage.await(() -> !answers.isEmpty());

          assertThat(answers).extracting(Response::status).containsExactly(404, 429);
          assertThat(stage.marks("tape")).isEmpty();
        });
  }

  @Test
  void aReadIsAnsweredNotFoundSinceNoCopyOfItHasAnEffect() {
    Stage.play(
        1,
        stage ->
            assertThat(holdFirstCopy(stage, Request.inspect("trip", "t")).statuses)
                .containsExactly(404));
  }

  private static Request.Invoke append(int mark) {
    return Client.call("tape", "tape", new Tape.Append(mark, false, Flaw.NONE, ""), "k" + mark);
  }

  private static void startTrip(Stage stage) {
    stage.start(Trip.APPROVED, "t", Stage.trip(Trip.Leg.to("a"), Trip.Leg.to("a")));
  }

  private static Held holdFirstCopy(Stage stage, Request... requests) {
    Node gateway = stage.others(stage.leader(0)).getFirst();
    Network.Trap trap = stage.network.trap(frame -> frame.kind() == Frames.Kind.REQUEST);
    List<Response> answers = new ArrayList<>();
    gateway.submit(List.of(requests), answers::addAll);
    assertThat(stage.time.runUntil(() -> !trap.caught().isEmpty(), 1000)).isTrue();
    trap.open();
    stage.await(() -> !answers.isEmpty());
    return new Held(trap.caught().getFirst(), answers.stream().map(Response::status).toList());
  }
}
