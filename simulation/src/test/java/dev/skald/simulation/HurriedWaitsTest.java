package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.simulation.load.Provider.Mood;
import dev.skald.testkit.cluster.Network;
import dev.skald.testkit.cluster.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A gateway has another node's leader end the wait of a client that has gone. */
class HurriedWaitsTest {
  private final AtomicBoolean gone = new AtomicBoolean();
  private final List<Response> hurried = new ArrayList<>();
  private final List<Response> patient = new ArrayList<>();

  @Test
  void onlyThatClientsWaitEnds() {
    Stage.play(
        1,
        stage -> {
          waitTwice(stage);
          gone.set(true);
          stage.time.runFor(1000);

          assertThat(hurried).extracting(Response::status).containsExactly(202);
          assertThat(patient).isEmpty();
        });
  }

  @Test
  void itEndsThoughTheFirstWordOfThatIsLost() {
    Stage.play(
        1,
        stage -> {
          waitTwice(stage);
          Network.Trap loss = stage.network.trap(frame -> frame.kind() == Frames.Kind.REQUEST);
          gone.set(true);
          stage.time.runFor(300);
          loss.open();
          assertThat(hurried).isEmpty();
          stage.time.runFor(1000);

          assertThat(hurried).extracting(Response::status).containsExactly(202);
          assertThat(patient).isEmpty();
        });
  }

  private void waitTwice(Stage stage) {
    gone.set(false);
    hurried.clear();
    stage.provider.setMoods(() -> Mood.FAIL_BEFORE);
    Request start = Request.start("checkout", "c", Json.write(stage.cart("s", "w", 100)), 20_000);
    Node gateway = stage.others(stage.leader(0)).getFirst();
    gateway.host().worker(0).submit(List.of(start), gone::get, hurried::addAll);
    gateway.host().worker(0).submit(List.of(start), patient::addAll);
    stage.time.runFor(3000);
    assertThat(hurried).isEmpty();
  }
}
