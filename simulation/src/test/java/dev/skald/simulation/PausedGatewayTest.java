package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.json.Json;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Node;
import dev.skald.tidewell.Stock;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PausedGatewayTest {
  @Test
  void aCallThatItsNodesOwnPauseHeldUpIsStillAnswered() {
    Stage.play(
        new Layout(1, 1, 1, Settings.DEFAULT),
        stage -> {
          Node node = stage.leader(0);
          List<Response> answers = new ArrayList<>();
          Request unkeyed =
              Request.call("stock", "s", "restock", Json.write(new Stock.Restock(1)), "");
          node.submit(List.of(unkeyed), answers::addAll);
          stage.time.afterMicros(200, node::pause);
          stage.time.runFor(4500);
          node.resume();
          stage.time.runFor(500);

          assertThat(answers).extracting(Response::code).containsExactly(ResultCode.OK);
        });
  }
}
