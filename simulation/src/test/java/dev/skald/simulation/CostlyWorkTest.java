package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.request.Request;
import dev.skald.model.json.Json;
import org.junit.jupiter.api.Test;

/** Handlers that take milliseconds, and so are too quick to be moved off the loop. */
class CostlyWorkTest {
  private static Shop shop(int nodes) {
    return new Shop(nodes, 1, 300, 1, app -> app.object("pest", new Pest(0, 0)));
  }

  private static Request work(String key, long micros, String id) {
    return Request.invoke("pest", key, "work", Json.write(new Pest.Work(micros, 1)), id);
  }

  @Test
  void aShardThatTheyFillGetsNoHostRested() {
    Shop shop = shop(9);
    shop.stream(id -> work(shop.anyKey(), 0, id)).rate(900);
    shop.stream(id -> work(shop.keyWhere("p", shard -> shard == 4), 8000, id)).rate(200);

    for (int second = 0; second < 20; second++) {
      shop.run(1);
      assertThat(shop.cluster.nodes()).noneMatch(node -> node.host().resting());
    }
  }
}
