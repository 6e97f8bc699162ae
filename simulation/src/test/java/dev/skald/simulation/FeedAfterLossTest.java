package dev.skald.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.cluster.Topology;
import dev.skald.core.port.Settings;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.Request;
import dev.skald.core.request.Search;
import dev.skald.testkit.cluster.Layout;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What a reader is told when it goes back to a cursor from before a loss of writes. */
class FeedAfterLossTest {
  private static final Layout TRIO = new Layout(3, 1, 1, new Settings(Stage.RETENTION, 4 << 10, 8));

  @Test
  void aSoundCursorSaysOnceThatLaterEntriesMayBeLost() {
    Stage.play(
        TRIO,
        stage -> {
          stage.world.awaitHealth();
          String start = next(page(stage, FeedCursor.at(0, Topology.HASHES, 0).encode()));
          stage.append("t", 1, 3);
          JsonNode before = page(stage, start);
          assertThat(before.has("afterLoss")).isFalse();

          HistoriesTest.lose(stage, () -> stage.append("t", 4, 6));

          JsonNode after = page(stage, next(before));
          assertThat(after.path("entries")).isEmpty();
          assertThat(after.path("afterLoss").asBoolean(false)).isTrue();
          assertThat(page(stage, next(after)).has("afterLoss")).isFalse();
        });
  }

  private static JsonNode page(Stage stage, String cursor) {
    return stage.client.askOk(new Request.Find(0, new Search.Changes("tape"), cursor, 1000));
  }

  private static String next(JsonNode page) {
    return page.path("next").path(0).asString();
  }
}
