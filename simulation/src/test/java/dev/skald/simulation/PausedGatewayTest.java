package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.frame.Frames;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Stock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausedGatewayTest {
  private static final Layout FORGETFUL =
      new Layout(3, 1, 1, new Settings(Duration.ofSeconds(10), 4 << 10, 8));
  private static final Request KEYED =
      Request.invoke("stock", "s", "restock", Json.write(new Stock.Restock(1)), "k");

  @Test
  void aRequestIsNotSentAgainOnceItsKeyMayBeForgotten() {
    Stage.play(
        FORGETFUL,
        stage -> {
          Node leader = stage.leader(0);
          Node gateway = stage.others(leader).getFirst();
          var answer = stage.network.trap(frame -> frame.kind() == Frames.Kind.RESPONSE);
          gateway.submit(List.of(KEYED), answers -> {});
          stage.time.runFor(50);
          gateway.pause();
          answer.open();
          leader.crash();
          leader.start();
          stage.time.runFor(30_000);
          gateway.resume();
          stage.time.runFor(5000);

          assertThat(stage.client.state("stock", "s", Stock.class).available()).isOne();
        });
  }

  @Test
  void aRequestThatWaitedOutALongPauseUnreadIsNotTaken() {
    Stage.play(
        FORGETFUL,
        stage -> {
          Node leader = stage.leader(0);
          Node gateway = stage.others(leader).getFirst();
          gateway.pause();
          gateway.submit(List.of(KEYED), answers -> {});
          stage.cluster.ask(leader, KEYED);
          stage.time.runFor(30_000);
          gateway.resume();
          stage.time.runFor(5000);

          assertThat(stage.client.state("stock", "s", Stock.class).available()).isOne();
        });
  }

  @Test
  void aCallThatItsNodesOwnPauseHeldUpIsStillAnswered() {
    Stage.play(
        new Layout(1, 1, 1, Settings.DEFAULT),
        stage -> {
          Node node = stage.leader(0);
          List<Response> answers = new ArrayList<>();
          Request unkeyed =
              Request.invoke("stock", "s", "restock", Json.write(new Stock.Restock(1)), "");
          node.submit(List.of(unkeyed), answers::addAll);
          stage.time.afterMicros(200, node::pause);
          stage.time.runFor(4500);
          node.resume();
          stage.time.runFor(500);

          assertThat(answers).extracting(Response::code).containsExactly(ResultCode.OK);
        });
  }
}
