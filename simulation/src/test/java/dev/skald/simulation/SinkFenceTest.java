package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.model.json.Json;
import dev.skald.model.wire.SinkMarks;
import dev.skald.model.wire.SinkMarks.Mark;
import dev.skald.simulation.load.Client;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Reshaper;
import dev.skald.tidewell.Customer;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A shard turns away a Kafka sink's tasks from before a change of its settings. */
class SinkFenceTest {
  private static final Layout TRIO = new Layout(3, 2, 1, new Settings(Stage.RETENTION, 4 << 10, 8));
  private static final String SINK = "a".repeat(16);

  @Test
  void aFenceOutlastsASplitAPowerCutAndARestore() {
    Stage.play(
        TRIO,
        stage -> {
          Map<String, Mark> fence = Map.of(SinkMarks.STAMP, new Mark(7, 0));
          stage.client.askOk(new Request.SinkList(0, SinkMarks.ofFence(SINK), fence));
          new Reshaper(stage.cluster).split(stage.cluster.topology().shards().getFirst());
          stage.await(() -> stage.cluster.topology().shards().size() == 2);
          stage.blackout();
          List<String> keys = List.of(stage.keyOn(0, "customer"), stage.keyOn(1, "customer"));
          keys.forEach(key -> assertOnlyItsStampPasses(stage.client, key, 1));

          Client restored =
              new Client(new Cluster(stage.cluster.app(), TRIO, 1, null, stage.backUp()));
          keys.forEach(key -> assertOnlyItsStampPasses(restored, key, 2));
        });
  }

  private static void assertOnlyItsStampPasses(Client client, String customer, int offset) {
    for (String stale : List.of("", "@000000000006")) {
      assertThat(client.ask(track(customer, offset, stale)).code()).isEqualTo(ResultCode.NOT_FOUND);
    }
    client.askOk(track(customer, offset, "@000000000007"));
    assertThat(client.state("customer", customer, Customer.class).events()).isEqualTo(offset);
  }

  private static Request track(String customer, int offset, String stamp) {
    String key = "kafka:t:0:%d:5:track:%s::call%s".formatted(offset, SINK, stamp);
    return Request.invoke("customer", customer, "track", Json.write(Map.of("seq", offset)), key);
  }
}
