package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import dev.skald.simulation.BulkWorkTest.Mill;
import dev.skald.testkit.cluster.Costs;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard's schedules, while its events wait for another shard. */
class SlowReceiverTest {
  private static final int SCHEDULES = 1000;

  @Test
  void schedulesThatSendNothingAreNotHeldUp() {
    assertThat(firedInTwoSeconds(0)).isEqualTo(SCHEDULES);
    assertThat(firedInTwoSeconds(9000)).isEqualTo(SCHEDULES);
  }

  private static long firedInTwoSeconds(int eventsToSlowShard) {
    Shop shop =
        new Shop(
            Shop.layout(3).with(Shop.REAL_LOG), 4, 300, 1, app -> app.object("mill", new Mill(0)));
    String sender = shop.keyWhere("mill", shard -> shard == 0);
    String receiver = shop.keyWhere("mill", shard -> shard == 1);
    long dueAt = shop.time.trueMillis() + 2000;
    call(
        shop,
        sender,
        "prepare",
        new Mill.Prepare(BulkWorkTest.Kind.SCHEDULES, List.of(sender), 0, dueAt));
    shop.run(1);
    shop.cluster
        .node(shop.cluster.topology().shards().get(1).nodes().getFirst())
        .setCosts(Costs.TYPICAL.times(100));
    call(shop, sender, "send", new Mill.Send(List.of(receiver), eventsToSlowShard));
    shop.time.runFor(dueAt + 2000 - shop.time.trueMillis());
    return Json.tree(shop.ask(Request.read("mill", sender)).body()).at("/state/done").asLong();
  }

  private static void call(Shop shop, String mill, String handler, Record message) {
    assertThat(shop.ask(Request.call("mill", mill, handler, Json.write(message), "")).status())
        .isEqualTo(200);
  }
}
